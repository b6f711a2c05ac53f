#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/wire.h"

namespace tidecp::query {

// A sum of finite doubles that is rounded only once, when it is read. So it does not depend on
// their order, and a count can be taken back by adding its negative.
class Sum {
 public:
  void add(double term) {
    const double sum = head_ + term;
    if (sum - head_ == term && sum - term == head_) [[likely]] {
      head_ = sum;
    } else {
      spill(term);
    }
  }
  void add(const Sum& other);

  double value() const;  // Never infinite.

  void write(wire::Writer& writer) const;
  static Sum read(wire::Reader& reader);

 private:
  // Each list is an expansion, after Shewchuk: doubles that ascend and share no bits. The terms
  // that could overflow one are scaled down, and have the second to themselves.
  using Rest = std::array<std::vector<double>, 2>;

  void spill(double term);

  double head_ = 0;  // The terms that added up with no rounding, as whole counts do.
  std::unique_ptr<Rest> rest_;
};

}  // namespace tidecp::query

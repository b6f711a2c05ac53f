#pragma once

#include <span>

#include "base/key.h"
#include "query/sum.h"

namespace tidecp::query {

// The same as a Total for small whole counts, which add up exactly as integers.
struct Subtotal {
  int64_t count = 0;
  int64_t cells = 0;
};

// What some cells, or changes to them, come to.
struct Total {
  Sum count;
  int64_t cells = 0;
  Sum unsure;  // The counts of unsure cells, which the other two leave out.

  bool has_unsure() const { return unsure.value() != 0; }
  bool empty() const { return cells == 0 && !has_unsure(); }

  void add_cell(double its_count, bool is_unsure) {
    (is_unsure ? unsure : count).add(its_count);
    cells += !is_unsure && its_count != 0;
  }

  // Each of the count's two parts is exact as a double.
  void add(Subtotal other) {
    const int64_t low = other.count % (int64_t{1} << 32);
    count.add(static_cast<double>(low));
    if (other.count != low) count.add(static_cast<double>(other.count - low));
    cells += other.cells;
  }

  void add(const Total& other) {
    count.add(other.count);
    cells += other.cells;
    unsure.add(other.unsure);
  }
};

// Rows of a result. Each has `width` keys and a total.
class Rows {
 public:
  explicit Rows(size_t width = 0) : width_(width) {}

  size_t width() const { return width_; }
  size_t size() const { return totals_.size(); }

  std::span<const Key> keys(size_t row) const { return {keys_.data() + row * width_, width_}; }
  const Total& total(size_t row) const { return totals_[row]; }
  Total& total(size_t row) { return totals_[row]; }

  Total& append(std::span<const Key> keys) {
    for (const Key key : keys) keys_.push_back(key);
    return totals_.emplace_back();
  }

  void clear() {
    keys_.clear();
    totals_.clear();
  }

  void write(wire::Writer& writer) const;
  static Rows read(wire::Reader& reader);

 private:
  size_t width_;
  std::vector<Key> keys_;
  std::vector<Total> totals_;
};

}  // namespace tidecp::query

#pragma once

#include <array>

#include "tensor/columns/values.h"

namespace tidecp::tensor {

// value_of() for small whole counts, since a logarithm costs more than the rest of a cell's work.
class ValueTable {
 public:
  static constexpr uint32_t kSize = 1 << 14;

  static const ValueTable& of(Values values) {
    static const std::array tables{ValueTable(Values::kLog1p), ValueTable(Values::kCount),
                                   ValueTable(Values::kBinary)};
    return tables[static_cast<size_t>(values)];
  }

  double operator()(uint32_t count) const {
    return count < kSize ? doubles_[count] : value_of(values_, count);
  }

  double operator()(double count) const {
    const auto whole = static_cast<uint32_t>(std::clamp<double>(count, 0, kSize));
    return whole == count ? (*this)(whole) : value_of(values_, count);
  }

  float as_float(uint32_t count) const {
    return count < kSize ? floats_[count] : static_cast<float>(value_of(values_, count));
  }

  Values values() const { return values_; }
  const double* squares() const { return squares_.data(); }
  const float* floats() const { return floats_.data(); }

 private:
  explicit ValueTable(Values values) : values_(values) {
    for (uint32_t count = 0; count < kSize; ++count) {
      doubles_[count] = value_of(values, count);
      squares_[count] = doubles_[count] * doubles_[count];
      floats_[count] = static_cast<float>(doubles_[count]);
    }
  }

  Values values_;
  std::array<double, kSize> doubles_;
  std::array<double, kSize> squares_;
  std::array<float, kSize> floats_;
};

}  // namespace tidecp::tensor

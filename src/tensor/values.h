#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace tidecp::tensor {

// How a cell's summed count becomes its value in the tensor.
enum class Values : uint8_t { kLog1p, kCount, kBinary };

// The square of a value must fit a float. Counts themselves are stored without this limit.
inline constexpr double kLargestValue = 1e18;

// Zero for a count of zero, and finite for every finite count: kLog1p mirrors negative ones.
inline double value_of(Values values, double count) {
  if (values == Values::kCount) return std::clamp(count, -kLargestValue, kLargestValue);
  if (values == Values::kBinary) return count != 0 ? 1 : 0;
  return std::copysign(std::log1p(std::abs(count)), count);
}

}  // namespace tidecp::tensor

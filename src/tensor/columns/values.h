#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <string_view>

#include "base/error.h"

namespace tidecp::tensor {

// How a cell's summed count becomes its value in the tensor.
enum class Values : uint8_t { kLog1p, kCount, kBinary };

// As flags and the API spell them, in the enum's order.
inline constexpr std::array<std::string_view, 3> kValuesNames{"log1p", "count", "binary"};

inline std::string_view name_of(Values values) { return kValuesNames[static_cast<size_t>(values)]; }

// Throws kInvalid for any other name.
inline Values values_named(std::string_view name) {
  const auto* found = std::ranges::find(kValuesNames, name);
  if (found == kValuesNames.end()) throw Error(Code::kInvalid, "no values are called '{}'", name);
  return static_cast<Values>(found - kValuesNames.begin());
}

// The square of a value must fit a float. Counts themselves are stored without this limit.
inline constexpr double kLargestValue = 1e18;

// Zero for a count of zero, and finite for every finite count: kLog1p mirrors negative ones.
inline double value_of(Values values, double count) {
  if (values == Values::kCount) return std::clamp(count, -kLargestValue, kLargestValue);
  if (values == Values::kBinary) return count != 0 ? 1 : 0;
  return std::copysign(std::log1p(std::abs(count)), count);
}

}  // namespace tidecp::tensor

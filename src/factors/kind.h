#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "base/error.h"

namespace tidecp::factors {

// Which entries a model's factors may have. Signed components can cancel one another, and
// nonnegative ones only add up.
enum class Kind : uint8_t { kSigned, kNonnegative };

// As flags and the API spell them, in the enum's order.
inline constexpr std::array<std::string_view, 2> kKindNames{"signed", "nonnegative"};

inline std::string_view name_of(Kind kind) { return kKindNames[static_cast<size_t>(kind)]; }

// Throws kInvalid for any other name.
inline Kind kind_named(std::string_view name) {
  const auto* found = std::ranges::find(kKindNames, name);
  if (found == kKindNames.end()) throw Error(Code::kInvalid, "no factors are called '{}'", name);
  return static_cast<Kind>(found - kKindNames.begin());
}

}  // namespace tidecp::factors

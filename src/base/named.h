#pragma once

#include <algorithm>
#include <span>

#include "base/error.h"

namespace tidecp {

// The enumerator that has `name` among `names`, which are in its order. Throws kInvalid for any
// other name, with `subject` in the message.
template <class Enum>
Enum named(std::string_view subject, std::span<const std::string_view> names,
           std::string_view name) {
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) {
    throw Error(Code::kInvalid, "{} must be one of {}, not '{:.40}'", subject,
                fmt::join(names, ", "), name);
  }
  return static_cast<Enum>(found - names.begin());
}

}  // namespace tidecp

#pragma once

#include <cstdint>

#include "base/key.h"

namespace tidecp::tensor {

// The keys of the last mode from `first` to `last`, both included.
struct Times {
  Key first{};
  Key last{~uint64_t{0}, ~uint64_t{0}};

  bool contains(Key time) const { return first <= time && time <= last; }
  bool contains(Times other) const { return first <= other.first && other.last <= last; }
  bool meets(Times other) const { return first <= other.last && other.first <= last; }
  bool operator==(const Times&) const = default;
};

// Of times that meet.
constexpr Times overlap(Times a, Times b) {
  return {a.first > b.first ? a.first : b.first, a.last < b.last ? a.last : b.last};
}

// Says when a change was made. The store's user chooses these numbers, which never fall.
using Stamp = uint64_t;

}  // namespace tidecp::tensor

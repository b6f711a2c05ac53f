#pragma once

#include <span>

#include "findings/patterns/pattern.h"

namespace tidecp::patterns {

// What a pattern is ranked by.
struct Merit {
  uint64_t id = 0;
  uint64_t group = 0;  // Its shape: whether it has one or many labels in each of the four modes.
  double surprise = 0;
  bool is_recent = true;    // It was active in the last day.
  bool is_service = false;  // Several sources share several destinations, as with a new service.

  // `newest` is the start of the last closed period.
  static Merit of(uint64_t id, const Block& whole, uint64_t newest, uint64_t period_seconds);
};

struct Ranked {
  size_t index = 0;  // Of the merit.
  float score = 0;   // From 0 to 1.
};

// Best first. The groups take turns, since the most surprising patterns are nearly all of one
// shape: that of a new service.
std::vector<Ranked> rank(std::span<const Merit> merits);

}  // namespace tidecp::patterns

#pragma once

// A row of a log is *unsure* if it may or may not begin a connection. It is stored as an ordinary
// cell whose port label is kUnsureOffset higher than its port, so only those who read a label as a
// port need to know. journal/unsure-cells.md has the reasons.

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/key.h"

namespace tidecp::flows {

inline constexpr uint64_t kUnsureOffset = 65'536;

// These take labels of the port mode of flows.
constexpr bool is_unsure(Key port) { return port.low >= kUnsureOffset; }
constexpr Key plain_port(Key port) { return {0, port.low % kUnsureOffset}; }
constexpr Key unsure_port(Key port) { return {0, plain_port(port).low + kUnsureOffset}; }

// The port labels that a batch may hold.
enum class Ports : uint8_t { kPlain, kWithUnsure };

constexpr uint64_t last_label(Ports ports) {
  return (ports == Ports::kPlain ? kUnsureOffset : 2 * kUnsureOffset) - 1;
}

}  // namespace tidecp::flows

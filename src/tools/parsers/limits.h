#pragma once

#include <cstddef>

namespace tidecp::parsers {

// How much a reader remembers. What it has no room for makes rows unsure, and never a count wrong.
struct Limits {
  size_t connections = 3'000'000;  // They take up to 200 MB.
  size_t handed_over = 1 << 15;    // Connections, and ended sessions, that a later run is told of.
  size_t first_starts = 1 << 12;   // Those by which another run knows its copies.
};

}  // namespace tidecp::parsers

#pragma once

#include <cstdint>
#include <string>

namespace tidecp::parsers {

// What became of a log's rows. Each row is counted under one heading, besides `sampled`.
struct Tally {
  uint64_t entries = 0;  // The unsure ones among them.
  uint64_t portless = 0;
  uint64_t replies = 0;
  uint64_t repeats = 0;
  uint64_t zeros = 0;
  uint64_t others = 0;
  uint64_t broken = 0;
  uint64_t left = 0;  // For later: an unfinished line, or flows that wait for their opposites.
  uint64_t sampled = 0;

  uint64_t rows() const {
    return entries + portless + replies + repeats + zeros + others + broken + left;
  }
};

// The end of a summary, as in ", 3 left out as replies". Empty if all rows are entries.
std::string describe(const Tally& tally);

}  // namespace tidecp::parsers

#pragma once

#include <cstdint>
#include <string>

#include "tools/kafka/landmarks.h"
#include "tools/parsers/handover.h"

namespace tidecp::kafka {

// What shows whether a partition still goes on from the messages that were read.
struct Bearings {
  Landmarks landmarks;
  int64_t needed = 0;            // The brokers may delete the offsets before this one.
  int32_t first_partitions = 0;  // How many the topic had when it was first read, if that is known.
  bool has_flows = true;         // Until it has given one, the partition is read from its start.
  int64_t doubted_end = 0;       // A new message before this offset may have been read before.
};

// How much of a partition the cluster has. journal/books.md has its stored form.
struct Cursor {
  static constexpr int64_t kAllRows = -1;

  Mark last;                // The cluster has every message before this one,
  int64_t rows = kAllRows;  // and so many of the readable rows of this one.
  int64_t context = 0;      // The messages from this offset on decide how later rows count.

  // The offset of the first message that was ever read, and what the rows since then have shown.
  // The defaults are for a cursor of release 0.6.0, which has neither.
  int64_t origin = 0;
  parsers::Prelude prelude;

  Bearings bearings;

  // The offset of the first message that the cluster lacks rows of.
  int64_t next() const { return last.offset + (rows == kAllRows ? 1 : 0); }

  // The first offset whose loss is a gap.
  int64_t needed() const { return std::max(next(), bearings.needed); }

  // For a partition that has other messages from `offset` on, or at the latest from `doubted_end`.
  void go_back_to(int64_t offset, int64_t doubted_end, Landmarks landmarks);

  std::string encode() const;
  static Cursor decode(std::string_view text);  // Throws kCorrupt.
};

}  // namespace tidecp::kafka

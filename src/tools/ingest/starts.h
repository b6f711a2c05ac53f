#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "tools/ingest/destination.h"
#include "tools/ingest/log.h"
#include "tools/ingest/pieces.h"

namespace tidecp::ingest {

// A file that has only a few flows of one second, which any other log may have by chance.
struct ShortLog {
  std::vector<Entry> entries;
  Origin origin;
};

// The names of the logs that are known, any of which may turn up inside another.
struct Starts {
  absl::flat_hash_set<uint64_t> known;
  absl::flat_hash_set<uint64_t> pending;     // Those of them that this ingest has yet to send.
  absl::flat_hash_set<uint64_t> unfinished;  // Those that it has sent only the start of.
  std::multimap<uint64_t, std::vector<Entry>> openings;  // Of the logs that are at hand.
  std::multimap<uint64_t, std::vector<Entry>> few;       // Likewise if short, even if done.
  std::multimap<uint64_t, ShortLog> shorts;              // Those of `few` that have one second.
  std::multimap<uint64_t, std::vector<Entry>> waiting;   // Those whose rows are all held back.
  Pieces pieces;

  // Adds the logs that `destination` has from `sensor`.
  void learn(Destination& destination, const std::string& sensor);
};

// Whether `entries` begin with all of `start`.
bool begins_with(const auto& entries, std::span<const Entry> start) {
  return std::ranges::mismatch(start, entries, {}, &Entry::name, &Entry::name).in1 == start.end();
}

// The producer that a log of this name is sent as.
std::string producer_of(std::string_view sensor, uint64_t name, size_t rival);

}  // namespace tidecp::ingest

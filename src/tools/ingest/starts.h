#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "tools/ingest/destination.h"
#include "tools/ingest/pieces.h"

namespace tidecp::ingest {

// The names of the logs that are known, any of which may turn up inside another.
struct Starts {
  absl::flat_hash_set<uint64_t> known;
  absl::flat_hash_set<uint64_t> pending;     // Those of them that this ingest has yet to send.
  absl::flat_hash_set<uint64_t> unfinished;  // Those that it has sent only the start of.
  std::multimap<uint64_t, std::vector<Entry>> openings;  // Of the logs that are at hand.
  Pieces pieces;

  // Adds the logs that `destination` has from `sensor`.
  void learn(Destination& destination, const std::string& sensor);
};

// The producer that a log of this name is sent as.
std::string producer_of(std::string_view sensor, uint64_t name, size_t rival);

}  // namespace tidecp::ingest

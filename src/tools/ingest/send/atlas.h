#pragma once

#include <set>

#include "tools/ingest/send/catalog.h"

namespace tidecp::ingest {

// The trails of the cluster's logs that may have rows of the days in hand. They may be outdated,
// and are then those of shorter logs. Borrows the catalog. Thread-safe.
class Atlas {
 public:
  // One log's landmark.
  struct Entry {
    std::string producer;
    Landmark landmark;
    uint64_t lead = 0;                    // As Trail::lead_of() gives it.
    std::pair<uint64_t, uint64_t> reach;  // About as Echo::reach() would give it there.
    bool is_own_start = false;            // The rows above it had been sent with another log.
  };

  // How far some rows must be read to see whether they begin a piece.
  struct Lead {
    uint64_t records = 0;
    uint64_t last_seconds = 0;  // A later row shows that they do not.
  };

  explicit Atlas(Catalog& catalog) : catalog_(catalog) {}

  // For the start of a reading, which should know what other runs have sent of late.
  void renew();

  // Sets `may_be_landmark`.
  void flag(std::span<Record> records);

  // Makes known a trail that this run has sent.
  void note(const std::string& producer, const Trail& trail);

  // Takes that back, since the batch may have failed. The producer may be another log's by now.
  void retract(const std::string& producer);

  // The landmarks that the records begin with.
  std::vector<Entry> beginning(Records records);

  // For rows that begin at this time, and have been flagged.
  Lead lead_at(uint64_t seconds);

 private:
  void list(uint64_t day);
  void add(const std::string& producer, const Trail& trail);
  void remove(const std::string& producer);

  Catalog& catalog_;
  std::mutex mutex_;
  Time renewed_at_;
  std::set<uint64_t> days_;
  absl::flat_hash_map<std::string, Trail> trails_;
  absl::flat_hash_map<uint32_t, std::vector<std::string>> producers_;  // By a landmark's mark.
};

}  // namespace tidecp::ingest

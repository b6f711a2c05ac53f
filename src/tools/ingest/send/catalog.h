#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <map>
#include <mutex>

#include "tools/ingest/send/cursor.h"
#include "tools/ingest/send/destination.h"

namespace tidecp::ingest {

// A log that the cluster has some of.
struct SentLog {
  Slot slot;
  Cursor cursor;
};

// The logs whose first records have one key. They are the producers SENSOR:KEY:0, SENSOR:KEY:1 and
// so on. None is the start of another, and since logs only grow, none becomes so. Two runs that
// meet the same new log agree on its number as claims.h says. A restore frees lower numbers, so a
// claim holds only in its epoch.
struct Family {
  std::vector<SentLog> logs;
  Slot free;
  Retained retained;
};

// What the cluster has from one sensor, and the logs of some others. Borrows the destination.
// Thread-safe.
class Catalog {
 public:
  // Keeps this process's other threads from a family for as long as it lives.
  using Lease = std::shared_ptr<void>;

  Catalog(Destination& destination, std::string sensor,
          std::vector<std::string> other_sensors = {});

  // Must come first, and when no other call is under way. Returns whether the cluster has resumed
  // since the call before, and so may have lost rows.
  bool refresh();

  // Whether the cluster is the same as at the last refresh(), or nothing if it does not answer at
  // once.
  std::optional<bool> is_current();

  Family family(uint64_t key);
  Lease lease(uint64_t key);
  static uint64_t key_of(const std::string& producer);

  // The logs that begin in the period, as they are now.
  std::vector<Cursor> logs_in(Period period);
  std::vector<SentLog> sent_in(Period period);

  std::optional<SentLog> find(const std::string& producer);

  // Sets `may_be_known`. It asks only for the logs that begin in the hours of these records.
  void flag(std::span<Record> records);

  // Makes the next flag() ask again.
  void outdate();

  // Those of the logs that flag() has met since the last call, by producer.
  absl::flat_hash_map<std::string, Trail> take_trails();

  // The logs whose first flow is that of one of the records, which must have been flagged. Those
  // are the cluster's, and the ones that this was called for: `own` is about to be sent, and is
  // known from now on.
  std::vector<Cursor> beginning_with_flows(Records records, const Cursor& own);

  // What a log was read with.
  struct Tie {
    uint32_t follows = 0;      // As in its Extent.
    bool is_only_one = false;  // It is known to have left no connection to any other log.
  };

  // For the log that begins with a flagged record. Nothing if the cluster lacks it.
  std::optional<Tie> tie_of(uint32_t mark);

  // The producers that release 0.5.0 or an earlier one made, by the name of their first entry.
  using OldProducers = absl::flat_hash_map<uint64_t, std::vector<std::string>>;
  const OldProducers& old_producers() const { return old_producers_; }

  Destination& destination() const { return destination_; }

 private:
  struct Listed {
    uint64_t serial = 0;
    Time at;
  };

  std::string marker() const { return sensor_ + ':'; }
  Slots list_all(Period period);
  void list_old_producers();
  void note(const Cursor& cursor);
  void list(std::span<const uint64_t> hours);

  Destination& destination_;
  const std::string sensor_;
  const std::vector<std::string> other_sensors_;
  std::string epoch_;
  OldProducers old_producers_;
  Time refreshed_at_;

  std::mutex marks_mutex_;
  std::map<uint64_t, Listed> hours_;
  absl::flat_hash_set<uint32_t> first_marks_;
  absl::flat_hash_map<uint32_t, Tie> ties_;
  absl::flat_hash_map<std::string, Trail> trails_;
  absl::flat_hash_map<uint32_t, std::vector<Cursor>> by_first_flow_;

  std::mutex leases_mutex_;
  std::condition_variable lease_ended_;
  absl::flat_hash_set<uint64_t> leased_;
};

}  // namespace tidecp::ingest

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <mutex>

#include "tools/parsers/format.h"

namespace tidecp::kafka {

// Where a message lies in its topic. Of two routers' records of one flow, the earlier one counts.
struct Arrival {
  int64_t time = 0;  // As in a Message.
  int32_t partition = 0;

  friend auto operator<=>(const Arrival&, const Arrival&) = default;
};

// The records of a topic's last minutes that may begin a connection. Thread-safe.
class FirstRecords {
 public:
  explicit FirstRecords(size_t max_size) : max_shard_size_(max_size / kShards + 2) {}

  static bool may_begin(const parsers::Row& row);

  // These take only such rows.
  void add(const parsers::Row& row, Arrival arrival);

  // Whether another router's record of the flow has come earlier. One that counts stands for at
  // most one of each other router. That is kPerhaps if it cannot tell which belong together.
  parsers::Copy copy_of(const parsers::Row& row, Arrival arrival);

  // Whether it has had no room for some records of that time.
  bool may_lack(const parsers::Row& row);

  // Whether the opposite flow began first, and another partition has it.
  bool has_request(const parsers::Row& row, Arrival arrival);

  // It may drop the records that arrived before then.
  void keep_from(int64_t time) { keep_from_ = time; }

  void clear();

 private:
  static constexpr size_t kShards = 64;

  // The records that began in one kMaxSkew, between two ports and in one direction, have numbered
  // slots. The latest arrival has the first, so dropping old ones leaves no hole.
  static constexpr uint64_t kSlots = 256;
  static constexpr uint64_t kSlotsOfRouter = 32;  // So a busy one leaves room for the others.

  struct Entry {
    int64_t time : 44 = 0;
    int64_t partition : 20 = 0;
    uint16_t observer = 0;
    uint32_t start = 0;  // Within that time.

    Arrival arrival() const { return {time, static_cast<int32_t>(partition)}; }
  };

  struct Shard {
    std::mutex mutex;
    absl::flat_hash_map<uint64_t, Entry> entries;
    size_t room = 0;                              // At this size it drops some.
    std::atomic<int64_t> lost_until = INT64_MIN;  // The latest arrival that it has had no room for.
  };

  struct Record {
    Arrival arrival;
    int64_t start = 0;
    uint16_t observer = 0;

    friend auto operator<=>(const Record&, const Record&) = default;
  };

  struct Near {
    absl::InlinedVector<Record, 8> records;
    bool is_crowded = false;  // Some may have had no slot.
  };

  // Those that began within `reach` of the row.
  static Near near(const Shard& shard, const parsers::Row& row, bool src_is_first, int64_t reach);

  // The record of the same router that began nearest to `own`, within `reach`.
  static std::optional<Record> nearest_own(const Near& near, const Record& own, int64_t reach);

  // Leaves those up to `own`, in order. A router's records with the same start count as its first.
  static void end_at(Near& near, const Record& own);

  // These are about the last of the records, which are in order.
  static bool may_copy(std::span<const Record> records, const Record& other);
  static std::optional<size_t> original(std::span<const Record> records);
  static parsers::Copy judge(std::span<const Record> records);

  void make_room(Shard& shard) const;

  const size_t max_shard_size_;
  std::atomic<int64_t> keep_from_ = INT64_MIN;
  std::array<Shard, kShards> shards_;
};

}  // namespace tidecp::kafka

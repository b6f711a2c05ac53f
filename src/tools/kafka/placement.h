#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <mutex>

#include "tools/kafka/broker.h"
#include "tools/kafka/run.h"

namespace tidecp::kafka {

// Whether a topic keeps each key in one partition. A partition cannot tell by itself, since a
// producer that deals its messages out in turn also hits the one that their key leads to. So none
// is trusted before the others have been sampled, whichever consumer reads them. See
// journal/bugs/round_robin_topic_counts_twice.md. Borrows what it is given. Thread-safe.
class Placement {
 public:
  Placement(const Source& source, const Run& run) : source_(source), run_(run) {}

  // Looks at what is new in each partition, until it has seen enough of it. Throws kUnavailable.
  void sample_topic(int32_t partitions);

  // Whether this message or any before it has shown that a key may be in several partitions.
  bool is_scattered(int32_t partition, int32_t partitions, const Message& message);

  bool is_scattered() const { return is_scattered_; }

  // A key other than the exporter may part one router's records of a connection.
  void note_record(const parsers::Row& row, int32_t partition, int64_t offset);

 private:
  struct Sample {
    int64_t next = 0;  // The offset behind those that were looked at, or that nobody will read.
    int64_t messages = 0;
  };

  void sample_partition(int32_t partition, int32_t partitions, Sample& sample);
  void report(int32_t partition, int64_t offset);

  const Source& source_;
  const Run& run_;
  std::atomic<bool> is_scattered_ = false;

  std::mutex sampling_;
  std::optional<Client> client_;
  std::vector<Sample> samples_;
  Time last_sampling_;  // When the last began that succeeded.

  std::mutex homes_mutex_;
  std::map<std::string, int32_t> homes_;  // The partition of each sampled key.

  struct Seen {
    int32_t partition = 0;
    int64_t start = 0;
    bool src_is_first = false;
  };
  absl::flat_hash_map<uint64_t, Seen> connections_;  // By their ends and their router.
};

// One partition's view of a placement, which it borrows. One thread at a time.
class KeyCheck {
 public:
  KeyCheck(Placement& placement, const Policy& policy, int32_t partition, int32_t partitions)
      : placement_(placement), policy_(policy), partition_(partition), partitions_(partitions) {}

  // To be called between a fetch and the reading of its first message. Throws kUnavailable.
  void begin_fetch(const Message& first) {
    if (messages_ < policy_.longest_turn && partitions_ > 1 && !is_scattered(first))
      placement_.sample_topic(partitions_);
  }

  bool is_scattered(const Message& message) {
    ++messages_;
    return placement_.is_scattered(partition_, partitions_, message);
  }

  bool has_seen_scattering() const { return placement_.is_scattered(); }

 private:
  Placement& placement_;
  const Policy& policy_;
  const int32_t partition_;
  const int32_t partitions_;
  int64_t messages_ = 0;
};

}  // namespace tidecp::kafka

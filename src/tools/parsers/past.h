#pragma once

#include <absl/container/flat_hash_map.h>

#include "tools/parsers/sighting.h"

namespace tidecp::parsers {

// What is remembered of the last connection between two ports.
struct Connection {
  int64_t start = 0;  // This and the next seven are of the last record in the client's direction.
  uint32_t milliseconds = 0;
  uint32_t bytes = 0;
  uint32_t id = 0;
  uint16_t observer = 0;
  uint8_t flags = 0;
  Phase phase : 2 = Phase::kNone;
  bool was_cut : 1 = false;  // The exporter says so, or the record was long and had many packets.

  bool client_is_first : 1 = false;  // Of the two ends, in the order in which they are hashed.
  bool had_syn : 1 = false;
  bool had_flags : 1 = false;
  bool was_answered : 1 = false;
  bool is_doubted : 1 = false;          // Its only direction so far may be the server's.
  bool was_reported_again : 1 = false;  // Its last two records have the same start.
  uint16_t unended = 0;    // Begun and not ended. With no source port, there may be many.
  uint32_t age = 0;        // The seconds from the start of its earliest record to `start`.
  uint64_t row : 48 = 0;   // The number of its last record, or if it is doubted, of its first.
  uint64_t text : 16 = 0;  // That of its last record.

  int64_t earliest() const { return start - age * kSecond; }
  int64_t end() const { return start + int64_t{milliseconds} * 1000; }
  bool is_closed() const { return phase == Phase::kEnd || (flags & (kFin | kRst)) != 0; }
};

// The recent connections of a series of logs, in about 50 MB at most. What it forgets follows from
// the records alone, so two readings of the same bytes agree. One thread at a time.
class Past {
 public:
  static constexpr size_t kMaxConnections = 750'000;

  explicit Past(size_t max_connections = kMaxConnections) : max_connections_(max_connections) {}

  // Numbers the rows, from 1 and across logs.
  uint64_t next_row() { return ++rows_; }
  uint64_t rows() const { return rows_; }

  // Valid until the next put().
  Connection* find(uint64_t ends);
  Connection& put(uint64_t ends, const Connection& connection);
  void forget(uint64_t ends) { connections_.erase(ends); }

  size_t size() const { return connections_.size(); }

  // An unknown exporter logs replies if most flows from a service's port have an opposite. A few
  // pairs show nothing, since a log of whole connections has some too.
  bool has_replies() const { return paired_ > unpaired_; }
  void count_paired() { ++paired_; }
  void count_unpaired(int change) { unpaired_ += change; }

 private:
  void forget_oldest();

  const size_t max_connections_;
  absl::flat_hash_map<uint64_t, Connection> connections_;
  uint64_t rows_ = 0;
  int64_t paired_ = 0;
  int64_t unpaired_ = 0;
};

}  // namespace tidecp::parsers

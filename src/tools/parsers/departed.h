#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "tools/parsers/sighting.h"

namespace tidecp::parsers {

// When some observer saw a connection begin.
struct Start {
  uint64_t ends = 0;
  int64_t time = 0;
  uint16_t observer = 0;
  bool client_is_first = false;
  uint64_t record = 0;  // As in a Flow.
};

// The starts of connections that a Past has had no room for, in 8 bytes each, for when another
// router's copies of them come a whole file later.
class Departed {
 public:
  explicit Departed(size_t max_size) : max_size_(max_size) {}

  // The connection's last record had come by `end`, by any clock that forget_until() shares.
  void add(const Start& start, int64_t end);

  // Whether another observer saw the same connection begin within `skew` of that time.
  bool has_copy(const Start& start, int64_t skew = kMaxSkew) const;

  // Whether that may be so, but it had no room.
  bool may_lack_copy(const Start& start) const;

  // May forget those that had ended by then.
  void forget_until(int64_t end);

 private:
  struct Entry {
    uint64_t key : 40 = 0;
    uint64_t observer : 16 = 0;
    uint64_t tick : 8 = 0;  // Within its slice.

    bool operator==(const Entry& other) const { return key == other.key; }
  };

  struct Hash {
    size_t operator()(const Entry& entry) const { return absl::HashOf(uint64_t{entry.key}); }
  };

  // Those that began within one kMaxSkew.
  struct Slice {
    absl::flat_hash_set<Entry, Hash> entries;
    absl::flat_hash_set<uint16_t> lacked_observers;
    int64_t end = 0;
  };

  static Entry entry_of(const Start& start);

  size_t max_size_;
  size_t size_ = 0;
  std::map<int64_t, Slice> slices_;
};

}  // namespace tidecp::parsers

#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "tools/ingest/entry.h"
#include "tools/ingest/parsing.h"

namespace tidecp::ingest {

// Lower for ports that are more likely to be a service's: well known, registered, ephemeral.
inline int tier(uint64_t port) { return (port >= 1024) + (port >= 32768); }

// Picks out the replies in a log of one-way flows. A server answers each client at another port,
// so its replies would look just like a port scan.
//
// Mostly a row and those before it tell. But if both ports are alike, the first row of a pair may
// be either, so it waits for the other, and the one that began first is the request. A pair has
// the place of its first row, and later entries wait behind it, since a rerun must find them in the
// same order wherever the log ended before.
class Replies {
 public:
  static constexpr uint64_t kRowsOfDoubt = 256;  // How long a row waits for its opposite.

  struct Waiting {
    Entry entry;
    std::string line;
  };

  enum class Verdict : uint8_t {
    kRequest,
    kReply,
    kWait,  // Pass it to hold() before the next row is judged.
  };

  // `row` is an entry, with or without a direction.
  Verdict judge(const Row& row);
  void hold(Waiting waiting);

  // Zeek's bare rows at the start of a log wait too, since the next rows may show them to be of
  // another log. This takes them out, and returns their number.
  size_t drop_bare();

  // Another log begins, and must give the same entries here as it does by itself.
  void start_over();

  // As this would be had it started over at `line`, and judged no row from there on.
  Replies cut_at(uint64_t line) const;

  // Whether the rows so far can bear on later ones.
  bool has_requests() const { return !requests_.empty(); }

  // The next request that has waited long enough, or with `hurry`, that is waiting at all.
  std::optional<Waiting> release(bool hurry);

  std::vector<Entry> waiting() const;
  size_t waiting_count() const { return queue_.size(); }

 private:
  struct Place {
    Waiting waiting;
    uint64_t flow = 0;   // Its hash.
    uint64_t start = 0;  // In microseconds.
    uint64_t until = 0;  // It is in doubt until this many rows have been judged.
    bool is_bare = false;
  };

  struct Request {
    uint64_t flow = 0;
    uint64_t start = 0;
    bool was_answered = false;
  };

  bool is_reply(const Row& row);
  void settle(uint64_t opposite, bool certain);
  bool was_request(uint64_t flow, bool lately) const;

  // Recent requests, by slot. A newer one takes an older one's slot.
  absl::flat_hash_map<uint32_t, Request> requests_;
  std::deque<Place> queue_;
  Place next_;                     // For the row that was judged last.
  Waiting* overturned_ = nullptr;  // The reply whose place that row takes.
  uint64_t rows_ = 0;
};

}  // namespace tidecp::ingest

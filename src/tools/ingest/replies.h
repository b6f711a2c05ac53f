#pragma once

#include <deque>
#include <vector>

#include "tools/ingest/entry.h"
#include "tools/ingest/format.h"

namespace tidecp::ingest {

// Picks out the replies in a log of one-way flows. A server answers each client at another port,
// so its replies would look just like a port scan.
//
// Mostly a row and those before it tell. But if both ports are alike, the first row of a pair may
// be either, so it waits for the other, and the one that began first is the request. Later entries
// wait behind it, since a rerun must find them in the same order wherever the log ended before.
class Replies {
 public:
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

  // The next request that has waited long enough, or with `hurry`, that is waiting at all.
  std::optional<Waiting> release(bool hurry);

 private:
  struct Place {
    Waiting waiting;
    uint64_t flow = 0;   // Its hash.
    uint64_t start = 0;  // In microseconds.
    uint64_t until = 0;  // It is in doubt until this many rows have been judged.
    bool is_reply = false;
  };

  bool is_reply(const Row& row);
  bool overturn(uint64_t opposite, bool certain);

  std::vector<uint64_t> requests_;  // Hashes of recent ones. A newer one takes an older one's slot.
  std::deque<Place> queue_;
  Place next_;  // For the row that was judged last.
  uint64_t rows_ = 0;
};

}  // namespace tidecp::ingest

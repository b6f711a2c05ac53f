#pragma once

#include <vector>

#include "tools/ingest/format.h"

namespace tidecp::ingest {

// Picks out the replies in a log of one-way flows. A server answers each client at another port,
// so its replies would look just like a port scan. The answer depends only on the rows so far.
class Replies {
 public:
  // `row` is an entry with a direction.
  bool is_reply(const Row& row);

 private:
  std::vector<uint64_t> requests_;  // Hashes of recent ones. A newer one takes an older one's slot.
};

}  // namespace tidecp::ingest

#pragma once

#include <set>
#include <span>

#include "cluster/ledger/messages.h"

namespace tidecp::leader {

// A stripe costs a message to every node and a sync on each, and its batches wait for the next
// admission however early it is written. So in a stream the writers gather their batches until just
// before that admission, which then waits for their stripes. Use it under the node's lock.
class Gathering {
 public:
  // `done` is called once the last writer has offered what it gathered.
  Gathering(net::Rpc& rpc, std::function<void()> done);

  // Has the writers of these stripes offer their next ones by `due`. Together they hold back at
  // most `most_entries`. They write at most `slack` before then, and are awaited as long after.
  void begin(std::span<const ledger::Offer> admitted, Time due, uint64_t most_entries,
             Duration slack);

  // Until then an admission would leave gathered batches behind.
  Time awaited_until() const { return awaited_.empty() ? Time::min() : deadline_; }

 private:
  net::Rpc& rpc_;
  uint64_t serial_;
  std::set<NodeId> awaited_;
  Time write_at_;
  Time deadline_;
  Duration writing_took_{};  // The last time that all answered.
};

}  // namespace tidecp::leader

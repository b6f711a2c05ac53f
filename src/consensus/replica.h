#pragma once

#include <utility>

#include "base/key.h"
#include "consensus/messages.h"
#include "consensus/timing.h"

namespace tidecp::consensus {

// What a node knows in any role. Raft owns it, and lends it to the object for the current role.
struct Replica {
  Timing timing() const { return Timing(log.members().size()); }
  uint64_t random() { return mix(boot + ++draws); }

  void send(NodeId to, Message message) { outbox.push_back({to, std::move(message)}); }

  // The message waits until all that this node now knows is on its disk.
  void send_when_durable(NodeId to, Message message) {
    if (held.size() < 4 * kMaxNodes) held.push_back({to, std::move(message)});
  }

  bool shows_damage() const { return doubts_disk && abstaining; }

  // A disk that is this far behind is given no more entries.
  bool disk_lags() const { return log.bytes_between(log.durable(), log.last().index) > (64 << 20); }

  const NodeId self;
  const BootId boot;
  Term term;
  Log log;
  Index commit = 0;

  // A node cannot tell whether its disk has gone backward. So from its start until it is welcomed
  // it takes part in everything, but is left out of every majority.
  bool abstaining = true;
  bool doubts_disk = false;  // Sometimes it can tell: the disk was empty, or a copy.

  // An old disk may name only a few of today's voters. So no poll ends before this, which gives the
  // others time to speak.
  Time listen_until;

  Time now;
  uint64_t draws = 0;
  std::vector<Envelope> outbox;
  std::vector<Envelope> held;
};

}  // namespace tidecp::consensus

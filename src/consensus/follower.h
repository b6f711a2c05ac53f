#pragma once

#include "consensus/replica.h"

namespace tidecp::consensus {

// Follows one leader for one term. Its calls throw kConflict if that leader contradicts a committed
// entry, which takes more failures than the log is made to survive.
class Follower {
 public:
  // `replica` must outlive it.
  Follower(Replica& replica, NodeId leader) : replica_(replica), leader_(leader) {}

  NodeId leader() const { return leader_; }

  void receive(Append append);
  void receive(Install install);

  // Tells the leader what has reached the disk, and heeds the welcome once that has.
  void step();

 private:
  bool agrees_with(EntryId id) const;
  [[noreturn]] void refuse(Index index) const;
  void acknowledge(std::optional<Mismatch> mismatch = std::nullopt);
  Index durable() const { return std::min(matched_, replica_.log.durable()); }

  Replica& replica_;
  const NodeId leader_;
  uint64_t beat_ = 0;
  Index matched_ = 0;
  Index acknowledged_ = 0;
  std::optional<Welcome> welcome_;
  std::pair<bool, Incarnation> told_;  // Whether the last ack said caught up, and as whom.
};

}  // namespace tidecp::consensus

#pragma once

// Judges workers by what the cluster gets done with them, where each still answers the leader.

#include "cluster/leader/roll.h"
#include "cluster/leader/suspicion.h"

namespace tidecp::leader {

// Whether a node's own figures are bad enough for another to lead better.
bool is_sluggish(const Report& report, size_t nodes);

// It bars through `suspicion`, and borrows that and the roll.
class Setbacks {
 public:
  Setbacks(const Roll& roll, Suspicion& suspicion) : roll_(roll), suspicion_(suspicion) {}

  // Call it often. It bars a worker whose disk has stopped storing, and one whose messages are late
  // while versions are. For `held_up` see Suspicion.
  void watch(Duration held_up, Time now);

  // Whether it has yet to be sound for as long as such a bar lasts.
  bool keeps_out(NodeId node) const { return probations_.contains(node); }

  // The present attempt, which had published, has lost some workers.
  void note_losses(Time now);

  // The present attempt has failed before it published, and so had the `earlier` before it.
  // `barred_any` says that an accusation has just taken a worker out.
  void note_fruitless_attempt(int earlier, bool barred_any, Time now);

 private:
  struct Probation {
    Duration length{};
    Time sound_since;
  };

  void put_on_probation(NodeId node, std::string_view cause, Time now);
  bool bar_repeated_losses(Time now, absl::FunctionRef<Duration(NodeId)> memory);
  void bar_next_in_turn(Time now);

  const Roll& roll_;
  Suspicion& suspicion_;
  std::map<NodeId, Probation> probations_;
  std::map<NodeId, Time> late_since_;
  std::map<NodeId, Time> lost_at_;
  NodeId turn_ = kMaxNodes;  // The last that was barred with no evidence.
};

}  // namespace tidecp::leader

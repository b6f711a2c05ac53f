#pragma once

#include <memory>
#include <optional>

#include "consensus/state_machine.h"
#include "net/rpc.h"

namespace tidecp::consensus {

class Driver;
class Forwarder;

// A shorter control log is never worth a snapshot.
inline constexpr size_t kLeastLogBytes = 1 << 20;

// One node's part in the control log. Use it under the node's lock. It has tasks, so it must live
// as long as the node, as must `rpc` and `machine`. It keeps the network's addresses current.
class Consensus {
 public:
  // `founders` is the cluster's first configuration, and matters only while the disk holds no later
  // one. A node that joins later passes none: it waits to be contacted and never founds a cluster.
  Consensus(net::Rpc& rpc, StateMachine& machine, std::vector<Member> founders,
            size_t least_log_bytes = kLeastLogBytes);
  ~Consensus();

  // Reads the disk and starts the tasks. Call it from a task, once.
  void start();

  // The leader that this node has heard from lately, perhaps itself.
  std::optional<NodeId> leader() const;

  // True only once everything from earlier terms is applied here.
  bool is_leader() const;
  uint64_t term() const;

  // Whether this boot has stopped abstaining, and has applied all that was committed before it.
  bool caught_up() const;
  uint64_t applied_index() const;

  // Commits `record` through the leader, and returns its index once it is applied here. It is never
  // appended twice. kUnavailable means that the outcome is unknown, and kBusy that it was refused.
  uint64_t propose(Bytes record, Time deadline);

  // The same, but only while this node leads in `term`.
  uint64_t propose_as_leader(uint64_t term, Bytes record, Time deadline);

  // Returns once all that was committed before the call is applied here, or throws kUnavailable.
  void barrier(Time deadline);

  // On the leader: replaces the configuration, and returns once that is applied. Learners and
  // addresses change freely, but at most one voter comes or goes (kInvalid). A new voter must be a
  // learner that is caught up, and no other change may be under way (kBusy).
  void change_members(std::vector<Member> members, Time deadline);

  // On the leader: steps down. It may be elected again.
  void resign();

  // A reluctant node stands for election only once the others have had time to.
  void set_reluctant(bool reluctant);

  // On the leader: the time since `node` last answered it, or since the term began.
  Duration silence(NodeId node) const;

  // Notified when the leader, the term, caught_up() or applied_index() may have changed.
  Signal& changed();

 private:
  std::unique_ptr<Driver> driver_;
  std::unique_ptr<Forwarder> forwarder_;
};

}  // namespace tidecp::consensus

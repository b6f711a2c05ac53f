#pragma once

#include <memory>
#include <optional>
#include <span>

#include "consensus/options.h"
#include "consensus/quorum.h"
#include "net/rpc.h"

namespace tidecp::consensus {

class Driver;
class Forwarder;
class Mandates;

// One node's part in the control log. Use it under the node's lock. It has tasks, so it must live
// as long as the node, as must `rpc` and `machine`. It keeps the network's addresses current.
class Consensus {
 public:
  Consensus(net::Rpc& rpc, StateMachine& machine, Options options);
  ~Consensus();

  // Reads the disk and starts the tasks. Call it from a task, once.
  void start();

  // Makes a cluster of the founders, which must all be running and empty. Throws kConflict if one
  // exists already, and otherwise kUnavailable if it is worth another try.
  void found();

  // Lets a cluster that has no quorum go on from the best log of those present, and commits
  // its StateMachine::resumption() first, then their addresses and a new id for the cluster. They
  // must be a majority. With `only_copies` they must be a lone voter, or all that can be called,
  // each damaged, with copies of most folders. Returns what was at risk, or nothing if there is a
  // quorum and it did nothing. Throws as found() does.
  std::optional<Shortfall> resume(bool only_copies);

  // What they told this node, if it has carried out found().
  std::optional<Founders> founders() const;

  // The latest time that the clocks of half of the voters have reached, if so many answer soon.
  std::optional<int64_t> middle_wall_seconds();

  // That of the oldest release among the voters that answer soon.
  uint32_t oldest_protocol();

  // Empty, unless this node knows that there can be no leader until something changes. Then it says
  // what, for an operator.
  std::string obstacle() const;

  // A kUnavailable that names the obstacle, or `otherwise` if none is known.
  Error unavailable(std::string_view otherwise) const;

  // As far as this node's log says. An empty node knows the founders, if it is one.
  const Members& members() const;

  // Whether start() has read the disk.
  bool has_started() const;

  // The committed ids of this node's cluster. It is empty if the disk was.
  Lineage lineage() const;

  // Whether its folder is a copy at another address, which no cluster has taken in yet.
  bool is_stray_copy() const;

  // The leader that this node has heard from lately, perhaps itself.
  std::optional<NodeId> leader() const;

  // True only once everything from earlier terms is applied here.
  bool is_leader() const;
  uint64_t term() const;

  // Whether this boot is sound, and has applied all that was committed before it.
  bool caught_up() const;
  uint64_t applied_index() const;

  // Whether the disk refuses this node's log, so that it counts for no majority.
  bool awaits_room() const;

  // Commits `record` through the leader, and returns its index once it is applied here. It is never
  // appended twice. kUnavailable means that the outcome is unknown, and kBusy that it was refused.
  uint64_t propose(Bytes record, Time deadline);

  // The same, but only while this node leads in `term`.
  uint64_t propose_as_leader(uint64_t term, Bytes record, Time deadline);

  // Returns once all that was committed before the call is applied here, or throws kUnavailable.
  // A patient one waits for the next heartbeat, and so costs the leader no other.
  void barrier(Time deadline, bool is_patient = false);

  // On the leader: replaces the configuration, and returns once that is applied. Learners and
  // addresses change freely, but at most one voter comes or goes (kInvalid). A new voter must be a
  // learner that is caught up, and no other change may be under way (kBusy). A new address replaces
  // that member's machine, and the old one never counts again.
  void change_members(std::vector<Member> members, Time deadline);

  // On the leader: steps down. It may be elected again.
  void resign();

  // On the leader: hands over to the first of `heirs` that has the whole log, if any has.
  void abdicate(std::span<const NodeId> heirs);

  // On a follower: deposes the leader, and stands for election at once. Another node may win.
  void usurp();

  // On a follower: the leader's pulses have stopped. Unless that node is heard otherwise, this one
  // stands after `turn` others that watch it have had their chance.
  void note_silent_leader(size_t turn);

  // A reluctant node stands for election only once the others have had time to.
  void set_reluctant(bool reluctant);

  // On the leader: the time since `node` last answered it, or since the term began.
  Duration silence(NodeId node) const;

  // Notified when the leader, the term, caught_up() or applied_index() may have changed.
  Signal& changed();

 private:
  std::unique_ptr<Driver> driver_;
  std::unique_ptr<Forwarder> forwarder_;
  std::unique_ptr<Mandates> mandates_;
};

}  // namespace tidecp::consensus

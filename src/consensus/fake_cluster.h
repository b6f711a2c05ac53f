#pragma once

// For tests only: Rafts on a fake clock, network and disks, all driven by one seed, with a checker
// for each safety property. It is implemented in fake_cluster_test.cc.

#include <functional>
#include <map>
#include <random>

#include "consensus/raft.h"

namespace tidecp::consensus {

class FakeCluster {
 public:
  struct Conditions {
    Duration delay = 1ms;  // Each of these two is the most, and a draw may be anything less.
    Duration sync = 2ms;
    double loss = 0;
    double duplication = 0;
    double straggling = 0;                  // Such a message takes up to several seconds.
    std::map<NodeId, Duration> slow_disks;  // Each write there takes exactly this long.
    Index snapshot_every = 1000;
    bool skips_sync = false;  // A planted bug: writes are reported done before they are.
  };

  // Sees each message as it is sent, may change it, and returns whether it gets through.
  using Filter = std::function<bool(NodeId from, Envelope& envelope)>;

  // Node 0 is told to found a cluster of those below `founders`, and the others wait to be added.
  // All are started.
  FakeCluster(uint64_t seed, size_t founders, size_t nodes);

  Conditions conditions;
  Filter filter;

  void run(Duration duration);
  bool run_until(Duration limit, const std::function<bool()>& done);

  void work_for(Duration duration);  // Runs, while every node gets proposals and barriers.
  void after(Duration delay, std::function<void()> event) { at(now_ + delay, std::move(event)); }

  // Runs until one leader has brought all its members that are up to its last entry.
  bool settle(Duration limit = 60s);

  void start(NodeId id);
  void crash(NodeId id);  // A write under way may or may not survive.
  void restart(NodeId id);
  void lose_power(NodeId id);  // A crash that leaves the disk unproven.
  const Write& disk(NodeId id) const { return nodes_[id].disk; }

  // Reboots the node, which is then damaged until it is next welcomed. It can tell only if `disk`
  // is empty.
  void replace_disk(NodeId id, Write disk);

  // Brings back an earlier machine with this id, whose witness vouches for `disk`.
  void revive(NodeId id, Write disk);

  void mandate(NodeId id, Mandate mandate);

  // These return nothing if the node does not lead, or refuses.
  std::optional<Index> propose(NodeId id, Bytes record);
  std::optional<Index> change_members(NodeId id, Members members);
  void barrier(NodeId id);

  // Sends a message that a filter held back.
  void inject(NodeId from, Envelope envelope);

  size_t size() const { return nodes_.size(); }
  bool is_up(NodeId id) const { return id < size() && nodes_[id].raft != nullptr; }
  Raft& raft(NodeId id) { return *nodes_[id].raft; }
  std::optional<NodeId> leader();  // The established leader with the highest term.
  size_t damaged() const;
  bool is_committed(const Bytes& record) const;
  const Members& committed_members() const { return members_; }
  Time now() const { return now_; }
  uint64_t draw(uint64_t bound) { return random_() % bound; }
  bool chance(double probability) { return draw(1'000'000) < probability * 1e6; }
  Duration draw(Duration bound) { return Duration(draw(bound.count() + 1)); }

  // The first safety property that broke, or nothing.
  const std::string& violation() const { return violation_; }

  // How often rare things happened, so that a test can show that it reached them.
  struct Counts {
    size_t messages = 0;
    size_t elections = 0;
    size_t unsound_leaders = 0;
    size_t installs = 0;
    size_t barriers = 0;
  } counts;

 private:
  struct Node {
    std::unique_ptr<Raft> raft;
    Write disk;
    std::optional<Write> writing;
    uint64_t boot = 0;
    Time step_at = kNever;
    bool damaged = false;
    Index applied = 0;
    uint64_t digest = 0;
    std::map<uint64_t, Index> barriers;  // What was committed as each ticket was taken.
  };

  struct Committed {
    Entry entry;
    uint64_t digest;
  };

  void at(Time time, std::function<void()> event);
  void wake(NodeId id, Time time);
  void step(NodeId id);
  void transmit(NodeId from, Envelope envelope);
  void deliver(NodeId from, const Envelope& envelope);
  void write(NodeId id);
  void store(Node& node);
  void check_leader(NodeId id);
  void check_commits(NodeId id);
  void check_barriers(NodeId id);
  void expect(bool holds, std::string_view property);
  std::optional<Index> lead(NodeId id, absl::FunctionRef<Index(Leader&)> action);

  std::mt19937_64 random_;
  Time now_;
  std::multimap<Time, std::function<void()>> events_;
  Members founders_;
  std::vector<Node> nodes_;

  std::map<Term, NodeId> leaders_;
  std::vector<Committed> committed_;
  Members members_;
  std::string violation_;
  size_t records_ = 0;  // Proposed by work_for().
};

}  // namespace tidecp::consensus

#pragma once

#include <list>

#include "testing/simulation/clients.h"
#include "testing/simulation/operator.h"

namespace tidecp::simulation {

// Injects faults, within the assumption that docs/guarantees.md states: while any node's disk is
// damaged and not yet repaired, the damaged and the unreachable nodes together are a minority.
// With all disks intact, anything goes.
class Nemesis {
 public:
  Nemesis(Cluster& cluster, Clients& clients, Operator& admin);

  // Waits a while, and then starts a fault, ends one, or demands progress in spite of them.
  void step();

  // Ends every fault, and waits until the operator's commands are carried out.
  void heal();

  // Empties the disks of a largest minority, and cuts the power of all nodes.
  void strike_all();

  // A calm cluster of three more than doubles. Then all restart, its first nodes with their disks
  // from before.
  void outgrow();

  bool is_rotten(NodeId node) const { return rotten_.contains(node); }

 private:
  struct Fault {
    std::string name;
    std::set<NodeId> victims;
    std::function<void()> undo = [] {};
    std::vector<std::pair<NodeId, NodeId>> cuts;  // Each loses what the first sends the second.
    double packet_loss = 0;                       // Between its victim and all others.
    bool may_refuse = false;  // Batches may be held up or refused while it lasts.
  };

  struct Forgotten {
    NodeId victim;
    std::vector<NodeId> holders;  // Those that still have the batch.
  };

  using Injection = void (Nemesis::*)(NodeId victim);

  std::set<NodeId> impaired() const;
  bool is_minority(const std::set<NodeId>& nodes) const;
  void review_damage();
  void inject();
  NodeId ambush();
  void begin(Fault fault);
  void end(std::list<Fault>::iterator fault);
  void end_all();
  void connect();
  void expect_progress();
  void change_membership();

  // In faults.cc.
  void crash(NodeId victim);
  void fail_sync(NodeId victim);
  void pause(NodeId victim);
  void slow_down(NodeId victim);
  void isolate(NodeId victim);
  void cut_links(NodeId victim);
  void lose_packets(NodeId victim);
  void fill_disk(NodeId victim);
  void fill_memory(NodeId victim);
  void damage_disk(NodeId victim);
  void replace(NodeId victim);
  void split();
  void drop_connections();
  void black_out();
  bool is_calm();
  void roll_back(NodeId victim, const sim::Drive::Image& old);
  Forgotten forget_a_batch();
  void restart_all();
  void await_repair();
  void forget();
  void forget_behind_cuts();
  void fail_alone();

  Cluster& cluster_;
  Clients& clients_;
  Operator& admin_;
  sim::Random& random_;
  std::list<Fault> faults_;
  std::set<NodeId> damaged_;  // Until the cluster says that they are up.
  std::set<NodeId> rotten_;   // A flipped bit goes unseen until it is read, so these stay damaged.
  std::map<NodeId, sim::Drive::Image> backups_;
  bool outgrown_ = false;
};

}  // namespace tidecp::simulation

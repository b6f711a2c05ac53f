#pragma once

#include <list>

#include "testing/simulation/clients.h"
#include "testing/simulation/operator.h"

namespace tidecp::simulation {

// Injects faults, within the assumption that docs/guarantees.md states: while any node's disk is
// damaged and not yet repaired, the damaged and the unreachable nodes together are a minority.
// With all disks intact, anything goes. The histories in returns.cc go further for a while, and
// expect only that nothing is lost.
class Nemesis {
 public:
  Nemesis(Cluster& cluster, Clients& clients, Operator& admin);

  // Waits a while, and then starts a fault, ends one, or demands progress in spite of them.
  void step();

  // Ends every fault, and waits until the operator's commands are carried out.
  void heal();

  // Empties the disks of a largest minority, and cuts the power of all nodes.
  void strike_all();

  // These are in returns.cc, and do nothing unless the cluster is calm.
  void forget();
  void forget_behind_cuts();
  void bring_back_a_machine();
  void outgrow();
  void resume_without_some();

  bool is_rotten(NodeId node) const { return rotten_.contains(node); }
  void note_rot(NodeId node) {  // That a scenario has caused.
    damaged_.insert(node);
    rotten_.insert(node);
  }

 private:
  struct Fault {
    std::string name;
    std::set<NodeId> victims;
    std::function<void()> undo = [] {};
    std::vector<std::pair<NodeId, NodeId>> cuts;  // Each loses what the first sends the second.
    double packet_loss = 0;                       // Between its victim and all others.
    bool may_refuse = false;  // Batches may be held up or refused while it lasts.
  };

  // A machine at some moment.
  struct Past {
    sim::Drive::Image disk;
    std::optional<Bytes> witness;
  };

  // How a node comes to start from its past.
  enum class Loss : uint8_t {
    kEmptied,
    kCopied,       // A backup is copied back, which breaks the seal.
    kOverwritten,  // The files are overwritten in place, which only the witness shows.
    kReverted,     // The machine reboots from a snapshot of its disk, which nothing shows.
    kReturned,     // An earlier machine of this node's comes back, and its witness is good.
  };

  // Of a calm cluster: a largest minority, one more node, and the rest.
  struct Sides {
    std::vector<NodeId> unaware;
    NodeId victim;
    std::vector<NodeId> holders;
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
  void terminate(NodeId victim);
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
  void fail_alone();

  // In returns.cc.
  Past remember(NodeId node);
  Loss any_loss(Loss worst = Loss::kReverted);
  void lose(NodeId victim, Loss loss, const Past& past);
  Sides choose_sides();
  void forget_a_batch(const Sides& sides, Loss loss, const Past& past);
  void isolate_for_a_while(const std::vector<NodeId>& nodes);
  void restart_all();
  void await_repair();

  Cluster& cluster_;
  Clients& clients_;
  Operator& admin_;
  sim::Random& random_;
  std::list<Fault> faults_;
  std::set<NodeId> damaged_;  // Until the cluster says that they are up.
  std::set<NodeId> rotten_;   // A flipped bit goes unseen until it is read, so these stay damaged.
  std::set<NodeId> gone_back_;  // Their disks are old or empty, whether or not they are rotten too.
  std::map<NodeId, Past> backups_;
  bool outgrown_ = false;
};

}  // namespace tidecp::simulation

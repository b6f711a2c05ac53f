#pragma once

#include <set>

#include "node/node.h"
#include "testing/simulation/plan.h"
#include "testing/simulation/verdict.h"

namespace tidecp::simulation {

// Whole nodes on simulated machines, as their operator sees them. The founders start at once, and
// the cluster is founded as soon as it can be.
class Cluster {
 public:
  explicit Cluster(Plan plan);

  const Plan& plan() const { return plan_; }
  void end_scans() { plan_.scan_chance = 0; }
  node::Options& options() { return plan_.options; }  // For the nodes that start from now on.
  sim::World& world() { return world_; }
  sim::Machine& machine(NodeId id) { return world_.machine(id); }
  sim::Random& random() { return world_.random(); }
  Time now() const { return world_.now(); }

  void mark(const std::string& name) { ++marks_[name]; }
  Marks& marks() { return marks_; }

  // The machines in use, whether or not their nodes are running.
  const std::set<NodeId>& members() const { return members_; }

  template <class Nodes>
  NodeId any_of(const Nodes& nodes) {
    return *std::next(nodes.begin(), random().below(nodes.size()));
  }

  void start(NodeId id);  // Does nothing if it is running.
  void stop(NodeId id, bool power_lost = false);
  void terminate(NodeId id);  // As SIGTERM does. It stops once it has handed over its work.

  // Starts a node on a new machine, where it waits to be contacted.
  void install(NodeId id);
  void retire(NodeId id);

  // A client's request. Returns its error, which is kUnavailable if the node stopped.
  std::optional<Error> ask(NodeId id, absl::FunctionRef<void(node::Node&)> request);

  // How a node answers a batch. A test may plant a bug here.
  using Put = Version(node::Node&, Env&, const ledger::BatchId&, const tensor::Entries&);
  std::function<Put> put = [](node::Node& node, Env&, const auto& id, const auto& entries) {
    return node.batches().put(id.producer, id.seq, entries).version;
  };

  // A lone voter that has rebooted asks for the operator's word, and gets it while this holds.
  std::function<bool()> no_disk_went_back = [] { return true; };

  // The rest look inside the nodes, as only a checker can. References last until time passes.
  node::Node* node(NodeId id);  // These two are null if the node is down.
  ledger::Ledger* ledger(NodeId id);
  const ledger::State& newest_state();
  std::optional<NodeId> leader();
  Version highest_version();  // That any node has ever applied.
  Version next_version();     // The one after that, which a resume may have put far ahead.

  // The nodes that have not been seen caught up since their machines booted. No majority counts
  // them.
  std::set<NodeId> absentees();

 private:
  void answer_lone_voters();

  Plan plan_;
  Marks marks_;
  std::set<NodeId> members_;
  std::vector<consensus::Member> founders_;
  std::map<NodeId, node::Node*> nodes_;
  std::map<NodeId, int> starts_;
  std::set<NodeId> arrived_;
  Version highest_version_ = 0;
  Version next_version_ = 1;
  sim::World world_;
};

}  // namespace tidecp::simulation

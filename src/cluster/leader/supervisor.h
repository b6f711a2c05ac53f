#pragma once

#include "cluster/leader/occasion.h"
#include "cluster/leader/setbacks.h"
#include "cluster/leader/silence.h"
#include "cluster/ledger/ledger.h"

namespace tidecp::leader {

// Decides from the nodes' reports who computes, and whether the cluster must refuse batches. It
// runs on every node, and acts while that node leads. It keeps the clocks and writes the records.
// The judgements are pure functions, in roll.h, choice.h, occasion.h, own_links.h, upgrade.h and
// limits.h.
class Supervisor {
 public:
  Supervisor(net::Rpc& rpc, ledger::Ledger& ledger);
  void start();

  const Reports& reports() const { return reports_; }

 private:
  void supervise_forever();
  Duration silence(NodeId node) const;
  Duration own_silence(NodeId node) const;
  void hear_neighbours();
  std::optional<ledger::Record> decide();

  Duration cost_of_losing(NodeId worker) const;
  Duration time_for_pause() const;
  void hear(NodeId node, const Report& report);
  void share_bar(NodeId node);
  void doubt_silent_boots();
  void watch_workers();
  bool is_barred(NodeId node) const;
  void choose();
  void choose_among(absl::FunctionRef<bool(NodeId)> is_eligible);

  std::optional<ledger::Record> next_attempt();
  bool does_without(NodeId node) const;
  bool must_dismiss_bad_node();
  void weigh_failure();
  void find_breaking_nodes();
  void bar_badly_linked_workers();
  void explain_departures() const;
  std::vector<NodeId> holders_to_enlist() const;
  void enlist();
  bool hand_over();
  void step_down();

  std::optional<ledger::Retain> next_retention() const;
  std::optional<ledger::ModelAll> next_widening();
  std::optional<ledger::Record> next_refusal() const;

  net::Rpc& rpc_;
  Env& env_;
  ledger::Ledger& ledger_;
  const ledger::State& state_;
  Reports reports_;
  Silences silences_;
  RestartCost restart_cost_;
  const Roll roll_;
  Suspicion suspicion_;
  Setbacks setbacks_{roll_, suspicion_};
  std::optional<NodeId> predecessor_;  // The last other node that this one saw lead.
  fragments::NodeSet starved_;
  fragments::NodeSet breaking_;
  Time breaks_weighed_at_;
  fragments::NodeSet lossy_;  // With those.
  Time convicted_at_;         // When a further worker was last among them.
  Time no_bad_node_at_;       // When none last counted as up.
  Choice choice_;
  std::optional<Time> wanted_since_;    // When a new attempt became due.
  Cause gravest_cause_ = Cause::kNone;  // Since then.
  std::pair<ledger::AttemptNumber, Version> awaited_;
  Time elected_at_;
  Time newest_arrival_;  // When a node last made its first report to this leader.
  Time flowed_at_;       // When a version last appeared, or none was awaited.
  Time unhindered_at_;   // When its own links last did not hold this leader back.
  int fruitless_attempts_ = 0;
  bool has_widened_ = false;
  bool shrinks_ = false;  // While the successor of a fruitless attempt is chosen.
};

}  // namespace tidecp::leader

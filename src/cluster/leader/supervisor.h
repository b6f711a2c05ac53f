#pragma once

#include "cluster/leader/choice.h"
#include "cluster/leader/suspicion.h"
#include "cluster/ledger/ledger.h"

namespace tidecp::leader {

// Decides from the nodes' reports who computes, and whether the cluster must refuse batches. It
// runs on every node, and acts while that node leads.
class Supervisor {
 public:
  Supervisor(net::Rpc& rpc, ledger::Ledger& ledger);
  void start();

  const Reports& reports() const { return reports_; }

 private:
  void supervise_forever();
  std::optional<ledger::Record> decide();

  void explain_departures(std::span<const NodeId> staying) const;
  bool is_heard(NodeId node, Duration within) const;
  bool is_lost(NodeId worker) const;
  bool is_available(NodeId node, const ledger::Member& member) const;
  bool is_barred(NodeId node) const;
  void bar_starved_workers();
  void choose();
  bool has_stuck_worker() const;
  std::optional<ledger::Attempt> next_attempt();
  void weigh_accusations();

  // In supervisor_links.cc.
  void survey_if_links_are_cut();
  bool is_borne_with(NodeId worker) const;
  bool is_stalled(NodeId node) const;
  bool is_cornered() const;
  bool is_held_back_by_own_links() const;
  void step_down();
  void bar_badly_linked_workers();

  net::Rpc& rpc_;
  Env& env_;
  const NodeId self_;
  ledger::Ledger& ledger_;
  Reports reports_;
  Suspicion suspicion_;
  fragments::NodeSet starved_;
  fragments::NodeSet lossy_;
  Choice choice_;
  std::optional<Time> surveyed_at_;   // When the current survey has all its findings.
  std::optional<Time> wanted_since_;  // When a new attempt became due.
  std::pair<ledger::AttemptNumber, Version> awaited_;
  Time flowed_at_;      // When a version last appeared, or none was awaited.
  Time unhindered_at_;  // When its own links last did not hold this leader back.
  int fruitless_attempts_ = 0;
};

}  // namespace tidecp::leader

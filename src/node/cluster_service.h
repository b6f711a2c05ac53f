#pragma once

#include "cluster/leader/membership.h"
#include "node/census.h"
#include "node/readiness.h"
#include "node/reads.h"
#include "serve/cluster_service.h"

namespace tidecp::node {

// The node's side of the operators' routes. Its methods take the node's lock. It borrows all that
// it is given.
class ClusterService final : public serve::ClusterService {
 public:
  ClusterService(net::Rpc& rpc, ledger::Ledger& ledger, Readiness& readiness,
                 engine::Worker& worker, leader::Membership& membership, Reads& reads,
                 Census& census);

  serve::Settings settings() override;
  serve::ClusterStatus status() override;
  serve::NodeMetrics metrics() override;
  serve::HistoryStatus history() override;
  bool is_ready() override;
  serve::Identity identity() override;
  uint32_t protocol() override;
  ClusterId known_trial() override;
  ClusterId trial() override;
  bool promote() override;
  serve::Verification verify(uint64_t seed) override;
  serve::VerificationProgress verification_progress() override;
  void found() override;
  std::optional<consensus::Shortfall> resume(bool only_copies) override;
  NodeId add_node(const std::string& address, std::optional<NodeId> replaces) override;
  void remove_node(NodeId id) override;
  void expire(uint64_t before) override;

 private:
  Env& env_;
  net::Rpc& rpc_ GUARDED;
  ledger::Ledger& ledger_ GUARDED;
  Readiness& readiness_ GUARDED;
  leader::Membership& membership_ GUARDED;
  Reads& reads_ GUARDED;
  Census& census_ GUARDED;
  std::vector<std::string> addresses_ GUARDED;  // Of the members, as identity() last saw them.
  Shared<Machines> machines_ GUARDED;           // At those addresses.
  std::atomic<bool> has_met_data_ = false;      // It has caught up, and no restore can follow.
};

}  // namespace tidecp::node

#pragma once

#include "base/error.h"
#include "serve/cluster_service.h"

namespace tidecp::serve {

// For tests: a cluster of one node.
class FakeCluster final : public ClusterService {
 public:
  Settings settings() override { return {.rank = 2}; }

  ClusterStatus status() override {
    return {settings(), 0, 42, "", {{0, "http://a:1", "a:2", true, "up", metrics()}}};
  }

  NodeMetrics metrics() override {
    return {.nonzeros = 125, .control_bytes_sent = 1, .round_bytes_sent = 2, .bulk_bytes_sent = 4};
  }

  Identity identity() override { return {{1}, {1}}; }
  uint32_t protocol() override { return kLevel9; }
  ClusterId known_trial() override { return 0; }
  ClusterId trial() override { return 0; }
  bool promote() override { return false; }
  HistoryStatus history() override { return {}; }
  bool is_ready() override { return false; }
  VerificationProgress verification_progress() override { return {}; }
  Verification verify(uint64_t seed) override { return {.version = seed, .seeded_fit = 0.5}; }

  void found() override { throw Error(Code::kConflict, "the cluster exists already"); }
  std::optional<consensus::Shortfall> resume(bool) override { return std::nullopt; }

  NodeId add_node(const std::string&, std::optional<NodeId> replaces) override {
    return replaces.value_or(1);
  }

  void remove_node(NodeId id) override {
    if (id != 0) throw Error(Code::kNotFound, "there is no node {}", id);
  }

  void expire(uint64_t /*before*/) override {}
};

}  // namespace tidecp::serve

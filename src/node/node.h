#pragma once

#include "cluster/leader/admitter.h"
#include "cluster/leader/membership.h"
#include "cluster/leader/supervisor.h"
#include "intake/window.h"
#include "node/census.h"
#include "node/copies.h"
#include "node/presence.h"
#include "node/reads.h"

namespace tidecp::node {

// One node: its parts, wired together. Make it under the node's lock; it then starts by itself. Its
// methods take the lock, so any thread may call them. It must outlive its tasks.
class Node final : public serve::Service {
 public:
  Node(Env& env, Options options);

  serve::Settings settings() override;
  void check_memory(const std::string& producer, uint64_t seq, size_t held, size_t total) override;
  serve::Acknowledgement put(const std::string& producer, uint64_t seq, tensor::Entries entries,
                             Packed packed) override;
  std::vector<ledger::Account> receipts(const std::string& producer) override;
  std::vector<std::string> producers(const std::string& prefix) override;
  std::shared_ptr<const serve::View> view(const serve::Query& query) override;
  std::shared_ptr<const serve::View> pin(Duration duration, const std::string& name) override;
  void unpin(const std::string& name) override;
  std::set<std::string> known_good(const ledger::Trust& change) override;
  serve::ClusterStatus cluster() override;
  serve::NodeMetrics metrics() override;
  bool is_ready() override;
  Lineage lineage() override;
  serve::Verification verify(uint64_t seed) override;
  void found() override;
  std::optional<consensus::Shortfall> resume(bool only_copies) override;
  NodeId add_node(const std::string& address, std::optional<NodeId> replaces) override;
  void remove_node(NodeId id) override;

  // Returns once the process may end at no cost to the others, or waiting would not help.
  void hand_over();

  // For callers that keep no account of memory.
  serve::Acknowledgement put(const std::string& producer, uint64_t seq, tensor::Entries entries) {
    return put(producer, seq, std::move(entries), [](size_t) {});
  }

  // For tests. They need the lock.
  ledger::Ledger& ledger() { return ledger_; }
  const fragments::Store& log() const { return log_; }
  const versions::Holder& holder() const { return holder_; }

 private:
  void start();
  Duration team_silence() const;
  void await_arrival();
  void await_quorum();
  void await_intake();
  const char* hindrance() const;

  Env& env_;
  const Options options_;
  const BootId boot_;

  net::Rpc rpc_;
  net::Teams teams_;
  ledger::Ledger ledger_;
  fragments::Store log_;
  intake::StripeWriter writer_;
  intake::Intake intake_;
  intake::Window window_;
  versions::Holder holder_;
  versions::Reader reader_;
  engine::ModelLog model_log_;
  const engine::Site site_;
  engine::Worker worker_;

  leader::Supervisor supervisor_;
  leader::Admitter admitter_;
  leader::Membership membership_;

  MemoryWatch memory_;
  Presence presence_;
  Copies copies_{site_};
  Bounds bounds_{rpc_, ledger_};
  Reads reads_;
  Census census_;
};

}  // namespace tidecp::node

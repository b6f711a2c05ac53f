#pragma once

#include "node/memory_watch.h"
#include "node/readiness.h"
#include "serve/network_service.h"

namespace tidecp::node {

// Stores the table of networks, and keeps this node's copy current. Make it under the node's lock,
// which its methods take. It borrows all that it is given.
class NetworkService final : public serve::NetworkService {
 public:
  NetworkService(const engine::Site& site, Readiness& readiness, const MemoryWatch& memory);

  void start();

  Shared<networks::Table> known() override;
  Shared<networks::Table> current() override;
  size_t most_bytes() override;
  Replaced replace(Bytes csv) override;

  // As engine::Site::networks.
  std::shared_ptr<const networks::Table> await(uint64_t checksum) LOCKED;

 private:
  using Stored = std::optional<ledger::StoredNetworks>;

  const Stored& wanted() const LOCKED { return ledger_.state().networks.table; }
  bool await_table(Time deadline) LOCKED;
  void read_forever() LOCKED;
  networks::Table read(const ledger::StoredNetworks& stored);

  Env& env_;
  ledger::Ledger& ledger_ GUARDED;
  objects::Store& objects_;
  Readiness& readiness_ GUARDED;
  const MemoryWatch& memory_ GUARDED;
  std::atomic<bool> is_replacing_ = false;

  Stored sought_ GUARDED;  // The one that it has, or is trying to read.
  Time sought_at_ GUARDED;
  std::optional<Shared<networks::Table>> table_ GUARDED = Shared<networks::Table>();
  std::string failure_ GUARDED;  // Of the last try.
  const std::unique_ptr<Signal> changed_;
};

}  // namespace tidecp::node

#pragma once

#include <functional>

#include "base/protocol.h"
#include "cluster/ledger/settings.h"
#include "consensus/consensus.h"
#include "engine/attempt/delivery_log.h"
#include "engine/attempt/options.h"
#include "fragments/store.h"
#include "history/policy.h"
#include "intake/memory_plan.h"
#include "intake/policy.h"
#include "objects/policy.h"
#include "query/policy.h"
#include "versions/coded_rows.h"

namespace tidecp::node {

// What the operating system has counted for this process.
struct Usage {
  double cpu_seconds = 0;
  double background_cpu_seconds = 0;
  uint64_t peak_memory_bytes = 0;
};

struct Options {
  NodeId self = 0;
  std::string url;  // Where clients reach it.
  std::string zone;
  uint32_t protocol = kProtocol.newest;  // The simulation gives some nodes a later one.

  ledger::Settings settings;        // Used if this node founds the cluster.
  bool insist_on_settings = false;  // Stop if the cluster has others, whatever its kind of factors.
  bool insist_on_factors = false;   // Stop if it has the other kind.
  uint64_t retain_seconds = 0;      // Takes effect once every node asks for the same.
  uint64_t history_seconds = 0;     // So does this, if it is longer. It needs `retain_seconds`.
  history::Policy history;
  intake::LateLimits late;

  std::optional<Duration> freshness;  // What it paces versions by while it leads.
  uint64_t memory_limit_bytes = 0;    // 0 means none.
  uint64_t client_memory_bytes = 0;   // The part of that which HTTP may fill at any moment.
  uint64_t disk_limit_bytes = 0;      // 0 means none. The Disk enforces it.
  intake::MemoryPolicy memory;
  uint64_t queue_entries = 1'000'000;
  net::Topology topology;
  consensus::Options control;
  engine::Options engine;
  versions::CodedRows::Policy row_coding;
  engine::DeliveryLog::Policy deliveries;
  fragments::Options log;
  objects::Policy objects;
  query::Policy queries;
  // Tells the allocator how long to keep freed pages.
  std::function<void(Duration)> keep_freed_pages = [](Duration) {};
  std::function<void(bool)> use_large_pages = [](bool) {};
  // What is resident as far as the allocator knows.
  std::function<uint64_t()> allocator_bytes = [] { return 0; };
  std::function<Usage()> usage = [] { return Usage(); };
};

}  // namespace tidecp::node

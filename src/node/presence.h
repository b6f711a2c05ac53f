#pragma once

#include "cluster/leader/suspicion.h"
#include "engine/worker.h"
#include "node/memory_watch.h"

namespace tidecp::node {

// Keeps the cluster informed about this node, and this node's disk in step with the catalog. Use it
// under the node's lock. It lives as long as the node, and borrows all that it is given.
class Presence {
 public:
  Presence(const engine::Site& site, const engine::Worker& worker, MemoryWatch& memory,
           const Options& options, BootId boot);
  void start();

  // Whether this boot is caught up, and known to the cluster.
  bool has_arrived() const;

  // Whether it loses so many packets that it was given no tiles.
  bool is_sidelined() const;

  // Whether it was left out and does not reach some worker, whose cells it then cannot read.
  bool misses_a_worker() const;

  // From now on it takes no batches, and stands for election only if no other does.
  void begin_to_stop() { stopping_ = true; }
  bool is_stopping() const { return stopping_; }

  bool has_stalled_link() const { return !prober_.stalled().empty(); }

 private:
  struct DiskRoom {
    bool is_full = false;
    bool is_spent = false;
    uint64_t bytes = 0;
  };

  Duration period() const;
  health::Company company() const;
  void register_forever();
  void insist_on(const ledger::Settings& founded);
  bool has_located() const;
  void register_once();
  void audit_objects();
  void audit_disk();
  void watch_neighbours();
  void measure_disk();
  void report_forever();
  void lead_the_upgrade_forever();
  void look_into_failure();
  leader::Report compose_report();

  const engine::Site& site_;
  Env& env_;
  const engine::Worker& worker_;
  MemoryWatch& memory_;
  const Options& options_;
  const BootId boot_;
  health::Prober prober_;
  std::vector<NodeId> silent_;  // Its neighbours whose pulses have stopped.
  uint64_t silent_changes_ = 0;
  DiskRoom disk_;
  ledger::AttemptNumber looked_into_ = 0;
  bool damaged_ = false;
  bool stopping_ = false;
  bool reluctant_ = false;  // Whether another node would lead better.
  Time refreshing_until_;
  leader::OwnBars bars_;
};

}  // namespace tidecp::node

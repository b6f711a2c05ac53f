#pragma once

#include "engine/attempt/progress.h"
#include "engine/attempt/site.h"
#include "engine/restart_cost.h"

namespace tidecp::engine {

// Why this node could not go on with an attempt.
struct Stuck {
  ledger::AttemptNumber attempt = 0;
  std::optional<NodeId> suspect;
};

// This node's part in computing versions: it joins every attempt that names it. Use it under the
// node's lock. It lives as long as the node.
class Worker {
 public:
  Worker(const Site& site, BootId boot) : site_(site), boot_(boot) {}
  void start();

  const Progress& progress() const { return progress_; }
  const RestartCost& restart_cost() const { return restart_cost_; }
  const std::optional<Stuck>& stuck() const { return stuck_; }

  // What was wrong with the stored data, if attempts keep failing on that here. Otherwise empty.
  std::string failure() const { return failures_ > 1 ? failure_ : std::string(); }

  // This node's share of the latest version, or null.
  std::shared_ptr<const Share> published_share() const;

  // On the root: refits the latest version's cells. Throws kBusy if one is under way.
  Verifying verify(uint64_t seed);

 private:
  bool is_named() const;
  void recall_latest();
  void work_forever();
  std::unique_ptr<net::PeerTeam> connect(const Attempt& attempt) const;
  void work(const Attempt& attempt, net::PeerTeam& team);
  void serve_again(const ledger::Published& latest, const Share& share);
  void tidy_forever();
  void collect_garbage_forever();

  const Site site_;
  const BootId boot_;
  Progress progress_;
  RestartCost restart_cost_;
  std::optional<ModelLog::Entry> recalled_;  // Without its rows, which the holder has.
  std::optional<Stuck> stuck_;
  std::string failure_;
  int failures_ = 0;  // Since it last had its whole share of a version.
};

}  // namespace tidecp::engine

#include "engine/jobs/rebalances.h"

#include <spdlog/spdlog.h>

namespace tidecp::engine {

void Rebalances::describe(Situation& now) { now.rebalance_done = job_ && job_->done(); }

bool Rebalances::before_round(const Step& step) {
  if (!step.spread.empty()) spread_heavy_sources(step.spread);
  return false;
}

bool Rebalances::after_round(const Step& step) {
  const bool changed = step.finish_rebalance && finish();
  if (step.start_rebalance) start(*step.start_rebalance);
  return changed;
}

void Rebalances::note_entries(std::vector<tensor::Entries>& entries) {
  if (hand_over_) hand_over_->note_round(std::move(entries));
}

void Rebalances::note_dropped_cells() {
  if (hand_over_) hand_over_->note_dropped_cells();
}

void Rebalances::start(const partition::Limits& limits) {
  hand_over_.emplace(shop_.share);
  const Aim aim = locked(shop_.env(), [&]() LOCKED { return shop_.conductor.aim(); });
  shop_.start(job_, [limits, aim, share = shop_.share](const Attempt& attempt, Team& team) mutable {
    const auto pipeline = [&](size_t items, std::span<const Stage> stages) {
      run_pipeline(attempt.env(), items, stages, Priority::kBackground);
    };
    const SavedFiles files = attempt.saved_files();
    Rebalanced planned =
        rebalance(team, attempt.site.options, limits, aim, pipeline, &files, std::move(share));
    if (!planned.changed) return planned;
    // A node that returns gets back in memory what its heirs held there, and has the files.
    if (team.agree(planned.brought_home)) swap_in_files(attempt, planned.share);
    attempt.site.files.copy(planned.share.store.tiles(),
                            [&]() LOCKED { attempt.insist_on_current(); });
    team.gather(true);  // So that the root is the last to be done.
    return planned;
  });
}

void Rebalances::spread_heavy_sources(const partition::Edits& edits) {
  const Time started_at = shop_.env().now();
  if (shop_.team.is_root()) spdlog::debug("spreading heavy sources by {} edits", edits.size());
  const uint64_t sent_bytes = spread(shop_.team, edits, shop_.share);
  if (hand_over_) hand_over_->note_spread(edits);
  shop_.env().locked([&]() LOCKED {
    shop_.progress.moved_bytes += sent_bytes;
    shop_.conductor.note_spread(shop_.env().now() - started_at);
  });
}

// Returns whether the share may have changed.
bool Rebalances::finish() {
  const Time started_at = shop_.env().now();
  std::pair<Rebalanced, Duration> ended = shop_.finish(job_);
  Rebalanced& planned = ended.first;
  if (planned.changed) {
    hand_over_->finish(shop_.team, std::move(planned.share), shop_.share);
    if (shop_.team.is_root()) {
      spdlog::debug("moving tiles took {:.3f} s, and handing them over {:.3f} s",
                    to_seconds(ended.second), to_seconds(shop_.env().now() - started_at));
    }
  }
  hand_over_.reset();
  shop_.env().locked([&]() LOCKED {
    shop_.progress.moved_bytes += planned.sent_bytes;
    shop_.conductor.note_rebalance(planned, shop_.env().now() - started_at);
  });
  return planned.changed;
}

}  // namespace tidecp::engine

#include "engine/jobs/rebalances.h"

#include <spdlog/spdlog.h>

#include "engine/save/checkpoint.h"

namespace tidecp::engine {

void Rebalances::describe(const Plan& plan, Activity& jobs) {
  if (std::exchange(has_finished_, false)) schedule_.note_tiles(plan.tallies);
  jobs.filling_host = schedule_.is_filling_a_host(plan.tallies);
}

void Rebalances::plan_with_round(Plan& plan) {
  schedule_.note_entries(plan.round_entries());
  schedule_.note_load(plan.pace.puts_off_model());
  if (plan.rules.lacks_files()) return;
  command_.spread = schedule_.spread_for(plan.share, plan.through, plan.tallies);
  command_.finish = has_finished_ = schedule_.must_finish(job_ && job_->done());
  command_.start = schedule_.take_start(plan.tallies);
  plan.jobs.presses |= schedule_.is_emptying_a_host() || (command_.finish && !job_->done());
  if (command_.finish) plan.may_stage_early = false;
}

void Rebalances::note_tallies(std::span<const Tally> before, std::span<const Tally> now) {
  const auto digest = [](const Tally& tally) { return tally.cells.digest; };
  if (!std::ranges::equal(before, now, {}, digest, digest)) schedule_.note_change();
  speeds_.note(now);
}

bool Rebalances::before_round(const Step& /*step*/) {
  if (!command_.spread.empty()) spread_heavy_sources(command_.spread);
  return false;
}

bool Rebalances::after_round(const Step& /*step*/) {
  const bool changed = command_.finish && finish();
  if (command_.start) start(*command_.start);
  return changed;
}

void Rebalances::note_entries(std::vector<tensor::PackedEntries>& entries) {
  if (hand_over_) hand_over_->note_round(std::move(entries));
}

void Rebalances::note_dropped_cells() {
  if (hand_over_) hand_over_->note_dropped_cells();
}

void Rebalances::start(const partition::Limits& limits) {
  hand_over_.emplace(worker_.share);
  const Aim aim = locked(worker_.env(), [&]() LOCKED { return schedule_.aim(); });
  worker_.start(
      job_, [limits, aim, share = worker_.share](const Attempt& attempt, Team& team) mutable {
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
  const Time started_at = worker_.env().now();
  if (worker_.team.is_root()) spdlog::debug("spreading heavy sources by {} edits", edits.size());
  const uint64_t sent_bytes = spread(worker_.team, edits, worker_.share);
  if (hand_over_) hand_over_->note_spread(edits);
  worker_.env().locked([&]() LOCKED {
    worker_.progress.moved_bytes += sent_bytes;
    schedule_.note_spread(worker_.env().now() - started_at);
  });
}

// Returns whether the share may have changed.
bool Rebalances::finish() {
  const Time started_at = worker_.env().now();
  std::pair<Rebalanced, Duration> ended = worker_.finish(job_);
  Rebalanced& planned = ended.first;
  if (planned.changed) {
    hand_over_->finish(worker_.team, std::move(planned.share), worker_.share);
    if (worker_.team.is_root()) {
      spdlog::debug("moving tiles took {:.3f} s, and handing them over {:.3f} s",
                    to_seconds(ended.second), to_seconds(worker_.env().now() - started_at));
    }
  }
  hand_over_.reset();
  worker_.env().locked([&]() LOCKED {
    worker_.progress.moved_bytes += planned.sent_bytes;
    schedule_.note_finish(planned, worker_.env().now() - started_at);
  });
  return planned.changed;
}

}  // namespace tidecp::engine

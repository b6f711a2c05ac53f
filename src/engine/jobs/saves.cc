#include "engine/jobs/saves.h"

#include <spdlog/spdlog.h>

#include "cluster/ledger/safety.h"
#include "engine/attempt/delivery.h"
#include "engine/save/checkpoint_schedule.h"
#include "engine/save/deferral.h"

namespace tidecp::engine {
namespace {

// A tile that moves or is cut during a swap needs another. After these, it waits for the next save.
constexpr int kMostSwaps = 3;

constexpr Duration kAfterFailure = 5s;
// A load's backlog may end for a moment, as after each refresh. Saves sit out so long a lull.
constexpr Duration kLongestLull = 10s;
constexpr Duration kIdle = 1s;
constexpr int kIdleForSaves = 10;  // Times as long as the last one took.

// A checkpoint connects every two nodes, which a larger cluster should not do for a short log.
constexpr size_t kMostIdleSavers = 32;

}  // namespace

void Saves::collect() {
  if (!job_ || !job_->done()) return;
  const SaveOutcome outcome = job_->take(worker_.attempt);
  took_ = std::exchange(job_, {})->took();
  saved_at_ = worker_.env().now();
  last_save_ = outcome;
  if (is_recorded(outcome)) {
    ++worker_.progress.checkpoints;
  } else {
    idle_saves_.call_for();
    not_before_ = saved_at_ + kAfterFailure;
  }
  has_saved_ = true;
}

void Saves::describe(const Plan& plan, Activity& jobs) {
  jobs.outgrew_window = follow_load(plan);
  jobs.growth_to_window = load_growth_;
  const auto is_sealed = [](const ledger::Saved& saved) { return saved.checkpoint.is_sealed(); };
  has_seen_files_ = has_seen_files_ ||
                    std::ranges::any_of(worker_.attempt.state().catalog.checkpoints, is_sealed);
  jobs.saving = job_ || awaits_swap() || swap_;
  jobs.log_is_too_long = is_log_too_long(plan);
}

// Returns whether a backlog has outgrown the window. The root's own time bins stand for those of
// all workers.
bool Saves::follow_load(const Plan& plan) {
  const uint64_t retained = plan.state().retention.bins;
  const bool is_backlogged = plan.pace.is_backlogged();
  std::map<Key, int64_t> bins;
  if (saves_as_in_load() && is_backlogged) load_ends_at_ = plan.now() + kLongestLull;
  if (retained > 0 && (is_backlogged || saves_as_in_load())) {
    // It may read a file on other threads, which take the lock if the disk lacks a page.
    bins = unlocked(worker_.env(), [&] { return plan.share.store.nonzeros_by_time(); });
    plan.attempt.insist_on_current();
  }
  load_growth_ = foreseen_growth(bins, retained);
  return is_backlogged && bins.size() > retained;
}

void Saves::plan(Plan& plan) {
  if (plan.rules.lacks_files()) return;
  if (plan.rules.saves_ahead(plan.pace.runs_far_ahead())) load_ends_at_ = plan.now() + kLongestLull;
  if (awaits_swap()) command_.swap = Action::kStart;
  if (swap_ && swap_->done()) command_.swap = Action::kFinish;
  command_.start = take_start(plan);
  if (command_.start) plan.rules.start_save();
  if (plan.rules.is_saving() && plan.jobs.log_is_too_long) plan.rules.note_long_log();
}

std::optional<SaveScope> Saves::take_start(const Plan& plan) {
  if (!plan.rules.may_checkpoint(plan.pace.runs_far_ahead()) || plan.now() < not_before_)
    return std::nullopt;
  // Tiles that move while they are being sealed would stay in their new host's memory.
  const bool at_rest = !plan.jobs.filling_host && is_quiet(plan);
  const bool is_idle = at_rest && plan.attempt.workers->size() <= kMostIdleSavers &&
                       idle_saves_.is_paid(plan.now(), plan.share.model.summary);
  const double nonzeros = plan.tallies.empty()
                              ? plan.share.store.nonzeros() * plan.attempt.workers->size()
                              : stored_cells(plan.tallies);
  const SaveOccasion occasion{plan.share.through,
                              is_idle,
                              saves_as_in_load() ? std::optional(load_growth_) : std::nullopt,
                              last_save_,
                              at_rest,
                              plan.now() - saved_at_,
                              &plan.share.store,
                              plan.jobs.filling_host,
                              nonzeros,
                              plan.pace.puts_off_model()};
  if (!checkpoint_is_due(plan.attempt, occasion) || !ledger::Safety(plan.state()).may_save_window())
    return std::nullopt;
  const SaveScope scope = scope_of_save(plan.attempt, occasion);
  if (scope.with_model) idle_saves_.note_start();
  return scope;
}

void Saves::plan_with_round(Plan& plan) {
  if (plan.missed_by_new_model) idle_saves_.call_for();
  idle_saves_.note_entries(plan.now(), plan.round_entries());
}

bool Saves::is_log_too_long(const Plan& plan) const {
  const double nonzeros = stored_cells(plan.tallies);
  const uint64_t admission = plan.attempt.version_entries();
  const auto ahead = plan.pace.puts_off_model() ? std::optional(admitted_ahead(nonzeros, admission))
                                                : std::nullopt;
  return log_outruns_checkpoints(plan.state(), load_growth_ * nonzeros, admission, ahead);
}

// A feed with short pauses must not keep a large tensor saving.
bool Saves::is_quiet(const Plan& plan) const {
  const Time rested_at = std::max(plan.last_round_at, saved_at_) + kIdleForSaves * took_;
  return plan.state().backlog.pending_entries == 0 &&
         plan.now() > std::max(plan.last_round_at + kIdle, rested_at);
}

bool Saves::before_round(const Step& step) {
  // A load leaves a slow machine no idle time, and soon waits for the save that frees its log.
  priority_ = step.round == RoundKind::kCellsOnly ? Priority::kNormal : Priority::kBackground;
  if (command_.swap == Action::kFinish) return finish_swap();
  if (command_.swap == Action::kStart) {
    swaps_left_ = kMostSwaps;
    start_swap();
  }
  if (!command_.start) return false;
  worker_.share.store.note_saved(worker_.share.through);
  worker_.start(
      job_,
      [share = worker_.share, version = step.version - 1, scope = *command_.start,
       is_ahead = worker_.gate_closed()](const Attempt& attempt, Team& team) mutable {
        if (is_ahead && share.model.summary.accounts.trusted())
          share.model = cp::distrust(std::move(share.model));
        return save(attempt, team, std::move(share), version, scope);
      },
      priority_);
  return false;
}

void Saves::note_changes(const tensor::Cells& changes) {
  if (swap_) std::ranges::copy(changes.runs(), std::back_inserter(missed_));
}

void Saves::start_swap() {
  worker_.env().locked([this]() LOCKED { has_saved_ = false; });
  --swaps_left_;
  swap_window_ = worker_.share.window();
  worker_.start(
      swap_,
      [share = worker_.share](const Attempt& attempt, Team& team) mutable {
        share.model = {};  // The rounds soon replace it.
        double news = swap_in_files(attempt, share) ? 1 : 0;
        if (news > 0)
          attempt.site.files.copy(share.store.tiles(),
                                  [&]() LOCKED { attempt.insist_on_current(); });
        team.sum({&news, 1});
        team.gather(true);  // So that the root is the last to be done.
        return Swapped{std::move(share.store), news > 0};
      },
      priority_);
}

// Returns whether any worker swapped anything. That takes a new version, since the snapshot of the
// latest holds on to what was replaced.
bool Saves::finish_swap() {
  Share& share = worker_.share;
  const auto [swapped, took] = worker_.finish(swap_);
  const tensor::Runs missed = std::exchange(missed_, {});
  std::array<double, 2> tiles{};
  auto& [taken, left] = tiles;
  if (swapped.has_news) {
    tensor::CellStore::Taken own{.left = share.store.tiles().size()};
    if (swap_window_ == share.window()) own = share.store.take_files_of(swapped.store, missed);
    taken = own.swapped;
    left = own.left;
    worker_.team.sum(tiles);
    if (worker_.team.is_root()) {
      spdlog::debug("putting files under {} tiles took {:.3f} s, and {} had changed meanwhile",
                    taken, to_seconds(took), left);
    }
  }
  count_old_periods(worker_.attempt, worker_.team, share);
  if (left > 0 && swaps_left_ > 0) start_swap();
  return taken > 0;
}

void Saves::await_end() {
  swap_window_.reset();
  const auto has_ended = [&] { return (!job_ || job_->done()) && (!swap_ || swap_->done()); };
  worker_.env().locked([&]() LOCKED { worker_.attempt.wait_until(kNever, has_ended); });
}

}  // namespace tidecp::engine

#include "engine/jobs/window_moves.h"

#include <spdlog/spdlog.h>

#include "engine/save/checkpoint.h"
#include "engine/window/filing.h"
#include "engine/window/widening.h"

namespace tidecp::engine {
namespace {

constexpr Duration kAfterFailedFiling = 5s;
constexpr Duration kAfterFailedOpening = 5s;
constexpr int kMostFailedOpenings = 5;

}  // namespace

void WindowMoves::collect() {
  if (!filing_ || !filing_->done()) return;
  if (!filing_->take(worker_.attempt)) {
    next_filing_ = worker_.env().now() + std::max(kAfterFailedFiling, filing_->took());
  }
  filing_.reset();
}

// Opening saves the share, which must therefore be the latest version's, and whole. Batches and
// expiry wait for it, so like a repair it is not put off while nodes are down.
bool WindowMoves::plan_alone(const Plan& plan) {
  if (!plan.state().must_open_window()) {
    last_under_window_.reset();
    return false;
  }
  if (!last_under_window_) last_under_window_ = plan.state().catalog.last();
  command_.open = plan.share.through >= *last_under_window_ && !plan.unpublished &&
                  !plan.share.lacks_files && !plan.jobs.expiring && plan.now() >= next_opening_;
  return command_.open;
}

void WindowMoves::plan(Plan& plan) {
  Precedence& rules = plan.rules;
  if (rules.may_check_window(plan.refresh_is_due) ||
      (plan.refresh_is_due && !cp::is_inherited(plan.share.model.summary) &&
       rules.may_expire_in_full_refresh(plan.lacks_stripes()))) {
    command_.check = schedule_.take_check(plan.jobs.awaits_refresh, plan.share.through);
  }
  if (command_.check) rules.start_refresh();  // The check may start one.
}

void WindowMoves::note_tallies(std::span<const Tally> /*before*/, std::span<const Tally> now) {
  for (const Tally& tally : now) schedule_.note_time(tally.newest_time);
}

bool WindowMoves::before_round(const Step& step) {
  if (!command_.open) return command_.check && move(*command_.check, step.version);
  const bool has_opened = open(step.version - 1);
  next_opening_ = worker_.env().now() + kAfterFailedOpening;
  return has_opened;
}

// Returns whether it has moved already. If cells expire, it moves when a refresh without them ends.
bool WindowMoves::move(const WindowCheck& check, Version version) {
  WindowMove move = plan_window(worker_.attempt, worker_.team, check, worker_.share);
  if (move.needs_another_check) worker_.env().locked([&]() LOCKED { schedule_.call_for_check(); });
  if (move.file_until) start_filing(move);
  // A filing is short beside the full refresh that the version waits for, and saves a second one.
  if (move.file_until && check.opens_gate) {
    worker_.env().locked([&]() LOCKED {
      worker_.attempt.wait_until(kNever, [&] { return !filing_ || filing_->done(); });
    });
    move = plan_window(worker_.attempt, worker_.team, check, worker_.share);
  }
  if (move.far_future) drop_far_future(*move.far_future, version);
  if (!move.start) return false;
  if (move.drops) {
    refreshes_.expire(*move.start, mix(version));
  } else {
    worker_.share.window_start = move.start;
  }
  return !move.drops;
}

// Another worker's last filing may not have ended yet, but has done all that the root's needed.
void WindowMoves::start_filing(const WindowMove& move) {
  if (!worker_.team.agree(!filing_ && worker_.env().now() >= next_filing_)) return;
  worker_.start(filing_, [share = worker_.share, move](const Attempt& attempt, Team& team) mutable {
    return file_cells(attempt, team, std::move(share), *move.file_until, move.stored_end);
  });
}

// A version says only where its window starts. So the catalog is told first, by a checkpoint of
// those times that has no cells. This happens once, so versions may wait for the refresh.
void WindowMoves::drop_far_future(Key first, Version version) {
  if (worker_.team.is_root())
    spdlog::warn("dropping the rows that are dated from {} on", first.low);
  saves_.await_end();  // A save that is under way has those cells.
  rebalances_.note_dropped_cells();
  worker_.share.store.keep_times({.last = ledger::key_before(first)});
  worker_.share.unchecked = {};
  worker_.share.model = cp::distrust(worker_.share.model);
  if (!save_times(worker_.attempt, worker_.team, worker_.share, version, {.first = first})) {
    throw Error(Code::kUnavailable, "could not record that rows of the far future were dropped");
  }
}

// The log and the checkpoints still hold rows that have expired, and only the window keeps a
// recovery from bringing them back. So a save first rids the catalog of them. Then a checkpoint of
// the times before the window tells a recovery that the window is wider or gone. Its cells are
// those that come back from the history, if any. Returns whether that was done. This happens once
// for each change of retention, so versions may wait.
bool WindowMoves::open(Version latest) {
  const std::optional<uint64_t> wanted = worker_.team.agree(locked(
      worker_.env(), [&]() LOCKED { return worker_.attempt.state().history.widened_start; }));
  const std::optional<Key> present = worker_.share.window_start;
  if (!present || present->low <= wanted) return false;
  saves_.await_end();
  bool has_room = true;
  const bool is_last_try = failed_openings_ + 1 >= kMostFailedOpenings;
  if (is_recorded(save(worker_.attempt, worker_.team, worker_.share, latest, {}))) {
    Share wider = worker_.share;
    if (const auto first =
            wanted ? take_cells_back(worker_.attempt, worker_.team, *wanted, is_last_try, wider)
                   : 0) {
      const std::optional<Key> start = *first > 0 ? std::optional(Key{0, *first}) : std::nullopt;
      has_room = start < present;
      if (has_room && save_wider(std::move(wider), start, latest)) return true;
    }
  }
  if (wanted && (!has_room || ++failed_openings_ >= kMostFailedOpenings)) stop_widening(*wanted);
  return false;
}

bool WindowMoves::save_wider(Share wider, std::optional<Key> start, Version latest) {
  const Key before = *std::exchange(wider.window_start, start);
  const tensor::Times added{start.value_or(Key()), ledger::key_before(before)};
  if (!save_times(worker_.attempt, worker_.team, wider, latest, added)) return false;
  if (worker_.team.is_root()) spdlog::info("modelling rows from before {} again", before.low);
  rebalances_.note_dropped_cells();
  worker_.share = std::move(wider);
  failed_openings_ = 0;
  return true;
}

// The window cannot move on while it waits to be widened.
void WindowMoves::stop_widening(uint64_t wanted) {
  if (!worker_.team.is_root()) return;
  worker_.env().locked([&]() LOCKED {
    spdlog::warn(
        "the history's hours do not fit or cannot be read, so the window will grow "
        "only with new ones");
    worker_.attempt.site.ledger.propose(ledger::StopWidening{wanted});
  });
}

}  // namespace tidecp::engine

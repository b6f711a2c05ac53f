#include "engine/jobs/file_copies.h"

#include <spdlog/spdlog.h>

namespace tidecp::engine {
namespace {

// Another failure loses the work on these.
constexpr size_t kPeriodsAtOnce = 6;

// Late rows and queries are likeliest to want the newest.
std::vector<ledger::Region> next_to_restore(const OldPeriods& periods) {
  std::vector<ledger::Region> regions = periods.deferred();
  if (regions.size() > kPeriodsAtOnce)
    regions.erase(regions.begin(), regions.end() - kPeriodsAtOnce);
  return regions;
}

}  // namespace

void FileCopies::describe(const Plan& /*plan*/, Activity& jobs) {
  jobs.copying = job_ || restoring_;
}

// The first version comes first, unless it needs a refresh, and so all the cells.
void FileCopies::plan(Plan& plan) {
  if (!plan.share.lacks_files) return;
  const bool has_published = plan.state().latest()->attempt == plan.attempt.number;
  if ((job_ && job_->done()) || (restoring_ && restoring_->done())) {
    command_ = Action::kFinish;
  } else if (!plan.jobs.copying &&
             (has_published || plan.jobs.awaits_refresh || plan.rules.is_load())) {
    command_ = Action::kStart;
  }
}

bool FileCopies::before_round(const Step& /*step*/) {
  if (command_ == Action::kStart && worker_.share.old_periods.has_cold()) {
    worker_.start(restoring_,
                  [regions = next_to_restore(worker_.share.old_periods),
                   blank = worker_.share.store.blank()](const Attempt& attempt, Team& team) {
                    DeferredCells cells(attempt, regions, blank);
                    team.gather(true);  // So that the root is the last to be done.
                    return cells;
                  });
  } else if (command_ == Action::kStart) {
    worker_.start(job_, [tiles = worker_.share.store.tiles()](const Attempt& attempt, Team& team) {
      attempt.site.files.copy(tiles, [&]() LOCKED { attempt.insist_on_current(); });
      team.gather(true);  // So that the root is the last to be done.
      return true;
    });
  }
  if (command_ != Action::kFinish) return false;
  if (restoring_) {
    join_deferred();
    return true;
  }
  const Duration took = worker_.finish(job_).second;
  worker_.share.lacks_files = false;
  if (worker_.team.is_root()) {
    spdlog::info("copied the files of the lost tiles in {:.1f} s", to_seconds(took));
  }
  return true;
}

void FileCopies::join_deferred() {
  Share& share = worker_.share;
  const auto [cells, took] = worker_.finish(restoring_);
  restored_for_ += took;
  cells.give_to(share);
  if (const auto before =
          locked(worker_.env(), [this]() LOCKED { return worker_.progress.rebuilt; });
      before && before->attempt == worker_.attempt.number) {
    const auto after = std::make_shared<Rebuilt>(*before);
    cells.give_to(after->old_periods, after->store);
    worker_.env().locked([&]() LOCKED { worker_.progress.rebuilt = after; });
  }
  double deferring = share.old_periods.defers_any() ? 1 : 0;
  worker_.team.sum({&deferring, 1});
  if (deferring > 0) return;
  const CellTotals published = CellTotals::of(share.store) + share.old_periods.deferred_totals();
  check_cells(worker_.attempt, worker_.team, CellTotals::of_team(worker_.team, published),
              share.store);
  share.old_periods.end_deferral();
  share.lacks_files = any_lacks_files(worker_.attempt, worker_.team, share);
  if (worker_.team.is_root()) {
    spdlog::info("restored the old periods of the lost tiles in {:.1f} s",
                 to_seconds(restored_for_));
  }
}

}  // namespace tidecp::engine

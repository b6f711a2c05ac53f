#include "engine/jobs/file_copies.h"

#include <spdlog/spdlog.h>

namespace tidecp::engine {

void FileCopies::describe(Situation& now) {
  now.copying = job_ || restoring_;
  now.copy_done = (job_ && job_->done()) || (restoring_ && restoring_->done());
}

bool FileCopies::before_round(const Step& step) {
  if (step.start_copy && shop_.share.old_periods.has_cold()) {
    shop_.start(restoring_,
                [regions = shop_.share.old_periods.deferred(), blank = shop_.share.store.blank()](
                    const Attempt& attempt, Team& team) {
                  DeferredCells cells(attempt, regions, blank);
                  team.gather(true);  // So that the root is the last to be done.
                  return cells;
                });
  } else if (step.start_copy) {
    shop_.start(job_, [tiles = shop_.share.store.tiles()](const Attempt& attempt, Team& team) {
      attempt.site.files.copy(tiles, [&]() LOCKED { attempt.insist_on_current(); });
      team.gather(true);  // So that the root is the last to be done.
      return true;
    });
  }
  if (!step.finish_copy) return false;
  if (restoring_) {
    join_deferred();
    return true;
  }
  const Duration took = shop_.finish(job_).second;
  shop_.share.lacks_files = false;
  if (shop_.team.is_root()) {
    spdlog::info("copied the files of the lost tiles in {:.1f} s", to_seconds(took));
  }
  return true;
}

void FileCopies::join_deferred() {
  Share& share = shop_.share;
  const auto [cells, took] = shop_.finish(restoring_);
  cells.give_to(share);
  const CellTotals published = CellTotals::of(share.store) + share.old_periods.deferred_totals();
  check_cells(shop_.attempt, shop_.team, CellTotals::of_team(shop_.team, published), share.store);
  share.old_periods.end_deferral();
  if (shop_.team.is_root())
    spdlog::info("restored the old periods of the lost tiles in {:.1f} s", to_seconds(took));
}

}  // namespace tidecp::engine

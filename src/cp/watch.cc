#include "cp/watch.h"

namespace tidecp::cp {

const Accounts::Totals& checked_through(const Watch& watch) {
  return watch.probes ? watch.probes->through : watch.base.summary.accounts.now;
}

WatchFigures WatchFigures::of(const Watch& watch) {
  return {watch.base.summary.accounts.now,
          watch.probes,
          watch.rivals,
          watch.holes,
          watch.open,
          watch.swept,
          watch.pace};
}

Watch resume_watch(WatchFigures figures, const Model& model) {
  auto& [looked, probes, rivals, holes, open, swept, pace] = figures;
  if (probes) {
    probes->dropped_norm = probes->best_norm;
    std::ranges::copy(std::exchange(probes->holes, {}), std::back_inserter(holes));
  }
  Watch watch{.base = {model.summary, model.rows},
              .probes = probes,
              .rivals = rivals,
              .holes = holes,
              .open = open,
              .swept = swept,
              .pace = pace};
  watch.base.summary.accounts.now = looked;
  return watch;
}

}  // namespace tidecp::cp

#include "cp/watch.h"

#include <cmath>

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
    const std::vector<double>& energies = probes->suspects.energies;
    if (!energies.empty()) probes->dropped_norm = std::sqrt(energies[0]);
    probes->lost_lead += std::exchange(probes->unprobed_lead, 0);
    std::ranges::copy(std::exchange(probes->suspects.holes, {}), std::back_inserter(holes));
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

#include "cp/watch.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidecp::cp {

Watch resume_watch(WatchFigures figures, const Model& model) {
  if (std::optional<Probes>& probes = figures.probes) {
    const std::vector<double>& energies = probes->suspects.energies;
    if (!energies.empty()) probes->dropped_norm = std::sqrt(energies[0]);
    std::ranges::copy(std::exchange(probes->suspects.holes, {}), std::back_inserter(figures.holes));
  }
  return {.figures = std::move(figures), .base = {model.summary, model.rows}};
}

}  // namespace tidecp::cp

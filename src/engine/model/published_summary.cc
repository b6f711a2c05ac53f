#include "engine/model/published_summary.h"

#include <cmath>

namespace tidecp::engine {

cp::Summary published_summary(const ledger::Figures& figures, cp::Summary earlier) {
  const int modes = earlier.grams.size();
  const int rank = earlier.ids.size();
  cp::Summary summary = cp::empty_model({modes, rank}).summary;
  double model_energy = 0;
  for (const ledger::Column& column : figures.columns) {
    const double norm = std::pow(column.weight, 1.0 / modes);
    summary.ids.at(column.place) = column.id;
    for (int mode = 0; mode < modes; ++mode) {
      summary.grams[mode][column.place * rank + column.place] = norm * norm;
      summary.scales[mode][column.place] = norm * column.scales.at(mode);
    }
    model_energy += column.weight * column.weight;
  }
  summary.next_id = figures.next_component_id;
  summary.energy = figures.energy;
  summary.nonzeros = figures.nonzeros;
  // |X - M|^2 = |X|^2 - 2 <X, M> + |M|^2
  const double residual = std::pow(1 - figures.fit, 2) * figures.energy;
  summary.inner = (figures.energy + model_energy - residual) / 2;
  summary.accounts = earlier.accounts;
  summary.accounts.swept.changed = summary.accounts.now.changed;
  if (!cp::is_inherited(earlier)) summary.accounts.swept.doubts |= cp::Accounts::kSearchedSince050;
  return summary;
}

}  // namespace tidecp::engine

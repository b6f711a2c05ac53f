#include "cp/outsize.h"

#include "cp/algebra.h"

namespace tidecp::cp {
namespace {

// That leaves room for 1e15 entries of the largest count in one cell. A power of two rounds
// nothing.
constexpr double kScale = 0x1p40;

Model scaled(Model model, double factor) {
  Summary& summary = model.summary;
  const double square = factor * factor;
  as_vector(summary.scales.back()) *= factor;
  as_vector(summary.grams.back()) *= square;
  summary.usual_bin.clear();
  Accounts& accounts = summary.accounts;
  for (double* energy :
       {&summary.energy, &summary.inner, &accounts.sweep_after, &accounts.now.changed,
        &accounts.checked.changed, &accounts.swept.changed}) {
    *energy *= square;
  }
  return {std::move(summary), std::move(model.rows)};
}

}  // namespace

bool is_outsize(double energy) {
  return energy > 0.99 * tensor::kLargestValue * tensor::kLargestValue;
}

tensor::Cells shrunk(const tensor::Cells& cells) { return cells.scaled(1 / kScale); }
Model shrunk(Model model) { return scaled(std::move(model), 1 / kScale); }
Model magnified(Model model) { return scaled(std::move(model), kScale); }

bool is_magnified(const Summary& summary) { return summary.scales.back().front() == kScale; }

}  // namespace tidecp::cp

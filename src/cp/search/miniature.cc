#include "cp/search/miniature.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/parallel.h"
#include "cp/gate.h"
#include "cp/search/prune.h"
#include "cp/search/verify.h"
#include "cp/search_policy.h"
#include "cp/solve/row_ops.h"
#include "tensor/loops.h"

namespace tidecp::cp {
namespace {

// What the patterns that a miniature may miss could gain, as a share of the gate's allowance.
constexpr double kMostMissed = 0.5;
constexpr double kMostFineness = 64'000;  // That bounds the memory for a model of mere noise.

// The team's pieces from which the size of a miniature is foreseen, and the least on a member.
constexpr size_t kForeseenFrom = 1024;
constexpr size_t kLeastForeseenFrom = 32;

// Slices are weighed anew unless they account for the energy to within this share, which is far
// below that of a heavy one, and were weighed nearly as finely as is wanted now.
constexpr double kMostUnweighed = 1e-7;
constexpr double kMostFiner = 1.25;

// A source's row takes about as much of the work of scouting as this many cells.
constexpr double kCellsForARow = 16;

}  // namespace

double fineness_for(const PerMode& grams, double fit, double energy) {
  if (!(fit < kPromisedRatio && energy > 0)) return kUsualFineness;
  // Patterns of energy e gain e - loss for each component that is weaker.
  double bar = energy;
  double sum = kMostMissed * allowance(fit, energy);
  int weaker = 0;
  for (const double loss : losses(grams)) bar = std::min(bar, (sum += loss) / ++weaker);
  return bar > 0 ? std::clamp(energy / bar, kUsualFineness, kMostFineness) : kMostFineness;
}

double fineness_for(const Summary& summary) {
  return fineness_for(unflattened(summary.grams, summary.ids.size()), fit(summary), summary.energy);
}

std::optional<Miniature> Miniature::of(Context context, const tensor::Cells& given, uint64_t seed,
                                       Of what, double fineness, Weighing before) {
  Team& team = context.team;
  // A member with no cells may not know how many modes they have.
  const tensor::Cells none(context.settings.modes, given.values());
  tensor::Cells cells = given.empty() ? none : given;
  std::array totals{static_cast<double>(cells.pieces()), cells.energy(), before.rest.energy(),
                    before.slices ? 0.0 : 1.0};
  team.sum(totals);
  const auto [pieces, energy, of_rest, lacking] = totals;
  const Grain grain(pieces, energy, what, fineness, *context.settings.search);
  // Much of the energy of raw counts is in a few cells, so a sample of labels would misjudge it.
  if (!grain.pays || cells.values() == tensor::Values::kCount) return std::nullopt;

  if (lacking > 0 || !before.slices || fineness > kMostFiner * before.slices->fineness ||
      std::abs(before.slices->energy + of_rest - energy) > kMostUnweighed * energy) {
    before = {nullptr, cells};
  }
  const auto slices = std::make_shared<const SliceEnergies>(
      grain.weigh(context, before.rest, before.slices.get(), seed));
  const auto choice = std::make_shared<const LabelChoice>(team, *slices, grain, seed);
  const double kept =
      choice->foresee(cells, std::max(kForeseenFrom / team.size(), kLeastForeseenFrom));
  std::array work{kept, what == Of::kAllCells ? kCellsForARow * cells.labels(0).size() : 0};
  team.sum(work);
  const auto [in_cells, in_rows] = work;
  if (in_cells + in_rows / grain.one_in[0] >
      context.settings.search->most_kept * (pieces + in_rows))
    return std::nullopt;
  // Recent changes name few of their store's labels. Otherwise a kept label needs its row even if
  // none of its cells is kept, since the model is wrong wherever it expects one.
  if (what == Of::kRecentChanges && cells.label_count() > cells.pieces()) cells = cells.narrowed();
  const tensor::Cells small = choice->kept(cells);
  return Miniature(context, what == Of::kRecentChanges ? small.narrowed() : small.naming_all(),
                   choice, slices);
}

Miniature::Miniature(Context context, tensor::Cells kept, std::shared_ptr<const LabelChoice> choice,
                     std::shared_ptr<const SliceEnergies> slices)
    : layout_(context, std::move(kept)),
      weights_(layout_.modes()),
      choice_(std::move(choice)),
      slices_(std::move(slices)) {
  for (int mode = 0; mode < layout_.modes(); ++mode) {
    for (const Key key : layout_.keys(mode)) weights_[mode].push_back(choice_->weight(mode, key));
  }
}

Miniature Miniature::from(Context context, Key first) const {
  const int time = layout_.modes() - 1;
  const tensor::Labels& bins = layout_.cells().labels(time);
  Core chosen;
  chosen.set(time,
             tensor::LabelSet::where(bins.size(), [&](size_t i) { return bins[i] >= first; }));
  return {context, layout_.cells().among(chosen.subsets()).naming_all(), choice_};
}

}  // namespace tidecp::cp

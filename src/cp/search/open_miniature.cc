#include "cp/search/open_miniature.h"

#include <spdlog/spdlog.h>

#include "cp/search_policy.h"
#include "tensor/block_kernels.h"
#include "tensor/extent.h"
#include "tensor/loops.h"

namespace tidecp::cp {
namespace {

using tensor::Cells;
using tensor::LabelSet;

// The runs that have a cell in one of these bins. Most lie in one bin, whose column costs nothing.
tensor::Runs runs_in(const LabelSet& bins, const Cells& cells) {
  const int time = cells.modes() - 1;
  tensor::Runs runs = cells.unsealed_runs();
  tensor::parallel_if_large(cells.pieces() / tensor::kBlockCells, runs.size(), [&](size_t r, int) {
    tensor::Block block;
    for (size_t number = 0; number < runs[r]->blocks(); ++number) {
      block.size = runs[r]->block_size(number);
      runs[r]->decode(number, time, block.index[time]);
      if (!tensor::cells_in(block, time, bins.words.data()).empty()) return;
    }
    runs[r] = nullptr;
  });
  return runs;
}

}  // namespace

Cells changes_in(absl::FunctionRef<bool(Key bin)> wanted, const Cells& changes) {
  const int time = changes.modes() - 1;
  const tensor::Labels& keys = changes.labels(time);
  const LabelSet bins = LabelSet::where(keys.size(), [&](size_t i) { return wanted(keys[i]); });
  return Cells(changes.values(), changes.labels(), runs_in(bins, changes))
      .filter([&](const tensor::Block& block, size_t i) {
        return bins.contains(block.index[time][i]);
      });
}

bool OpenMiniature::open(Context context, Key first, const Cells& all, const Cells& recent,
                         uint64_t seed) {
  first_ = first;
  add(context, all, recent, seed);
  std::array<double, 2> pieces{static_cast<double>(cells_.pieces()),
                               static_cast<double>(whole_pieces_)};
  context.team.sum(pieces);
  return pieces[0] <= context.settings.search->audit.most_open * pieces[1];
}

void OpenMiniature::add(Context context, const Cells& all, const Cells& recent, uint64_t seed) {
  Team& team = context.team;
  const Grain grain = choice_->grain();
  later_slices_ = std::make_shared<const SliceEnergies>(
      grain.weigh(context, recent, later_slices_.get(), seed));
  const auto has_other_indexes = [&](const Cells& cells) {
    return !cells.empty() &&
           !std::ranges::equal(cells.labels(), seen_, &tensor::Labels::agrees_with);
  };
  // Cells stay where they were sifted when their tile moves, so all members start anew or none.
  double outdated = choice_->is_outdated_by(*later_slices_) || has_other_indexes(recent) ||
                            (seen_.empty() && !all.empty())
                        ? 1
                        : 0;
  team.sum({&outdated, 1});
  if (outdated > 0) {
    if (team.is_root()) spdlog::debug("a probe reads the open bins");
    choice_ = std::make_shared<const LabelChoice>(team, slices(), grain, choice_->seed());
    seen_.clear();
    chosen_.clear();
    cells_ = all.empty() ? all : sift(all).merged();
    older_runs_.reset();
    return;
  }
  if (!cells_.empty() && 2 * cells_.pieces() > 3 * cells_.runs()[0]->size())
    cells_ = cells_.merged();
  older_runs_ = cells_.runs().size();
  if (!recent.empty()) {
    const Cells added = sift(recent).merged();
    tensor::Runs runs = cells_.runs();
    std::ranges::copy(added.runs(), std::back_inserter(runs));
    cells_ = {added.values(), added.labels(), std::move(runs)};
  }
}

// A store only appends labels, so those that were kept before keep their numbers.
Cells OpenMiniature::sift(const Cells& cells) {
  const int time = cells.modes() - 1;
  seen_.resize(cells.modes());
  chosen_.resize(cells.modes());
  Core kept;
  for (int mode = 0; mode <= time; ++mode) {
    const tensor::Labels& keys = cells.labels(mode);
    if (const size_t judged = seen_[mode].size(); keys.size() > judged) {
      const LabelSet more = LabelSet::where(keys.size() - judged, [&](size_t i) {
        const Key key = keys[judged + i];
        return mode == time ? key >= first_ : choice_->weight(mode, key) > 0;
      });
      chosen_[mode].words.resize(tensor::divide_up(keys.size(), size_t{32}));
      for (const tensor::Index i : more.indexes()) chosen_[mode].insert(judged + i);
      seen_[mode] = keys;
    }
    kept.set(mode, chosen_[mode]);
  }
  tensor::Extents extents = cells.extents();
  std::erase_if(extents, [&](const auto& extent) { return extent->times().last < first_; });
  return Cells(cells.values(), seen_, runs_in(chosen_[time], cells), std::move(extents))
      .among(kept.subsets());
}

Miniature OpenMiniature::miniature(Context context, bool all_labels) const {
  constexpr size_t kPiecesForALabel = 8;  // It costs as much to narrow them as to scout its row.
  const bool narrows = !all_labels && cells_.pieces() < kPiecesForALabel * cells_.label_count();
  return {context, narrows ? cells_.narrowed() : cells_.naming_all(), choice_};
}

SliceEnergies OpenMiniature::slices() const {
  return later_slices_ ? choice_->grain().sum(*later_slices_, *earlier_slices_) : *earlier_slices_;
}

}  // namespace tidecp::cp

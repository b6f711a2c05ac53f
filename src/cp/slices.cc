#include "cp/slices.h"

#include <algorithm>
#include <cmath>

#include "base/parallel.h"
#include "tensor/cells/stretch.h"
#include "tensor/files/extent.h"
#include "tensor/labels/label_set.h"

namespace tidecp::cp {
namespace {

// The second mode's sums miss the cache, so they are fetched ahead and come last.
void add_block(const tensor::Block& block, std::span<tensor::Buffer<float>> by_mode) {
  for (size_t i = 0; i < block.size; ++i) __builtin_prefetch(&by_mode[1][block.index[1][i]]);
  for (size_t turn = 0; turn < by_mode.size(); ++turn) {
    const size_t mode = (turn + 2) % by_mode.size();
    float* sums = by_mode[mode].data();
    for (size_t i = 0; i < block.size; ++i) sums[block.index[mode][i]] += block.value[i];
  }
}

}  // namespace

tensor::LabelSet bins_from(Key first, const tensor::Cells& cells) {
  const tensor::Labels& bins = cells.labels().back();
  return tensor::LabelSet::where(bins.size(), [&](size_t i) { return bins[i] >= first; });
}

tensor::Cells parts_from(Key first, const tensor::Cells& cells) {
  if (first == Key()) return cells;
  tensor::Runs runs = cells.unsealed_runs();
  parallel_for(runs.size(), [&](size_t r, int /*slot*/) {
    const auto is_wanted = [&](const auto& bin) {
      return cells.labels().back()[bin.first] >= first;
    };
    if (std::ranges::none_of(runs[r]->nonzeros_by_time(), is_wanted)) runs[r] = nullptr;
  });
  tensor::Extents extents = cells.extents();
  std::erase_if(extents, [&](const auto& extent) { return extent->times().last < first; });
  return {cells.values(), cells.labels(), std::move(runs), std::move(extents)};
}

double nonzeros_from(Key first, const tensor::Cells& cells) {
  const tensor::Cells parts = parts_from(first, cells);
  double sum = parts.sealed().nonzeros();
  for (const tensor::RunPointer& run : parts.unsealed_runs()) {
    for (const auto& [bin, count] : run->nonzeros_by_time())
      sum += cells.labels().back()[bin] >= first ? count : 0;
  }
  return sum;
}

Slices::Slices(const tensor::Cells& cells, Key first_bin)
    : first_bin_(first_bin),
      unit_(cells.energy() > 0 ? cells.energy() / cells.pieces() : 1),
      sums_(cells.modes() - 1) {
  add(parts_from(first_bin, cells));
}

// A move of tiles shows in the number of cells, and a store that has shed labels in their lists.
Slices Slices::after(const tensor::Cells& changes, const tensor::Cells& cells) const {
  const auto has_these_indexes = [&](const tensor::Cells& some) {
    return some.empty() || std::ranges::equal(some.labels(), labels_, &tensor::Labels::agrees_with);
  };
  if (changes.label_count() > cells.label_count() || !has_these_indexes(changes) ||
      !has_these_indexes(cells) ||
      nonzeros_ + nonzeros_from(first_bin_, changes) != nonzeros_from(first_bin_, cells))
    return {cells, first_bin_};
  Slices next = *this;
  if (!changes.empty()) next.add(changes);
  return next;
}

// Each thread needs sums of its own, so there are few unless the pieces far outnumber the labels.
void Slices::add(const tensor::Cells& cells) {
  const int time = cells.modes() - 1;
  const tensor::LabelSet bins = bins_from(first_bin_, cells);
  const auto scale = static_cast<float>(1 / std::sqrt(unit_));
  const std::vector<tensor::Stretch> stretches = tensor::stretches_of(cells);
  std::vector<Sums> lanes(
      std::clamp<size_t>(cells.pieces() / (3 * cells.label_count() + 1), 1, thread_count()),
      Sums(time));
  lanes[0] = std::move(sums_);
  tensor::parallel_if_large(cells.pieces(), lanes.size(), [&](size_t lane, int /*slot*/) {
    for (int mode = 0; mode < time; ++mode)
      lanes[lane][mode].resize(std::max(lanes[lane][mode].size(), cells.labels(mode).size()), 0);
    tensor::Block block;
    for (size_t next = lane; next < stretches.size(); next += lanes.size()) {
      stretches[next].for_each_block([&](const tensor::Run& run, size_t number) {
        run.decode(number, block);
        for (size_t i = 0; i < block.size; ++i)
          block.value[i] = std::pow(scale * block.value[i], 2.0F);
        for (size_t i = 0; first_bin_ != Key() && i < block.size; ++i)
          block.value[i] *= bins.contains(block.index[time][i]) ? 1 : 0;
        add_block(block, lanes[lane]);
      });
    }
  });
  sums_ = std::move(lanes[0]);
  tensor::parallel_if_large(cells.pieces(), time, [&](size_t mode, int /*slot*/) {
    for (const Sums& more : std::span(lanes).subspan(1))
      std::ranges::transform(more[mode], sums_[mode], sums_[mode].begin(), std::plus());
  });
  labels_ = cells.labels();
  if (first_bin_ != Key()) nonzeros_ += nonzeros_from(first_bin_, cells);
}

}  // namespace tidecp::cp

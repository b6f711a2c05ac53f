#include "cp/slices.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/parallel.h"
#include "tensor/cells/reading.h"
#include "tensor/files/file_sieve.h"
#include "tensor/labels/label_set.h"

namespace tidecp::cp {
namespace {

using Sums = std::vector<tensor::Buffer<float>>;  // By mode.

// Adds each piece's square, times the weight of its time, to its label's sum in every other mode.
// Each thread needs sums of its own, so there are few unless the pieces far outnumber the labels.
void add_squares(std::span<const tensor::Stretch> stretches, tensor::BlockSource read,
                 std::span<const float> weights, Sums& sums) {
  const size_t time = sums.size();
  const size_t pieces = count_pieces(stretches);
  size_t labels = 0;
  for (const auto& of_mode : sums) labels += of_mode.size();
  std::vector<Sums> lanes(std::clamp<size_t>(pieces / (labels + 1), 1, threads_at_hand()) - 1);
  tensor::parallel_if_large(pieces, lanes.size() + 1, [&](size_t lane, int /*slot*/) {
    Sums& own = lane < lanes.size() ? lanes[lane] : sums;
    for (size_t mode = own.size(); mode < time; ++mode) own.emplace_back(sums[mode].size(), 0);
    const auto add = [&](tensor::Block& block) {
      // The second mode's sums miss the cache, so they are fetched ahead and come last.
      for (size_t i = 0; i < block.size; ++i) {
        __builtin_prefetch(&own[1][block.index[1][i]]);
        const float value = weights[block.index[time][i]] * block.value[i];
        own[0][block.index[0][i]] += block.value[i] = value * value;
      }
      for (size_t mode = time; mode-- > 1;) {
        float* const of_mode = own[mode].data();
        for (size_t i = 0; i < block.size; ++i) of_mode[block.index[mode][i]] += block.value[i];
      }
    };
    for (size_t next = lane; next < stretches.size(); next += lanes.size() + 1)
      read(stretches.subspan(next, 1), add);
  });
  tensor::parallel_if_large(pieces, time, [&](size_t mode, int /*slot*/) {
    for (const Sums& more : lanes)
      std::ranges::transform(more[mode], sums[mode], sums[mode].begin(), std::plus());
  });
}

// The upper half of a float, which is right to 0.4%.
uint16_t shortened(float sum) { return (std::bit_cast<uint32_t>(sum) + 0x8000) >> 16; }
float lengthened(uint16_t sum) { return std::bit_cast<float>(uint32_t{sum} << 16); }

// A file's own numbers put its common labels side by side, and spare a look-up for each cell. Its
// binding keeps their sums, so a file is read for them once, unless only some of its bins count.
void add_file(const tensor::FileSieve& file, const tensor::LabelSet& bins, double unit,
              Sums& sums) {
  const tensor::FileSieve::Rows labels = file.rows({});
  tensor::Totals held;
  for (const tensor::ExtentPointer& extent : file.extents()) held += extent->totals();
  const double own_unit = held.energy > 0 ? held.energy / held.nonzeros : 1;
  std::vector<float> weights;
  for (const tensor::Index bin : labels.back())
    weights.push_back(bins.contains(bin) ? static_cast<float>(1 / std::sqrt(own_unit)) : 0);
  const auto read = [&] {
    Sums exact;
    for (size_t mode = 0; mode < sums.size(); ++mode) exact.emplace_back(labels[mode].size(), 0);
    add_squares(file.stretches(), std::bind_front(&tensor::FileSieve::read, &file), weights, exact);
    tensor::Binding::Energies energies;
    for (const auto& of_mode : exact)
      std::ranges::transform(of_mode, energies.emplace_back(of_mode.size()).begin(), shortened);
    return energies;
  };
  const auto energies = std::ranges::count(weights, 0) == 0
                            ? file.extents()[0]->binding().energies_of(held, read)
                            : std::make_shared<const tensor::Binding::Energies>(read());
  const auto scale = static_cast<float>(own_unit / unit);
  parallel_for(sums.size(), [&](size_t mode, int /*slot*/) {
    for (size_t i = 0; i < labels[mode].size(); ++i)
      sums[mode][labels[mode][i]] += scale * lengthened((*energies)[mode][i]);
  });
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
  const auto is_within = [](const auto& sums, const tensor::Labels& labels) {
    return sums.size() <= labels.size();
  };
  if (!std::equal(sums_.begin(), sums_.end(), cells.labels().begin(), is_within) ||
      changes.label_count() > cells.label_count() || !has_these_indexes(changes) ||
      !has_these_indexes(cells) ||
      nonzeros_ + nonzeros_from(first_bin_, changes) != nonzeros_from(first_bin_, cells))
    return {cells, first_bin_};
  Slices next = *this;
  if (!changes.empty()) next.add(changes);
  return next;
}

void Slices::add(const tensor::Cells& cells) {
  const tensor::LabelSet bins = bins_from(first_bin_, cells);
  std::vector<float> weights(cells.labels().back().size());
  for (const tensor::Index bin : bins.indexes())
    weights[bin] = static_cast<float>(1 / std::sqrt(unit_));
  for (int mode = 0; mode < std::ssize(sums_); ++mode)
    sums_[mode].resize(std::max(sums_[mode].size(), cells.labels(mode).size()), 0);
  const auto all = [](const tensor::Run& run, size_t number) {
    return tensor::Marks::first(run.block_size(number));
  };
  const auto as_it_is = [](const tensor::Run&, size_t, tensor::Block&) {};
  add_squares(stretches_of(cells.unsealed_runs()), tensor::Reading{all, as_it_is}, weights, sums_);
  tensor::FileSieve::for_each(
      cells, {}, [&](const tensor::FileSieve& file) { add_file(file, bins, unit_, sums_); });
  labels_ = cells.labels();
  if (first_bin_ != Key()) nonzeros_ += nonzeros_from(first_bin_, cells);
}

}  // namespace tidecp::cp

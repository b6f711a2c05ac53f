// An MTTKRP scatters into rows that any cell may name. Threads share it without locks, and the
// order of every sum is fixed.
//
// Runs are sorted by mode 0, so there each thread takes a range of rows. In a file it takes pages
// that share no source with the rest. Other modes go by lanes.

#include "tensor/kernels/scatter.h"

#include "tensor/kernels/adder.h"
#include "tensor/kernels/lanes.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kLeastThreadPieces = 8192;
constexpr size_t kRangesPerThread = 8;

// The first index of each range of mode 0, and then the end. Empty if ranges would not pay: when
// one slice is too heavy, or runs are so short that many blocks would be read twice.
std::vector<Index> range_bounds(const Cells& cells, const Subset* subset, size_t threads) {
  constexpr size_t kSamplesPerRange = 16;
  const size_t labels = cells.labels(0).size();
  // A slab of the labels needs all of the samples for itself.
  const auto [first, end] = subset != nullptr ? subset->span() : std::pair(size_t{0}, labels);
  const size_t blocks =
      cells.pieces() / kBlockCells / std::max<size_t>(labels / (end - first + 1), 1);
  const size_t ranges = std::min(kRangesPerThread * threads, blocks / 4 / cells.runs().size());
  if (ranges < threads) return {};
  // The first source of a block is in its header.
  std::vector<Index> sample;
  const size_t step = std::max<size_t>(blocks / ranges / kSamplesPerRange, 1);
  for (size_t block = step / 2; const RunPointer& run : cells.runs()) {
    for (; block < run->blocks(); block += step) {
      if (const Index source = run->span_of(block).first; first <= source && source < end)
        sample.push_back(source);
    }
    block -= run->blocks();
  }
  std::ranges::sort(sample);
  std::vector<Index> bounds{0};
  for (size_t i = 0, held = 0; i < sample.size(); ++i) {
    if (i > 0 && held >= sample.size() / ranges && sample[i] != sample[i - 1]) {
      bounds.push_back(sample[i]);
      held = 0;
    }
    if (++held > sample.size() / ranges + sample.size() / threads) return {};
  }
  bounds.push_back(labels);
  return bounds;
}

void add_range(const Cells& cells, const Subset* subset, Index from, Index end, Reading reading,
               Adder& adder) {
  std::vector<Stretch> stretches;
  for (const RunPointer& run : cells.runs()) {
    if (run->overlaps({from}, {end}))
      stretches.push_back({run.get(), run->block_of({from}), run->block_of({end}) + 1});
  }
  if (subset != nullptr) std::tie(from, end) = std::pair(subset->before(from), subset->before(end));
  reading(stretches, [&](Block& block) {
    if (block.index[0][0] < from || block.index[0][block.size - 1] >= end)
      trim_block(block, cells.modes(), 0, from, end);
    adder.add(block);
  });
  adder.finish();
}

// The first stretch of each group that shares no source with another, and then the end.
std::vector<size_t> group_bounds(std::span<const Stretch> stretches, size_t threads) {
  const size_t least = stretches.size() / (kRangesPerThread * threads) + 1;
  const CellFile& file = *stretches[0].extent->file();
  std::vector<size_t> bounds{0};
  Position reached = 0;  // By the stretches before the one at hand.
  for (size_t i = 0; i < stretches.size(); ++i) {
    const Position slice = file.page_range(stretches[i].first).first & kSliceMask;
    if (i - bounds.back() >= least && reached < slice) bounds.push_back(i);
    reached = std::max(reached, file.page_range(stretches[i].last - 1).last);
  }
  bounds.push_back(stretches.size());
  return bounds;
}

size_t threads_for(size_t pieces) {
  return std::clamp<size_t>(pieces / kLeastThreadPieces, 1, threads_at_hand());
}

}  // namespace

void scatter(std::span<const Stretch> stretches, BlockSource read, const Operands& factors,
             int mode, Matrix& out) {
  const size_t threads = std::min(threads_for(count_pieces(stretches)), stretches.size());
  if (threads <= 1) return add_all(stretches, read, factors, mode, out);
  if (mode != 0) return add_in_lanes(stretches, read, threads, factors, mode, out);
  const std::vector<size_t> bounds = group_bounds(stretches, threads);
  parallel_for(bounds.size() - 1, [&](size_t i, int /*slot*/) {
    add_all(slice(stretches, bounds[i], bounds[i + 1] - bounds[i]), read, factors, mode, out);
  });
}

void scatter(const Cells& cells, Reading reading, const Operands& factors, int mode, Matrix& out) {
  const size_t threads = threads_for(cells.pieces());
  if (threads == 1) return add_all(stretches_of(cells.runs()), reading, factors, mode, out);
  const auto bounds =
      mode == 0 ? range_bounds(cells, factors.subsets[0], threads) : std::vector<Index>();
  if (bounds.empty())
    return add_in_lanes(stretches_of(cells.runs()), reading, threads, factors, mode, out);
  parallel_for(bounds.size() - 1, [&](size_t range, int /*slot*/) {
    Adder adder(factors, mode, out.data());
    add_range(cells, factors.subsets[0], bounds[range], bounds[range + 1], reading, adder);
  });
}

}  // namespace tidecp::tensor

// An MTTKRP scatters into rows that any cell may name. Threads share it without locks, and the
// order of every sum is fixed.
//
// Runs are sorted by mode 0, so there each thread takes a range of rows. In a file it takes pages
// that share no source with the rest. Other modes go by lanes.

#include "tensor/kernels/scatter.h"

#include "tensor/kernels/adder.h"
#include "tensor/kernels/lanes.h"
#include "tensor/runs/merge.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kLeastThreadPieces = 8192;
constexpr size_t kRangesPerThread = 8;

// The first index of each range of mode 0, and then the end. Empty if ranges would not pay: when
// one slice is too heavy, or runs are so short that many blocks would be read twice.
std::vector<Index> range_bounds(const Cells& cells, const Subset* subset, size_t threads) {
  constexpr size_t kSamplesPerRange = 16;
  const size_t ranges = kRangesPerThread * threads;
  const size_t labels = cells.labels(0).size();
  // A slab of the labels needs all of the samples for itself.
  const auto [first, end] = subset != nullptr ? subset->span() : std::pair(size_t{0}, labels);
  const size_t pieces = cells.pieces() / std::max<size_t>(labels / (end - first + 1), 1);
  if (cells.runs().size() * ranges * kBlockCells > pieces / 4) return {};
  std::vector<Piece> sample = sample_evenly(cells.runs(), pieces / ranges / kSamplesPerRange);
  std::erase_if(sample, [&](const Piece& p) { return p.cell[0] < first || p.cell[0] >= end; });
  std::ranges::sort(sample, precedes, &Piece::cell);
  std::vector<Index> bounds{0};
  for (size_t i = 0, held = 0; i < sample.size(); ++i) {
    if (held >= kSamplesPerRange && sample[i].cell[0] != sample[i - 1].cell[0]) {
      bounds.push_back(sample[i].cell[0]);
      held = 0;
    }
    if (++held > sample.size() / threads) return {};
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

void add_all(std::span<const Stretch> stretches, BlockSource read, const Operands& factors,
             int mode, Matrix& out) {
  Adder adder(factors, mode, out.data());
  read(stretches, [&](const Block& block) { adder.add(block); });
  adder.finish();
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

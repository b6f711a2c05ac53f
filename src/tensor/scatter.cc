// An MTTKRP scatters into rows that any cell may name. Threads share it without locks, and the
// order of every sum is fixed.
//
// Runs are sorted by mode 0, so there each thread takes a range of rows. In a file it takes pages
// that share no source with the rest. Other modes go by lanes.

#include "tensor/scatter.h"

#include "tensor/adder.h"
#include "tensor/lanes.h"
#include "tensor/merge.h"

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
  reading.read(stretches, [&](Block& block) {
    if (block.index[0][0] < from || block.index[0][block.size - 1] >= end)
      trim_block(block, cells.modes(), 0, from, end);
    adder.add(block);
  });
  adder.finish();
}

// Adds the terms of one file's stretches to the rows of mode 0.
void add_file(std::span<Stretch> stretches, Reading reading, const Operands& factors, Matrix& out) {
  std::ranges::stable_sort(stretches, {}, &Stretch::first);
  const size_t least = stretches.size() / (kRangesPerThread * thread_count()) + 1;
  std::vector<size_t> bounds{0};
  const CellFile& file = *stretches[0].extent->file();
  Position reached = 0;  // By the stretches before the one at hand.
  for (size_t i = 0; i < stretches.size(); ++i) {
    const Position slice = file.page_range(stretches[i].first).first & kSliceMask;
    if (i - bounds.back() >= least && reached < slice) bounds.push_back(i);
    reached = std::max(reached, file.page_range(stretches[i].last - 1).last);
  }
  bounds.push_back(stretches.size());
  parallel_for(bounds.size() - 1, [&](size_t i, int /*slot*/) {
    Adder adder(factors, 0, out.data());
    reading.read(slice(stretches, bounds[i], bounds[i + 1] - bounds[i]),
                 [&](const Block& block) { adder.add(block); });
    adder.finish();
  });
}

void add_files(const Cells& sealed, Reading reading, const Operands& factors, Matrix& out) {
  std::vector<Stretch> stretches = stretches_of(sealed, reading.sources);
  for (auto first = stretches.begin(), end = first; first != stretches.end(); first = end) {
    end = std::find_if(first, stretches.end(), [&](const Stretch& it) {
      return &it.extent->binding() != &first->extent->binding();
    });
    add_file({first, end}, reading, factors, out);
  }
}

}  // namespace

void scatter(const Cells& cells, Reading reading, const Operands& factors, int mode, Matrix& out) {
  const size_t threads = std::clamp<size_t>(cells.pieces() / kLeastThreadPieces, 1, thread_count());
  if (threads == 1) {
    Adder adder(factors, mode, out.data());
    reading.read(stretches_of(cells, reading.sources),
                 [&](const Block& block) { adder.add(block); });
    return adder.finish();
  }
  if (mode == 0 && !cells.extents().empty()) {
    add_files(cells.sealed(), reading, factors, out);
    return scatter(cells.unsealed(), reading, factors, mode, out);
  }
  const auto bounds =
      mode == 0 ? range_bounds(cells, factors.subsets[0], threads) : std::vector<Index>();
  if (bounds.empty()) return add_in_lanes(cells, reading, threads, factors, mode, out);
  parallel_for(bounds.size() - 1, [&](size_t range, int /*slot*/) {
    Adder adder(factors, mode, out.data());
    add_range(cells, factors.subsets[0], bounds[range], bounds[range + 1], reading, adder);
  });
}

}  // namespace tidecp::tensor

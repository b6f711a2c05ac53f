// Which labels are worth a row in an MTTKRP. Each has a score of one byte on each thread, which
// stops at the bar. Adding whole numbers gives the same scores in any order.

#include "tensor/cells/reading.h"
#include "tensor/files/file_sieve.h"
#include "tensor/kernels/kernels.h"
#include "tensor/kernels/sieve.h"

namespace tidecp::tensor {
namespace {

constexpr int kBar = 255;
constexpr size_t kStretchesPerItem = 8;

void add_scores(const Block& block, int modes, int mode, const Sizes& sizes, float scale,
                uint8_t* scores) {
  std::array<float, kBlockCells> terms;
  for (size_t i = 0; i < block.size; ++i) terms[i] = std::abs(block.value[i]);
  for (int other = 0; other < modes; ++other) {
    if (other == mode) continue;
    const float* size = sizes[other].data();
    for (size_t i = 0; i < block.size; ++i) terms[i] *= size[block.index[other][i]];
  }
  for (size_t i = 0; i < block.size; ++i) {
    const int added = static_cast<int>(std::min<float>(kBar, terms[i] * scale)) + 1;
    uint8_t& score = scores[block.index[mode][i]];
    score = std::min(score + added * (terms[i] != 0), kBar);
  }
}

using Scores = std::vector<uint8_t>;

Scores score(std::span<const Stretch> stretches, BlockSource read, int modes, int mode,
             const Sizes& sizes, float scale, size_t labels) {
  std::vector<Scores> by_slot(thread_count());
  const auto add = [&](size_t item, int slot) {
    by_slot[slot].resize(labels);
    read(slice(stretches, item * kStretchesPerItem, kStretchesPerItem), [&](const Block& block) {
      add_scores(block, modes, mode, sizes, scale, by_slot[slot].data());
    });
  };
  parallel_if_large(count_pieces(stretches), divide_up(stretches.size(), kStretchesPerItem), add);
  Scores sums(labels);
  for (const Scores& some : by_slot) {
    std::ranges::transform(some, sums, sums.begin(),
                           [](int a, int b) { return std::min(a + b, kBar); });
  }
  return sums;
}

}  // namespace

LabelSet reached(const Cells& cells, Factors factors, int mode, const Sizes& sizes, double least) {
  factors.subsets[mode] = nullptr;
  const int modes = cells.modes();
  const Operands operands = operands_of(cells, factors, mode);
  const Sieve sieve(cells.unsealed(), operands, modes, mode);
  const auto choose = [&](const Run& run, size_t number) { return sieve.choose(run, number); };
  const auto edit = [&](const Run& /*run*/, size_t /*number*/, Block& block) {
    keep_cells(sieve.sift(block), operands, block);
  };
  const float scale = least > 0 ? kBar / least : std::numeric_limits<float>::infinity();
  Scores scores = score(stretches_of(cells.unsealed_runs()), Reading{choose, edit}, modes, mode,
                        sizes, scale, cells.labels(mode).size());

  const auto add_file = [&](const FileSieve& file) {
    Sizes by_place;
    for (int other = 0; other < modes; ++other) {
      if (other == mode) continue;
      const Buffer<Index> rows = file.rows(other, factors.subsets[other]);
      by_place[other].resize(rows.size());
      gather(sizes[other].data(), rows, by_place[other].data());
    }
    const Buffer<Index> labels = file.rows(mode, nullptr);
    const Scores more = score(file.stretches(), std::bind_front(&FileSieve::read, &file), modes,
                              mode, by_place, scale, labels.size());
    for (size_t i = 0; i < labels.size(); ++i)
      scores[labels[i]] = std::min(scores[labels[i]] + more[i], kBar);
  };
  if (!cells.extents().empty())
    FileSieve::for_each(cells, labels_with_rows(operands, modes - 2, mode), add_file);
  return LabelSet::where(scores.size(), [&](size_t i) { return scores[i] == kBar; });
}

}  // namespace tidecp::tensor

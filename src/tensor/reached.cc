// Which labels are worth a row in an MTTKRP. Each has a score of one byte on each thread, which
// stops at the bar. Adding whole numbers gives the same scores in any order.

#include "tensor/kernels.h"
#include "tensor/reading.h"
#include "tensor/sieve.h"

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

}  // namespace

LabelSet reached(const Cells& cells, Factors factors, int mode, const Sizes& sizes, double least) {
  factors.subsets[mode] = nullptr;
  const Operands operands = operands_of(cells, factors, mode);
  const Sieve sieve(cells, operands, cells.modes(), mode);
  const auto choose = [&](const Run& run, size_t number) { return sieve.choose(run, number); };
  const auto edit = [&](const Run& /*run*/, size_t /*number*/, Block& block) {
    keep_cells(sieve.sift(block), operands, block);
  };
  const float scale = least > 0 ? kBar / least : std::numeric_limits<float>::infinity();
  const size_t labels = cells.labels(mode).size();
  std::vector<std::vector<uint8_t>> scores(thread_count());
  const std::vector<Stretch> stretches = stretches_of(cells, sieve.sources());
  const auto score = [&](size_t item, int slot) {
    scores[slot].resize(labels);
    Reading{choose, edit}.read(
        slice(stretches, item * kStretchesPerItem, kStretchesPerItem), [&](const Block& block) {
          add_scores(block, cells.modes(), mode, sizes, scale, scores[slot].data());
        });
  };
  parallel_if_large(cells.pieces(), divide_up(stretches.size(), kStretchesPerItem), score);
  std::erase_if(scores, [](const auto& some) { return some.empty(); });
  return LabelSet::where(labels, [&](size_t i) {
    int sum = 0;
    for (const std::vector<uint8_t>& some : scores) sum += some[i];
    return sum >= kBar;
  });
}

}  // namespace tidecp::tensor

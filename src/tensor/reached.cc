// Which labels are worth a row in an MTTKRP. Each has a score of one byte, which stops at the bar.
// Adding whole numbers gives the same scores in any order, and a popular label is soon only read.

#include <atomic>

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
  for (size_t i = 0; i < block.size; ++i) {
    __builtin_prefetch(scores + block.index[mode][i]);
    terms[i] = std::abs(block.value[i]);
  }
  for (int other = 0; other < modes; ++other) {
    if (other == mode) continue;
    const float* size = sizes[other].data();
    for (size_t i = 0; i < block.size; ++i) terms[i] *= size[block.index[other][i]];
  }
  for (size_t i = 0; i < block.size; ++i) {
    const std::atomic_ref score(scores[block.index[mode][i]]);
    uint8_t seen = score.load(std::memory_order_relaxed);
    if (seen == kBar || terms[i] == 0) continue;
    const int added = static_cast<int>(std::min<float>(kBar, terms[i] * scale)) + 1;
    while (!score.compare_exchange_weak(seen, std::min(seen + added, kBar),
                                        std::memory_order_relaxed)) {
    }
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
  std::vector<uint8_t> scores(cells.labels(mode).size());
  const std::vector<Stretch> stretches = stretches_of(cells.runs());
  parallel_if_large(cells.pieces(), divide_up(stretches.size(), kStretchesPerItem),
                    [&](size_t item, int /*slot*/) {
                      Reading{choose, edit}.read(
                          slice(stretches, item * kStretchesPerItem, kStretchesPerItem),
                          [&](const Block& block) {
                            add_scores(block, cells.modes(), mode, sizes, scale, scores.data());
                          });
                    });
  return LabelSet::where(scores.size(), [&](size_t i) { return scores[i] == kBar; });
}

}  // namespace tidecp::tensor

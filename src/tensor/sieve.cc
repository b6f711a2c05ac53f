#include "tensor/sieve.h"

#include "tensor/loops.h"
#include "tensor/merge.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kLeastPieces = 100'000;
constexpr size_t kSampledCells = 512;
constexpr size_t kChunkWords = 256;

// Sifting costs what this share of the cells would, and marking a row about what one cell does.
constexpr double kSiftingShare = 0.15;

}  // namespace

Sieve::Sieve(const Cells& cells, const Operands& factors, int end_mode, int unread)
    : modes_(factors.modes) {
  const size_t pieces = cells.pieces();
  if (pieces < kLeastPieces) return;
  const auto bits_from = [&](int mode, size_t first, size_t rows) {
    return nonzero_rows(factors.rows[mode] + first * factors.stride, factors.stride, rows);
  };
  const std::vector<Piece> sample = sample_evenly(cells.runs(), pieces / kSampledCells);
  double best = kSiftingShare;
  for (int mode = 0; mode < end_mode; ++mode) {
    if (mode == unread) continue;
    double zeros = 0;
    for (const Piece& piece : sample) zeros += bits_from(mode, piece.cell[mode], 1) == 0;
    const double saved = zeros / sample.size() - static_cast<double>(factors.sizes[mode]) / pieces;
    if (saved > best) std::tie(best, mode_) = std::pair(saved, mode);
  }
  if (best == kSiftingShare) return;

  const size_t rows = factors.sizes[mode_];
  nonzero_.resize(divide_up(rows, 32));
  parallel_for(divide_up(nonzero_.size(), kChunkWords), [&](size_t chunk, int /*slot*/) {
    size_t first = chunk * kChunkWords * 32;
    for (uint32_t& word : slice(nonzero_, chunk * kChunkWords, kChunkWords)) {
      word = bits_from(mode_, first, std::min<size_t>(32, rows - first));
      first += 32;
    }
  });
}

}  // namespace tidecp::tensor

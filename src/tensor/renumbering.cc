#include "tensor/renumbering.h"

#include <atomic>

#include "tensor/merge.h"
#include "tensor/run_builder.h"
#include "tensor/stretch.h"

namespace tidecp::tensor {

// A word of marks costs about a quarter of what it costs to sort and search for one piece.
constexpr size_t kMostWordsPerPiece = 4;

Renumbering::Renumbering(std::span<const RunPointer> runs, int mode, size_t labels) {
  const size_t words = divide_up(labels, 64);
  if (words > kMostWordsPerPiece * count_pieces(runs)) {
    list(runs, mode);
  } else {
    marks_.resize(words);
    mark(runs, mode);
  }
}

void Renumbering::list(std::span<const RunPointer> runs, int mode) {
  std::array<Index, kBlockCells> column;
  for (const RunPointer& run : runs) {
    for (size_t block = 0; block < run->blocks(); ++block) {
      run->decode(block, mode, column);
      named_.insert(named_.end(), column.begin(), column.begin() + run->block_size(block));
    }
  }
  std::ranges::sort(named_);
  named_.erase(std::unique(named_.begin(), named_.end()), named_.end());
}

void Renumbering::mark(std::span<const RunPointer> runs, int mode) {
  const std::vector<Stretch> stretches = stretches_of(runs);
  parallel_if_large(count_pieces(runs) / 16, stretches.size(), [&](size_t item, int /*slot*/) {
    const auto [run, first, last] = stretches[item];
    std::array<Index, kBlockCells> column;
    for (size_t block = first; block < last; ++block) {
      run->decode(block, mode, column);
      for (const Index index : slice(column, 0, run->block_size(block))) {
        const std::atomic_ref word(marks_[index / 64]);
        const uint64_t bit = uint64_t{1} << index % 64;
        if ((word.load(std::memory_order_relaxed) & bit) == 0) word.fetch_or(bit);
      }
    }
  });
  earlier_.reserve(marks_.size());
  for (size_t word = 0; word < marks_.size(); ++word) {
    earlier_.push_back(named_.size());
    for (uint64_t bits = marks_[word]; bits != 0; bits &= bits - 1) {
      named_.push_back(word * 64 + std::countr_zero(bits));
    }
  }
}

std::vector<Key> Renumbering::keys(std::span<const Key> old_keys) const {
  std::vector<Key> kept(named_.size());
  for (size_t i = 0; i < kept.size(); ++i) kept[i] = old_keys[named_[i]];
  return kept;
}

RunPointer renumber(const Run& run, Run::Kind kind, std::span<const Renumbering> modes) {
  return rewrite(run, kind, [&](Piece& piece) {
    for (size_t mode = 0; mode < modes.size(); ++mode)
      piece.cell[mode] = modes[mode](piece.cell[mode]);
    return true;
  });
}

std::vector<Piece> translate(const Run& run, std::span<const std::vector<Index>> indexes) {
  std::vector<Piece> pieces;
  pieces.reserve(run.size());
  run.for_each([&](Piece& piece) {
    for (size_t mode = 0; mode < indexes.size(); ++mode) {
      piece.cell[mode] = indexes[mode][piece.cell[mode]];
    }
    pieces.push_back(piece);
  });
  return pieces;
}

}  // namespace tidecp::tensor

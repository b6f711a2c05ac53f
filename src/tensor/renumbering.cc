#include "tensor/renumbering.h"

#include "tensor/merge.h"
#include "tensor/run_builder.h"
#include "tensor/stretch.h"

namespace tidecp::tensor {

// A word of marks costs about half of what it costs to sort and search for one piece.
constexpr size_t kMostWordsPerPiece = 2;

constexpr size_t kLeastPartPieces = 32768;

// Multiplying by this puts the low bit of each of eight bytes in the top byte.
constexpr uint64_t kGatherLowBits = 0x0102040810204080;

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
  // Each part marks bytes of its own, which takes no branch and no lock.
  const std::vector<Stretch> stretches = stretches_of(runs);
  const size_t labels = 64 * marks_.size();
  const size_t parts =
      std::clamp<size_t>(count_pieces(runs) / (labels + kLeastPartPieces), 1, thread_count());
  std::vector<std::vector<uint8_t>> seen(parts);
  parallel_for(parts, [&](size_t part, int /*slot*/) {
    seen[part].resize(labels);
    uint8_t* const bytes = seen[part].data();
    std::array<Index, kBlockCells> column;
    for (size_t i = part; i < stretches.size(); i += parts) {
      const auto [run, first, last] = stretches[i];
      for (size_t block = first; block < last; ++block) {
        run->read_ahead(block);
        run->decode(block, mode, column);
        for (const Index index : slice(column, 0, run->block_size(block))) bytes[index] = 1;
      }
    }
  });
  for (const std::vector<uint8_t>& bytes : seen) {
    for (size_t i = 0; i < labels; i += 8) {
      uint64_t eight = 0;
      std::memcpy(&eight, &bytes[i], sizeof eight);
      marks_[i / 64] |= (eight * kGatherLowBits >> 56) << i % 64;
    }
  }
  earlier_.reserve(marks_.size());
  for (size_t word = 0; word < marks_.size(); ++word) {
    earlier_.push_back(named_.size());
    for (uint64_t bits = marks_[word]; bits != 0; bits &= bits - 1) {
      named_.push_back(word * 64 + std::countr_zero(bits));
    }
  }
}

std::vector<Key> Renumbering::keys(const Labels& old_keys) const {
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

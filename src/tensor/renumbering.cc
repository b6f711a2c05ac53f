#include "tensor/renumbering.h"

#include <hwy/contrib/sort/vqsort.h>

#include "tensor/block_kernels.h"
#include "tensor/merge.h"
#include "tensor/run_builder.h"
#include "tensor/stretch.h"

namespace tidecp::tensor {
namespace {

// A word of marks costs about half of what it costs to sort and search for one piece.
constexpr size_t kMostWordsPerPiece = 2;

constexpr size_t kLeastPartPieces = 32768;

// By mode, a bit for each label. Some modes have none.
using Seen = std::array<std::vector<uint64_t>, kMaxModes>;

void see(Stretch stretch, Seen& seen) {
  const auto [run, first, last] = stretch;
  std::array<Index, kBlockCells> column;
  for (size_t block = first; block < last; ++block) {
    run->read_ahead(block);
    for (int mode = 0; mode < kMaxModes; ++mode) {
      if (seen[mode].empty()) continue;
      uint64_t* const words = seen[mode].data();
      run->decode(block, mode, column);
      const std::span indexes = slice(column, 0, run->block_size(block));
      Index differing = 0;
      for (const Index index : indexes) differing |= index ^ indexes[0];
      for (const Index index : indexes.first(differing == 0 ? 1 : indexes.size())) {
        words[index / 64] |= uint64_t{1} << index % 64;
      }
    }
  }
}

}  // namespace

std::vector<Renumbering> Renumbering::of(std::span<const RunPointer> runs,
                                         std::span<const Labels> labels) {
  const size_t pieces = count_pieces(runs);
  std::vector<Renumbering> all(labels.size());
  size_t marked = 0;
  for (size_t mode = 0; mode < all.size(); ++mode) {
    const size_t words = divide_up(labels[mode].size(), 64);
    if (words > kMostWordsPerPiece * pieces) {
      all[mode].list(runs, static_cast<int>(mode));
    } else {
      all[mode].marks_.resize(words);
      marked += 8 * words;
    }
  }
  const std::vector<Stretch> stretches = stretches_of(runs);
  std::vector<Seen> parts(
      std::clamp<size_t>(all.size() * pieces / (marked + kLeastPartPieces), 1, thread_count()));
  parallel_for(parts.size(), [&](size_t part, int /*slot*/) {
    for (size_t mode = 0; mode < all.size(); ++mode)
      parts[part][mode].resize(all[mode].marks_.size());
    for (size_t i = part; i < stretches.size(); i += parts.size()) see(stretches[i], parts[part]);
  });
  parallel_if_large(pieces, all.size(), [&](size_t mode, int /*slot*/) {
    for (const Seen& seen : parts) all[mode].mark(seen[mode]);
    all[mode].list_marks();
  });
  return all;
}

void Renumbering::list(std::span<const RunPointer> runs, int mode) {
  std::array<Index, kBlockCells> column;
  for (const RunPointer& run : runs) {
    for (size_t block = 0; block < run->blocks(); ++block) {
      run->decode(block, mode, column);
      named_.insert(named_.end(), column.begin(), column.begin() + run->block_size(block));
    }
  }
  thread_local const hwy::Sorter sorter;
  sorter(named_.data(), named_.size(), hwy::SortAscending());
  named_.erase(std::unique(named_.begin(), named_.end()), named_.end());
}

void Renumbering::mark(std::span<const uint64_t> seen) {
  for (size_t i = 0; i < seen.size(); ++i) marks_[i] |= seen[i];
}

void Renumbering::list_marks() {
  earlier_.resize(marks_.size());
  size_t count = 0;
  for (size_t word = 0; word < marks_.size(); ++word) {
    earlier_[word] = count;
    count += std::popcount(marks_[word]);
  }
  if (count == 0) return;
  // A word's first few are written whether it has them or not, which saves mispredicted branches.
  constexpr size_t kAlways = 4;
  named_.resize(count + kAlways);
  for (size_t word = 0; word < marks_.size(); ++word) {
    Index* next = &named_[earlier_[word]];
    uint64_t bits = marks_[word];
    const auto take = [&] {
      *next++ = word * 64 + std::countr_zero(bits);
      bits &= bits - 1;
    };
    for (size_t i = 0; i < kAlways; ++i) take();
    while (bits != 0) take();
  }
  named_.resize(count);
}

void Renumbering::apply(std::span<Index> indexes) const {
  if (named_.empty() || named_.back() + 1 == named_.size()) return;
  if (!marks_.empty()) return rank_among_marks(marks_.data(), earlier_.data(), indexes);
  for (Index& index : indexes) index = (*this)(index);
}

std::vector<Key> Renumbering::keys(const Labels& old_keys) const {
  std::vector<Key> kept(named_.size());
  for (size_t i = 0; i < kept.size(); ++i) {
    old_keys.prefetch(named_[std::min(i + 32, kept.size() - 1)]);
    old_keys.prefetch_rest(named_[std::min(i + 16, kept.size() - 1)]);
    kept[i] = old_keys[named_[i]];
  }
  return kept;
}

RunPointer renumber(const Run& run, Run::Kind kind, std::span<const Renumbering> modes) {
  RunBuilder builder(kind, run.size());
  run.for_each_table([&](Table& table) {
    for (size_t mode = 0; mode < modes.size(); ++mode) modes[mode].apply(table.index[mode]);
    builder.add(table);
  });
  return builder.finish();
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

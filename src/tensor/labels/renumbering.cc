#include "tensor/labels/renumbering.h"

#include <hwy/contrib/sort/vqsort.h>

#include <atomic>

#include "tensor/cells/stretch.h"
#include "tensor/kernels/block_kernels.h"
#include "tensor/runs/merge.h"
#include "tensor/runs/run_builder.h"

namespace tidecp::tensor {
namespace {

// A word of marks costs about a quarter of what it costs to sort and search for one piece.
constexpr size_t kMostWordsPerPiece = 4;

constexpr size_t kLeastPartPieces = 32768;

// By mode, a bit for each label. Some modes have none.
using Seen = std::array<std::vector<uint64_t>, kMaxModes>;

void see(Stretch stretch, Seen& seen) {
  std::array<Index, kBlockCells> column;
  stretch.for_each_block([&](const Run& run, size_t block) {
    run.read_ahead(block);
    for (int mode = 0; mode < kMaxModes; ++mode) {
      if (seen[mode].empty()) continue;
      run.decode(block, mode, column);
      const std::span indexes = slice(column, 0, run.block_size(block));
      uint64_t* const words = seen[mode].data();
      for (const Index index : frame_of(indexes).width == 0 ? indexes.first(1) : indexes)
        words[index / 64] |= uint64_t{1} << index % 64;
    }
  });
}

// Reads extents that have one binding.
Binding::Named named_by(const Extents& extents) {
  const Cells cells(extents[0]->kind().values, extents[0]->binding().labels(), {}, extents);
  Binding::Named named;
  for (const Labels& labels : cells.labels()) named.emplace_back(divide_up(labels.size(), 64));
  cells.visit([&](const Block& block, int /*slot*/) {
    for (int mode = 0; mode < cells.modes(); ++mode) {
      for (const Index index : slice(block.index[mode], 0, block.size)) {
        const std::atomic_ref word(named[mode][index / 64]);
        const uint64_t bit = uint64_t{1} << index % 64;
        if ((word.load(std::memory_order_relaxed) & bit) == 0) word |= bit;
      }
    }
  });
  return named;
}

}  // namespace

std::vector<Renumbering> Renumbering::of(std::span<const RunPointer> runs,
                                         std::span<const Labels> labels,
                                         std::span<const ExtentPointer> extents, Files files) {
  const size_t pieces = count_pieces(runs);
  std::vector<Renumbering> all(labels.size());
  size_t marked = 0;
  for (size_t mode = 0; mode < all.size(); ++mode) {
    const size_t words = divide_up(labels[mode].size(), 64);
    if (extents.empty() && words > kMostWordsPerPiece * pieces) {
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
  for (const Extents& of_file : by_binding(extents)) mark_file(of_file, files, all);
  parallel_if_large(pieces, all.size(), [&](size_t mode, int /*slot*/) {
    std::vector<uint64_t>& marks = all[mode].marks_;
    for (const Seen& seen : parts)
      std::ranges::transform(seen[mode], marks, marks.begin(), std::bit_or());
    all[mode].list_marks();
  });
  return all;
}

void Renumbering::mark_file(const Extents& extents, Files files, std::span<Renumbering> modes) {
  const Binding& binding = extents[0]->binding();
  Totals held;
  for (const ExtentPointer& extent : extents) held += extent->totals();
  const auto some = files == Files::kUnread || held.nonzeros == binding.nonzeros()
                        ? nullptr
                        : binding.named_by(held, [&] { return named_by(extents); });
  parallel_if_large(held.nonzeros / 64, modes.size(), [&](size_t mode, int /*slot*/) {
    std::vector<uint64_t>& marks = modes[mode].marks_;
    if (marks.empty()) return;
    if (some)
      return void(std::ranges::transform((*some)[mode], marks, marks.begin(), std::bit_or()));
    for (const Index index : binding.indexes(static_cast<int>(mode))) {
      if (index != Dictionary::kAbsent) marks[index / 64] |= uint64_t{1} << index % 64;
    }
  });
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

void Renumbering::list_marks() {
  earlier_.resize(marks_.size());
  if (!marks_.empty()) tensor::list_marks(marks_, earlier_.data(), named_);
}

void Renumbering::apply(std::span<Index> indexes) const {
  if (named_.empty() || named_.back() + 1 == named_.size()) return;
  if (!marks_.empty()) return rank_among_marks(marks_.data(), earlier_.data(), indexes);
  for (Index& index : indexes) index = (*this)(index);
}

void Renumbering::apply_if_named(std::span<Index> indexes) const {
  for (Index& index : indexes) {
    const bool is_named =
        marks_.empty() ? std::ranges::binary_search(named_, index)
                       : index / 64 < marks_.size() && (marks_[index / 64] >> index % 64 & 1) != 0;
    index = is_named ? (*this)(index) : Dictionary::kAbsent;
  }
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

Extents renumber(std::span<const ExtentPointer> extents, const std::vector<Labels>& labels,
                 std::span<const Renumbering> modes) {
  return rebind(extents, labels,
                [&](int mode, std::span<Index> indexes) { modes[mode].apply_if_named(indexes); });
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

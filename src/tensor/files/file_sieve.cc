#include "tensor/files/file_sieve.h"

namespace tidecp::tensor {
namespace {

// Threads take this many labels at a time, which is a whole number of a set's words.
constexpr size_t kChunkLabels = size_t{1} << 16;

// The numbers whose indexes are wanted.
LabelSet numbers_of(std::span<const Index> indexes, const LabelSet& wanted) {
  LabelSet numbers(indexes.size());
  const std::span<const uint32_t> words = wanted.words;
  parallel_for(divide_up(indexes.size(), kChunkLabels), [&](size_t chunk, int /*slot*/) {
    const size_t end = std::min((chunk + 1) * kChunkLabels, indexes.size());
    for (size_t first = chunk * kChunkLabels; first < end; first += 32) {
      uint32_t word = 0;
      for (int bit = 0; const Index index : slice(indexes, first, 32)) {
        word |= (index / 32 < words.size() ? words[index / 32] >> index % 32 & 1 : 0) << bit++;
      }
      numbers.words[first / 32] = word;
    }
  });
  return numbers;
}

}  // namespace

Wanted labels_with_rows(const Operands& factors, int end_mode, int unread) {
  Wanted wanted;
  for (int mode = 0; mode < end_mode; ++mode) {
    if (factors.subsets[mode] != nullptr) {
      wanted[mode] = factors.subsets[mode]->labels();
    } else if (mode != unread) {
      wanted[mode] = LabelSet::nonzero(factors.rows[mode], factors.stride, factors.sizes[mode]);
    }
  }
  return wanted;
}

void FileSieve::for_each(const Cells& cells, const Wanted& wanted,
                         absl::FunctionRef<void(const FileSieve&)> visitor) {
  const PageFinder finder(cells.extents(), cells.labels(0), wanted[0] ? &*wanted[0] : nullptr);
  for (const Extents& of_file : by_binding(cells.extents())) {
    const FileSieve sieve(of_file, finder, wanted);
    if (!sieve.stretches_.empty()) visitor(sieve);
  }
}

FileSieve::FileSieve(const Extents& extents, const PageFinder& finder, const Wanted& wanted)
    : extents_(extents), stretches_(stretches_of(extents, finder)) {
  std::ranges::stable_sort(stretches_, {}, &Stretch::first);
  for (Stretch& stretch : stretches_) stretch.is_numbered = true;
  for (int mode = 0; mode < kMaxModes && !stretches_.empty(); ++mode) {
    const Binding& binding = extents[0]->binding();
    if (!wanted[mode] && !binding.has_absent(mode)) continue;
    const std::span<const Index> indexes = binding.indexes(mode);
    Subset kept(wanted[mode] ? numbers_of(indexes, *wanted[mode])
                             : numbers_of(indexes, LabelSet::all(binding.labels()[mode].size())));
    if (kept.size() == 0) stretches_.clear();
    if (kept.size() == indexes.size()) continue;
    kept_[mode] = std::move(kept);
    sifted_modes_ = mode + 1;
  }
}

Buffer<Index> FileSieve::rows(int mode, const Subset* subset) const {
  const std::span<const Index> indexes = extents_[0]->binding().indexes(mode);
  const std::optional<Subset>& kept = kept_[mode];
  Buffer<Index> rows(kept ? kept->size() : indexes.size());
  parallel_for(divide_up(indexes.size(), kChunkLabels), [&](size_t chunk, int /*slot*/) {
    const size_t end = std::min((chunk + 1) * kChunkLabels, indexes.size());
    size_t place = kept ? kept->before(chunk * kChunkLabels) : chunk * kChunkLabels;
    for (size_t first = chunk * kChunkLabels; first < end; first += 32) {
      uint32_t bits =
          kept ? kept->labels().words[first / 32] : ~0U >> (32 - std::min<size_t>(end - first, 32));
      for (; bits != 0; bits &= bits - 1) {
        const Index index = indexes[first + std::countr_zero(bits)];
        rows[place++] = subset != nullptr ? (*subset)[index] : index;
      }
    }
  });
  return rows;
}

Marks FileSieve::sift(const Run& run, size_t number, Block& block) const {
  if (kept_[0] && !kept_[0]->may_meet(run, number)) return {};
  Marks cells = Marks::first(run.block_size(number));
  if (sifted_modes_ > 0) run.decode_modes(number, 0, sifted_modes_, block);
  for (int mode = 0; mode < sifted_modes_; ++mode) {
    if (kept_[mode]) cells &= renumber_column(block, mode, *kept_[mode]);
    if (cells.empty()) return cells;
  }
  if (sifted_modes_ < run.kind().modes)
    run.decode_modes(number, sifted_modes_, run.kind().modes, block);
  return cells;
}

FileSieve::Rows FileSieve::rows(const Subsets& subsets) const {
  Rows all(extents_[0]->kind().modes);
  for (int mode = 0; mode < std::ssize(all); ++mode) all[mode] = rows(mode, subsets[mode]);
  return all;
}

Marks FileSieve::sift(const Run& run, size_t number, const Rows& rows, Block& block) const {
  const Marks cells = sift(run, number, block);
  for (size_t mode = 0; mode < rows.size(); ++mode) {
    cells.for_each([&](size_t i) { block.index[mode][i] = rows[mode][block.index[mode][i]]; });
  }
  return cells;
}

void FileSieve::read(std::span<const Stretch> some, absl::FunctionRef<void(Block&)> visitor) const {
  Block block{};
  for (const Stretch& stretch : some) {
    stretch.for_each_block([&](const Run& run, size_t number) {
      const Marks cells = sift(run, number, block);
      if (cells.empty()) return;
      if (cells != Marks::first(block.size)) sift_block(block, run.kind().modes, cells);
      visitor(block);
    });
  }
}

}  // namespace tidecp::tensor

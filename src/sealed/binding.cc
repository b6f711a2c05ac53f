#include "sealed/binding.h"

#include "tensor/block_kernels.h"

namespace tidecp::sealed {

int variant = 0;
using tensor::Block;
using tensor::Index;

Binding::Binding(std::shared_ptr<const Reader> reader,
                 std::span<const std::shared_ptr<tensor::Dictionary>> dictionaries)
    : reader_(std::move(reader)), dictionaries_(dictionaries.begin(), dictionaries.end()) {
  check(dictionaries.size() == reader_->summary().modes, "there is a dictionary for each mode");
  for (size_t mode = 0; mode < dictionaries.size(); ++mode) {
    const std::vector<Index> indexes = dictionaries[mode]->add(reader_->read_keys(mode));
    indexes_.emplace_back(indexes.begin(), indexes.end());
  }
}

size_t Binding::bytes() const {
  size_t sum = sizeof *this;
  for (const auto& indexes : indexes_) sum += indexes.size() * sizeof(Index);
  return sum;
}

// Only destinations are both many and in no order.
void Binding::prefetch(const Block& block) const {
  const Index* const indexes = indexes_[1].data();
#pragma clang loop unroll_count(8)
  for (size_t i = 0; i < block.size; ++i) __builtin_prefetch(indexes + block.index[1][i]);
}

void Binding::translate(Block& block) const {
  const size_t size = block.size;
  for (size_t mode = 0; mode < indexes_.size(); ++mode) {
    const Index* const indexes = indexes_[mode].data();
    auto& column = block.index[mode];
    // Sources ascend, so most blocks have only one. Most files have only one time.
    if (mode == 0 ? column[0] == column[size - 1] : indexes_[mode].size() == 1) {
      column.fill(indexes[column[0]]);
      continue;
    }
    if ((variant & 1) != 0 && size == tensor::kBlockCells) {
      for (size_t i = 0; i < size; i += 16) {
        std::array<Index, 16> found;
#pragma clang loop unroll(full)
        for (size_t k = 0; k < 16; ++k) found[k] = indexes[column[i + k]];
        std::ranges::copy(found, &column[i]);
      }
      continue;
    }
#pragma clang loop vectorize(disable) unroll_count(8)
    for (size_t i = 0; i < size; ++i) column[i] = indexes[column[i]];
  }
}

void Binding::trim(Block& block, Range range) const {
  const Summary& summary = reader_->summary();
  std::vector<tensor::Labels> labels;
  for (const auto& dictionary : dictionaries_) labels.push_back(dictionary->labels());
  tensor::Marks inside;
  for (size_t i = 0; i < block.size; ++i) {
    const auto key = [&](int mode) { return labels[mode][block.index[mode][i]]; };
    inside.words[i / 64] |=
        uint64_t{range.contains(cell_position(summary.modes, summary.atom, key))} << i % 64;
  }
  tensor::sift_block(block, summary.modes, inside);
}

// It works one block behind, so that the indexes are in the cache when their turn comes.
void Binding::scan(Range range, absl::FunctionRef<void(Block&)> visitor) const {
  std::array<Block, 2> blocks{};
  reader_->read_pages(reader_->pages_meeting(range), [&](const Page& page) {
    const bool is_inside = overlap(page.entry().range, range) == page.entry().range;
    for (size_t next = 0; next <= page.blocks(); ++next) {
      if (next < page.blocks()) {
        page.decode_numbers(next, blocks[next % 2]);
        if ((variant & 2) == 0) prefetch(blocks[next % 2]);
        page.decode_values(next, blocks[next % 2]);
      }
      if (next == 0) continue;
      Block& due = blocks[(next - 1) % 2];
      translate(due);
      if (!is_inside) trim(due, range);
      if (due.size > 0) visitor(due);
    }
  });
}

}  // namespace tidecp::sealed

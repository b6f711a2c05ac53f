#include "tensor/files/page_search.h"

#include "tensor/columns/loops.h"

namespace tidecp::tensor {

bool PageSearch::may_have(const Tuple& cell) const {
  return inverse_.sources->find(cell[0]) && (!inverse_.seconds || inverse_.seconds->find(cell[1]));
}

void PageSearch::look_up(const Run& page, std::span<const uint32_t> rows, Table& table) {
  seconds_.resize(std::max(seconds_.size(), page.blocks()));
  is_decoded_.assign(page.blocks(), false);
  for (const uint32_t row : rows) {
    if (const std::optional<double> count = find(page, table.cell(row))) table.before[row] = *count;
  }
}

const PageSearch::Seconds& PageSearch::seconds_of(const Run& page, size_t block) {
  Seconds& seconds = seconds_[block];
  if (is_decoded_[block]) return seconds;
  is_decoded_[block] = true;
  page.decode(block, 1, seconds.marks);
  if (!inverse_.seconds) binding_.translate(1, slice(seconds.marks, 0, page.block_size(block)));
  return seconds;
}

std::optional<double> PageSearch::find(const Run& page, const Tuple& cell) {
  const Index source = *inverse_.sources->find(cell[0]);
  const Index mask = inverse_.seconds ? UINT16_MAX : UINT32_MAX;
  const Index mark = inverse_.seconds ? *inverse_.seconds->find(cell[1]) : cell[1];
  const auto is_before = [&](size_t block) { return page.span_of(block).second < source; };
  std::optional<double> count;
  for (size_t block = first_failing(0, page.blocks(), is_before);
       !count && block < page.blocks() && page.span_of(block).first <= source; ++block) {
    Marks likely = numbers_like(seconds_of(page, block).marks, mask, mark);
    likely &= Marks::first(page.block_size(block));
    if (likely.empty()) continue;
    std::array<Index, kBlockCells> numbers;
    for (int mode = page.kind().modes; mode-- > 0 && !likely.empty();) {
      page.decode(block, mode, numbers);
      Marks(likely).for_each([&](size_t i) {
        const bool differs = binding_.indexes(mode)[numbers[i]] != cell[mode];
        likely.words[i / 64] ^= uint64_t{differs} << i % 64;
      });
    }
    if (!likely.empty()) count = page.at(block * kBlockCells + likely.lowest()).after;
  }
  return count;
}

}  // namespace tidecp::tensor

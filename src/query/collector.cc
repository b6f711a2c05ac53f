#include "query/collector.h"

#include "tensor/files/page_check.h"

namespace tidecp::query {
namespace {

using tensor::Block;
using tensor::Column;
using tensor::Index;
using tensor::kBlockCells;
using tensor::Marks;

// Up to so many counts are quicker to pick out than a column is to decode.
constexpr size_t kFewCells = 6;

// Whether the counts are whole, and all of a block add up within 31 bits.
bool is_small(const Column& counts) {
  return counts.coding.style != tensor::Style::kDoubles &&
         counts.coding.most() <= INT32_MAX / kBlockCells;
}

}  // namespace

// What each cell of a block with small counts adds to a sum, and to the number of cells.
struct Collector::Changes {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the block's cells are read.
  Changes(const Column* before, const Column& after) {
    after.numbers(reinterpret_cast<uint32_t*>(count.data()));
    for (size_t i = 0; i < after.size; ++i) cells[i] = count[i] != 0;
    if (before == nullptr) return;
    alignas(64) std::array<uint32_t, kBlockCells> old;
    before->numbers(old.data());
    for (size_t i = 0; i < after.size; ++i) {
      count[i] -= static_cast<int32_t>(old[i]);
      cells[i] -= old[i] != 0;
    }
  }

  alignas(64) std::array<int32_t, kBlockCells> count;
  alignas(64) std::array<int32_t, kBlockCells> cells;
};

void Collector::add(const Block& block, Marks cells, const Column* before, const Column& after) {
  if (before != nullptr && is_small(*before) && before->coding.most() == 0) before = nullptr;
  if (unsure_) {
    Marks unsure = unsure_->passing(block);
    unsure &= cells;
    unsure.for_each([&](size_t i) {
      const double old = before != nullptr ? before->count(i) : 0;
      const int change = (after.count(i) != 0) - (old != 0);
      hold(block, i, {old, after.count(i), sink_.query.counts_unsure_cells ? change : 0, true});
      cells.words[i / 64] ^= uint64_t{1} << i % 64;
    });
  }
  const auto add_cell = [&](size_t i, double old, double now) {
    hold(block, i, {old, now, (now != 0) - (old != 0)});
  };
  if (cells.count() <= kFewCells) {
    return cells.for_each(
        [&](size_t i) { add_cell(i, before != nullptr ? before->count(i) : 0, after.count(i)); });
  }
  if (!sink_.boxes && is_small(after) && (before == nullptr || is_small(*before))) {
    if (has_one_row(block)) return add_to_one_row(block, cells, {before, after});
    if (sink_.needed.size() == 1) return add_by_index(block, cells, {before, after});
  }
  std::array<double, kBlockCells> olds{};
  std::array<double, kBlockCells> news;
  if (before != nullptr) before->counts(olds.data());
  after.counts(news.data());
  cells.for_each([&](size_t i) { add_cell(i, olds[i], news[i]); });
}

bool Collector::has_one_row(const Block& block) const {
  Index differences = 0;
  for (const uint8_t mode : sink_.needed) {
    const auto& indexes = block.index[mode];
    for (size_t i = 0; i < block.size; ++i) differences |= indexes[i] ^ indexes[0];
  }
  return differences == 0;
}

void Collector::add_to_one_row(const Block& block, const Marks& cells, const Changes& changes) {
  int32_t count = 0;
  int32_t number = 0;
  const auto add = [&](size_t i) {
    count += changes.count[i];
    number += changes.cells[i];
  };
  if (cells == Marks::first(block.size)) {
    for (size_t i = 0; i < block.size; ++i) add(i);
  } else {
    cells.for_each(add);
  }
  hold(block, cells.lowest(), {0, static_cast<double>(count), number});
}

// Common labels arrive early, so most cells have a low index and need no key.
void Collector::add_by_index(const Block& block, const Marks& cells, const Changes& changes) {
  const uint8_t mode = sink_.needed.front();
  const std::span<Subtotal> sums = sink_.tally.by_index(slot_, labels_[mode]);
  const Index* const translated = binding_ != nullptr ? binding_->indexes(mode).data() : nullptr;
  cells.for_each([&](size_t i) {
    const Index number = block.index[mode][i];
    const Index index = translated != nullptr ? translated[number] : number;
    if (index >= sums.size()) [[unlikely]]
      return hold(block, i, {0, static_cast<double>(changes.count[i]), changes.cells[i]});
    sums[index].count += changes.count[i];
    sums[index].cells += changes.cells[i];
  });
}

void Collector::hold(const Block& block, size_t i, Change change) {
  for (const uint8_t mode : sink_.needed) numbers_[mode][held_] = block.index[mode][i];
  changes_[held_] = change;
  if (++held_ == kMostHeld) flush();
}

void Collector::flush() {
  const size_t held = std::exchange(held_, 0);
  for (const uint8_t mode : sink_.needed) {
    const std::span numbers = std::span(numbers_[mode]).first(held);
    if (binding_ != nullptr) {
      const std::span indexes = binding_->indexes(mode);
      for (Index& it : numbers) it = indexes[it];
      tensor::expect_bound(numbers);
    }
    for (const Index it : numbers) labels_[mode].prefetch(it);
  }
  std::array<Key, kMaxModes> cell;
  Total* total = nullptr;
  for (size_t i = 0; i < held; ++i) {
    // Neighbours often share a row.
    bool is_new = i == 0;
    for (const uint8_t mode : sink_.needed) {
      if (i > 0 && numbers_[mode][i] == numbers_[mode][i - 1]) continue;
      cell[mode] = labels_[mode][numbers_[mode][i]];
      is_new = true;
    }
    if (is_new) total = sink_.total_of(cell, slot_);
    if (total == nullptr) continue;
    const auto [before, after, cells, is_unsure] = changes_[i];
    Sum& sum = is_unsure ? total->unsure : total->count;
    sum.add(after);
    if (before != 0) sum.add(-before);
    total->cells += cells;
  }
}

}  // namespace tidecp::query

#pragma once

#include <numeric>

#include "query/boxes.h"
#include "query/tally.h"
#include "tensor/block.h"

namespace tidecp::query {

// Where the cells go that have passed a query's sets of keys. It borrows the query and the tally.
struct Sink {
  Sink(const Query& query, int modes, Tally& tally)
      : query(query), modes(modes), tally(tally), needed(query.group_by) {
    if (!query.boxes) return;
    boxes.emplace(*query.boxes);
    needed.resize(modes);
    std::iota(needed.begin(), needed.end(), 0);
  }

  // The total that a cell counts toward, or null. It lasts until that slot's next call.
  Total* total_of(const std::array<Key, kMaxModes>& cell, int slot) const {
    if (boxes && !boxes->any_holds({cell.data(), needed.size()})) return nullptr;
    std::array<Key, kMaxModes> keys;
    for (size_t i = 0; const uint8_t mode : query.group_by) keys[i++] = cell[mode];
    return &tally.at(slot, {keys.data(), query.group_by.size()});
  }

  const Query& query;
  const int modes;
  Tally& tally;
  std::vector<uint8_t> needed;  // The modes whose keys it reads.
  std::optional<BoxIndex> boxes;
};

// Takes one thread's cells of one run or file. Neighbours often share a row, which it then finds
// without their keys. It borrows the sink.
class Collector {
 public:
  Collector(const Sink& sink, int slot) : sink_(sink), slot_(slot) {}

  // key_of(mode, index) gives a label's key, and count(i, total) adds a cell to a total.
  void add(const tensor::Block& block, const tensor::Marks& cells, auto key_of, auto count) {
    if (cells != tensor::Marks::first(block.size) || !has_one_row(block)) {
      return cells.for_each([&](size_t i) {
        if (Total* total = total_of(block, i, key_of)) count(i, *total);
      });
    }
    std::array<Total, 4> lanes;  // An addition need not wait for the one before.
    for (size_t i = 0; i < block.size; ++i) count(i, lanes[i % lanes.size()]);
    if (Total* total = total_of(block, 0, key_of)) {
      for (const Total& lane : lanes) total->add(lane);
    }
  }

 private:
  bool has_one_row(const tensor::Block& block) const {
    tensor::Index differences = 0;
    for (const uint8_t mode : sink_.needed) {
      const auto& indexes = block.index[mode];
      for (size_t i = 0; i < block.size; ++i) differences |= indexes[i] ^ indexes[0];
    }
    return differences == 0;
  }

  Total* total_of(const tensor::Block& block, size_t i, auto key_of) {
    bool is_new = std::exchange(is_first_, false);
    for (const uint8_t mode : sink_.needed) {
      const tensor::Index index = block.index[mode][i];
      if (std::exchange(indexes_[mode], index + 1) == index + 1) continue;
      cell_[mode] = key_of(mode, index);
      is_new = true;
    }
    if (is_new) total_ = sink_.total_of(cell_, slot_);
    return total_;
  }

  const Sink& sink_;
  const int slot_;
  bool is_first_ = true;
  std::array<tensor::Index, kMaxModes> indexes_{};  // The last cell's, counted from one.
  std::array<Key, kMaxModes> cell_;
  Total* total_ = nullptr;
};

}  // namespace tidecp::query

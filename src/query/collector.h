#pragma once

#include "query/tally.h"
#include "tensor/block.h"

namespace tidecp::query {

// Gives one thread's cells of one run or file to a tally. Neighbours often share a row, which it
// then finds without their keys. It borrows its arguments.
class Collector {
 public:
  Collector(const Query& query, Tally& tally, int slot)
      : group_by_(query.group_by), tally_(tally), slot_(slot) {}

  // key_of(mode, index) gives a label's key.
  Total& total_of(const tensor::Block& block, size_t cell, auto key_of) {
    bool is_same = total_ != nullptr;
    for (const uint8_t mode : group_by_) {
      is_same &= std::exchange(last_[mode], block.index[mode][cell]) == block.index[mode][cell];
    }
    if (is_same) return *total_;
    std::array<Key, kMaxModes> keys;
    for (size_t i = 0; const uint8_t mode : group_by_) keys[i++] = key_of(mode, last_[mode]);
    return *(total_ = &tally_.at(slot_, {keys.data(), group_by_.size()}));
  }

 private:
  const std::span<const uint8_t> group_by_;
  Tally& tally_;
  const int slot_;
  std::array<tensor::Index, kMaxModes> last_{};
  Total* total_ = nullptr;
};

}  // namespace tidecp::query

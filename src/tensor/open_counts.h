#pragma once

#include "tensor/table.h"

namespace tidecp::tensor {

// An experiment: the counts of a whole open bin in a hash table, in place of filters and searches.
// It holds only flows with whole counts and few labels, and does not follow a rollback.
class OpenCounts {
 public:
  // Sets the table's old counts, and adds its amounts to those here.
  void exchange(Table& table) {
    if ((size_ + table.size()) * 10 > slots_.size() * 8) grow((size_ + table.size()) * 10 / 5);
    Buffer<uint64_t> keys(table.size() + kAhead);
    for (size_t i = 0; i < table.size(); ++i) {
      keys[i] = (uint64_t{table.index[0][i]} << 41 | uint64_t{table.index[1][i]} << 17 |
                 table.index[2][i]) +
                1;
    }
    for (size_t i = 0; i < table.size(); ++i) {
      __builtin_prefetch(&slots_[home(keys[i + kAhead])]);
      __builtin_prefetch(&slots_[home(keys[i + kAhead])] + 5);
      Slot& slot = find(keys[i]);
      size_ += slot.key == 0;
      table.before[i] = slot.count;
      slot = {keys[i], slot.count + static_cast<uint32_t>(table.after[i])};
    }
  }

  size_t bytes() const { return slots_.size() * sizeof(Slot); }

 private:
  static constexpr size_t kAhead = 24;

  struct [[gnu::packed]] Slot {
    uint64_t key;
    uint32_t count;
  };

  size_t home(uint64_t key) const { return (mix(key) >> 32) * slots_.size() >> 32; }

  Slot& find(uint64_t key) {
    size_t at = home(key);
    while (slots_[at].key != key && slots_[at].key != 0) at = at + 1 == slots_.size() ? 0 : at + 1;
    return slots_[at];
  }

  void grow(size_t slots) {
    const Buffer<Slot> old = std::move(slots_);
    slots_.assign(slots, {0, 0});
    for (const Slot slot : old) {
      if (slot.key != 0) find(slot.key) = slot;
    }
  }

  Buffer<Slot> slots_;
  size_t size_ = 0;
};

}  // namespace tidecp::tensor

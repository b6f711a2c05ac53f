#pragma once

#include <deque>
#include <mutex>

#include "flows/sites.h"
#include "query/cores.h"
#include "query/part.h"
#include "query/query.h"
#include "query/result.h"
#include "tensor/labels/labels.h"

namespace tidecp::query {

// A hash table of rows, by their keys. One thread at a time.
class alignas(64) Groups {
 public:
  Groups(size_t width, Memory& memory) : rows_(width), lease_(memory) {}

  static uint64_t hash_of(std::span<const Key> keys);

  // Adds the row if it is new. The reference lasts until the next call.
  Total& at(std::span<const Key> keys, uint64_t hash);

  void prefetch(uint64_t hash) const {
    if (!slots_.empty()) __builtin_prefetch(&slots_[hash & (slots_.size() - 1)]);
  }

  const Rows& rows() const { return rows_; }
  void clear();

 private:
  struct Slot {
    uint32_t hash = 0;
    uint32_t row = 0;  // It counts from one.
  };

  void grow();

  Rows rows_;
  std::vector<Slot> slots_;
  Memory::Lease lease_;
};

// Sums the rows that the threads of a parallel loop find. It throws kTooLarge once there are more
// than the policy allows, and kBusy if the memory runs out. It borrows its arguments.
class Tally {
 public:
  // With a filter, it has only the rows of that part, less those that cannot be among the first.
  Tally(size_t width, Memory& memory, const Policy& policy, const PartFilter* filter = nullptr);

  // The total to add to for these keys. It lasts until that slot's next call.
  Total& at(int slot, std::span<const Key> keys) {
    if (filter_ != nullptr && !filter_->admits(keys)) return indexed_[slot].discarded = {};
    Groups& own = by_slot_[slot];
    if (own.rows().size() >= policy_.thread_rows) hand_in(own);
    return own.at(keys, Groups::hash_of(keys));
  }

  // For rows of one key: the sums to add to for the first of these labels, by their indexes. They
  // last until that slot's next call of this, which also ends what at() gave.
  std::span<Subtotal> by_index(int slot, const tensor::Labels& labels);

  void add(const Page& page, Effort& effort);

  // The rows that are not empty, in that order or else in any. It ends the tally.
  Result finish(std::optional<Order> order, Effort& effort, const flows::Sites& sites = {});

  size_t rows_summed() const { return rows_; }  // Once it has ended.

 private:
  struct Shard {
    Groups groups;
    std::mutex mutex;

    Shard(size_t width, Memory& memory) : groups(width, memory) {}
  };

  struct alignas(64) Indexed {
    Memory::Lease lease;
    tensor::Labels labels;
    std::vector<Subtotal> sums;
    Total discarded;  // For the rows that the filter keeps out.
  };

  void move_indexed_to_groups(int slot);
  void hand_in(Groups& own);

  const size_t width_;
  Memory& memory_;
  const Policy& policy_;
  const PartFilter* const filter_;
  std::vector<Groups> by_slot_;
  std::vector<Indexed> indexed_;  // By slot.
  std::deque<Shard> shards_;
  std::atomic<size_t> rows_ = 0;  // Of the shards.
};

[[noreturn]] void refuse_rows(const Policy& policy);

}  // namespace tidecp::query

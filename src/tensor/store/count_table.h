#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <optional>

#include "tensor/columns/table.h"
#include "tensor/labels/labels.h"

namespace tidecp::tensor {

// A hash table of the present counts of the cells of one time bin, which is exact and takes one
// cache miss. journal/count-table.md has what it gains.
//
// Unlike the rest of a store it changes in place, so only one of the copies that share it can go on
// using it. That is the first to present the table's *ticket*, which then gets a new one.
class CountTable {
 public:
  using Ticket = uint64_t;  // No two are equal, and none is zero.
  static constexpr size_t kBytesPerCell = 12;

  // Null unless a slot can both tell the cells apart and hold nearly all of the `usual` counts.
  static std::shared_ptr<CountTable> make(size_t cells, std::span<const Labels> labels,
                                          std::span<const double> usual, Ticket& ticket);

  size_t bytes() const { return capacity_ * kBytesPerCell; }

  // If the ticket is the table's, it replaces both. Only that caller may use the methods below.
  bool claim(Ticket& ticket);

  // Frees the memory, although snapshots may still point here. The table is of no use after that.
  void release();

  // Whether it has room for so many more cells, which name these labels.
  bool can_take(size_t cells, std::span<const Labels> labels) const;

  // Sets the old count of each row that it has, and says in `found` which those are. The rows'
  // cells are distinct. It keeps a place for the others, so set() must follow.
  void find(Table& table, Buffer<uint8_t>& found);

  // Stores the new counts of the same rows.
  void set(const Table& table);

 private:
  CountTable(size_t cells, std::span<const Labels> labels);
  double tags() const;  // How many different ones there can be.

  const size_t capacity_;
  const uint32_t buckets_;
  std::vector<Labels> labels_;    // Of all modes but the last, as they were at first.
  std::vector<uint32_t> bounds_;  // No index of those modes may reach these.
  int widest_mode_ = 0;           // A bucket's number implies the low bits of this mode's index.
  int implied_bits_ = 0;
  int count_bits_ = 0;  // A slot is a cell's *tag*, which is the rest of its indexes, and a count.
  std::atomic<Ticket> ticket_ = 0;
  size_t size_ = 0;
  std::optional<Pages> slots_;

  // By tag and bucket, the counts that are too large for a slot or whose bucket is full.
  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, double> spilled_;

  // For each row of the last find(): its tag, shifted as in a slot, and its slot.
  Buffer<uint64_t> row_tags_;
  Buffer<uint32_t> row_slots_;
};

}  // namespace tidecp::tensor

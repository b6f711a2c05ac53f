#pragma once

#include "tensor/columns/buffer.h"
#include "tensor/columns/piece.h"

namespace tidecp::tensor {

// Pieces in columns, which is how a store works on many at once.
struct Table {
  explicit Table(int modes) : modes(modes) {}

  int modes;
  std::array<Buffer<Index>, kMaxModes> index;  // index[mode][row]
  Buffer<double> before;
  Buffer<double> after;

  size_t size() const { return after.size(); }
  void resize(size_t rows);

  Tuple cell(size_t row) const {
    Tuple cell{};
    for (int mode = 0; mode < kMaxModes; ++mode) cell[mode] = mode < modes ? index[mode][row] : 0;
    return cell;
  }
  Piece piece(size_t row) const { return {cell(row), before[row], after[row]}; }

  // The rows from `first` to before `end` ascend. Returns the first that does not precede `cell`.
  size_t lower_bound(const Tuple& cell, size_t first, size_t end) const;

  // Whether each cell follows the one before it.
  bool ascends() const;

  void erase(size_t first, size_t end);
  void append(const Table& from, size_t first, size_t end);

  // Becomes these rows of a table. If that is this table, they must ascend.
  void gather(const Table& from, std::span<const uint32_t> rows);

  // Leaves out the pieces that change nothing. One from zero to zero may be kept, since it gets its
  // labels their rows.
  void drop_unchanged(bool keep_zeros = false);
};

// Sets `out` to the pieces of `in` sorted by cell, with those of one cell joined in their order.
// Returns for each the row of `in` that it began as.
Buffer<uint32_t> sort_and_join(const Table& in, Table& out);

// The same for some of the rows, which ascend.
Buffer<uint32_t> sort_and_join(const Table& in, std::span<const uint32_t> rows, Table& out);

// The same, but a cell ends with the new count of its last piece, whatever the old counts are.
void sort_keeping_last(const Table& in, Table& out);

// The numbers from zero on, sorted by group and then by themselves.
class Groups {
 public:
  // group_of[i] is below `groups`.
  Groups(std::span<const uint32_t> group_of, size_t groups);

  std::span<const uint32_t> all() const { return members_; }
  size_t start(size_t group) const { return starts_[group]; }
  std::span<const uint32_t> operator[](size_t group) const {
    return all().subspan(starts_[group], starts_[group + 1] - starts_[group]);
  }

 private:
  Buffer<uint32_t> members_;
  std::vector<uint32_t> starts_;
};

// A column that has few distinct values, as a list of those and each row's place in it.
struct Distinct {
  explicit Distinct(std::span<const uint32_t> column);

  std::vector<uint32_t> values;
  std::vector<size_t> counts;
  Buffer<uint32_t> places;

  // The column again, which follows any change to `values`.
  Buffer<uint32_t> expanded() const;
};

// Replaces each number by its item of the table. Plain loads beat a vector's gather.
inline void translate(const uint32_t* table, std::span<uint32_t> numbers) {
#pragma clang loop vectorize(disable) unroll_count(8)
  for (uint32_t& number : numbers) number = table[number];
}

// The same for a table that is larger than the cache.
inline void translate_cold(const uint32_t* table, std::span<uint32_t> numbers) {
  for (const uint32_t number : numbers) __builtin_prefetch(table + number);
  translate(table, numbers);
}

// Sets to[i] to from[rows[i]].
template <class T>
void gather(const T* from, std::span<const uint32_t> rows, T* to) {
  for (size_t i = 0; i < rows.size(); ++i) to[i] = from[rows[i]];
}

}  // namespace tidecp::tensor

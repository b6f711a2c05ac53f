#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "tensor/columns/column.h"
#include "tensor/columns/table.h"
#include "tensor/columns/times.h"
#include "tensor/columns/value_table.h"
#include "tensor/files/cell_file.h"

namespace tidecp::tensor {

class Binding;
class Renumbering;

// Pieces of distinct cells, sorted by cell, in blocks of packed columns. Immutable, so any thread
// may read it. A RunBuilder makes it.
class Run {
 public:
  // What a run is made for. A tight one takes about half of the memory, and longer to make. A
  // filter lets look_up() skip most of the cells that the run lacks.
  enum class Role : uint8_t {
    kPassing,  // Not kept in a store.
    kFresh,    // Its cells are looked up in a CountTable, unless that has gone.
    kYoung,    // Has a filter.
    kOpen,     // Tight, with a filter.
    kSealed,   // Tight.
  };

  struct Kind {
    int modes;
    Values values;
    Role role = Role::kPassing;
    Stamp stamp = 0;  // Of the newest change that a stored run holds.

    Kind as(Role new_role, Stamp new_stamp) const { return {modes, values, new_role, new_stamp}; }
    bool is_tight() const { return role >= Role::kOpen; }
    bool has_filter() const { return role == Role::kYoung || role == Role::kOpen; }
  };

  using Pieces = std::array<Piece, kBlockCells>;

  explicit Run(Kind kind) : kind_(kind) {}

  // The pieces of a run that has no filter, with each mode's indexes renumbered. It shares the
  // original's blocks and renumbers them whenever they are decoded, which is slower.
  Run(std::shared_ptr<const Run> original, std::shared_ptr<const std::vector<Renumbering>> modes);
  bool is_renumbered() const { return original_ != nullptr; }

  // A view of a file's page, which borrows the blocks. Its numbers in mode 0 are below `sources`.
  // It has no first_cell(), last_cell(), overlaps() or block_of().
  Run(Kind kind, BytesView blocks, Totals totals, size_t sources);

  // A view that gives a binding's indexes for the numbers of a run, and borrows both. It is not
  // sorted by those, though the cells of a source are adjacent. So it lacks span_of() too.
  Run(const Run& numbered, const Binding& binding);
  bool is_sorted() const { return binding_ == nullptr; }

  // A number that tells this run from most others.
  uint64_t salt() const { return head(first_cell_) + page_digest_; }

  Kind kind() const { return kind_; }
  size_t size() const { return size_; }
  size_t blocks() const { return starts_.size(); }
  size_t block_size(size_t block) const {
    return std::min(kBlockCells, size_ - block * kBlockCells);
  }
  int64_t nonzeros() const { return nonzeros_; }
  double energy() const { return energy_; }
  size_t bytes() const {
    return sizeof *this + (memory_ ? memory_->size() : 0) + (original_ ? original_->bytes() : 0);
  }

  const Tuple& first_cell() const { return first_cell_; }
  const Tuple& last_cell() const { return last_cell_; }
  Tuple first_cell(size_t block) const;

  // Bounds on a block's indexes in mode 0.
  std::pair<Index, Index> span_of(size_t block) const {
    return {starts_[block].head >> 32,
            block + 1 < blocks() ? starts_[block + 1].head >> 32 : last_cell_[0]};
  }

  // Whether it may have a cell from `from` to before `end`.
  bool overlaps(const Tuple& from, const Tuple& end) const {
    return !precedes(last_cell_, from) && precedes(first_cell_, end);
  }

  // What the run adds to the nonzeros of each index in the last mode that it names. The first call
  // reads every piece.
  const std::map<Index, int64_t>& nonzeros_by_time() const;

  void decode(size_t block, Block& out) const { decode_modes(block, 0, kind_.modes, out); }
  void decode(size_t block, const Marks& marks, Block& out) const;  // Only those marked.
  // Only the modes from `first` to before `end`, and the values too if those are the last modes.
  void decode_modes(size_t block, int first, int end, Block& out) const;
  void decode_indexes(size_t block, Block& out) const;
  void decode(size_t block, int mode, std::array<Index, kBlockCells>& out) const;
  std::span<Piece> decode(size_t block, Pieces& out) const;
  void decode_counts(size_t block, const Marks& marks, Pieces& out) const;  // Only those marked.

  // The block's old counts and its new ones.
  std::pair<Column, Column> counts(size_t block) const {
    const Columns all = columns(block);
    return {all.before, all.after};
  }

  // Sets what each piece adds to the number of nonzeros, and returns the sum.
  using Births = std::array<int32_t, kBlockCells>;
  int32_t decode_births(size_t block, Births& out) const;

  // The block's pieces whose count, old or new, may be this large or more.
  Marks may_reach(size_t block, uint32_t count) const;

  // Appends the pieces of the blocks from `first` to before `end`.
  void append_blocks(size_t first, size_t end, Table& table) const;
  void append_marked(size_t block, const Marks& marks, Table& table) const;

  // In a tight run this costs about half of what it does to decode a block.
  Piece at(size_t i) const;

  // Fetching a block's cells reads where it starts, which is best fetched a while before.
  void prefetch_header(size_t block) const { __builtin_prefetch(&starts_[block]); }
  void prefetch(size_t block) const;

  // For a scan that has come to `block`: fetches what it will need next.
  void read_ahead(size_t block) const;

  template <class Visitor>
  void for_each(Visitor visitor) const {
    Pieces pieces;
    for (size_t block = 0; block < blocks(); ++block) {
      for (Piece& piece : decode(block, pieces)) visitor(piece);
    }
  }

  // Calls the visitor with the pieces of some blocks at a time, which it may change.
  void for_each_table(absl::FunctionRef<void(Table&)> visitor, size_t blocks_at_once = 32) const;

  // The last block that starts at or before `cell`, or else the first.
  size_t block_of(const Tuple& cell) const { return block_of(cell, 0, blocks()); }

 private:
  friend class RunBuilder;
  friend class Lookup;

  // A block is the Coding of each column, and then the columns. They are the modes, the new counts,
  // and the old counts unless all are zero.
  struct Start {
    uint64_t head;  // Of the block's first cell.
    uint64_t offset : 63;
    uint64_t has_before : 1;
  };

  struct Columns {
    std::array<Column, kMaxModes> index;
    Column after;
    Column before;
  };

  void find_columns(size_t block, Columns& found) const;
  Columns columns(size_t block) const {
    Columns found;
    find_columns(block, found);
    return found;
  }

  // Between an index and the number that the blocks hold for it.
  void unpack_indexes(const Columns& columns, int mode, Index* out) const;
  Index index_at(const Columns& columns, int mode, size_t i) const;
  uint32_t number_of(int mode, Index index) const {
    return original_ ? old_index(mode, index) : index;
  }
  Index old_index(int mode, Index index) const;

  // The same as block_of() among the blocks from `first` to before `end`.
  size_t block_of(const Tuple& cell, size_t first, size_t end) const;

  // A Bloom filter in which a cell's bits share one word. See hash_cells().
  static size_t filter_word(uint32_t hash, size_t words) { return hash * words >> 32; }

  Kind kind_;
  size_t size_ = 0;
  int64_t nonzeros_ = 0;
  double energy_ = 0;
  Tuple first_cell_{};
  Tuple last_cell_{};
  std::optional<Pages> memory_;  // Holds these three.
  std::span<uint64_t> filter_;
  std::span<Start> starts_;
  std::span<const uint8_t> packed_;
  std::shared_ptr<const Run> original_;
  std::shared_ptr<const std::vector<Renumbering>> renumberings_;
  const Binding* binding_ = nullptr;
  uint64_t page_digest_ = 0;

  mutable std::once_flag tallied_;
  mutable std::map<Index, int64_t> nonzeros_by_time_;
};

using RunPointer = std::shared_ptr<const Run>;
using Runs = std::vector<RunPointer>;

}  // namespace tidecp::tensor

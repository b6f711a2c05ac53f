#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "tensor/buffer.h"
#include "tensor/packing.h"
#include "tensor/piece.h"
#include "tensor/value_table.h"

namespace tidecp::tensor {

// Pieces of distinct cells, sorted by cell, in blocks of packed columns. Immutable, so any thread
// may read it. A RunBuilder makes it.
class Run {
 public:
  // What a run is made for. Only a stored one has the filter that look_up() needs. It leaves out
  // the cells whose index in the last mode is below `filtered_from`, so those take longer to miss.
  struct Kind {
    int modes;
    Values values;
    bool stored = false;
    Index filtered_from = 0;
  };

  using Pieces = std::array<Piece, kBlockCells>;

  explicit Run(Kind kind) : kind_(kind) {}

  Kind kind() const { return kind_; }
  size_t size() const { return size_; }
  size_t blocks() const { return headers_.size(); }
  size_t block_size(size_t block) const {
    return std::min(kBlockCells, size_ - block * kBlockCells);
  }
  int64_t nonzeros() const { return nonzeros_; }
  double energy() const { return energy_; }
  size_t bytes() const;

  Index first_time() const { return first_time_; }
  const Tuple& first_cell() const { return first_cell_; }
  const Tuple& last_cell() const { return last_cell_; }

  // Bounds on a block's indexes in mode 0.
  std::pair<Index, Index> span_of(size_t block) const {
    return {heads_[block] >> 32, block + 1 < blocks() ? heads_[block + 1] >> 32 : last_cell_[0]};
  }

  // Whether a block may have an index in `mode` from `first` to before `end`.
  bool may_name(size_t block, int mode, size_t first, size_t end) const {
    const Frame frame{headers_[block].base[mode], headers_[block].width[mode]};
    return frame.base < end && frame.base + frame.mask() >= first;
  }

  // Whether it may have a cell from `from` to before `end`.
  bool overlaps(const Tuple& from, const Tuple& end) const {
    return !precedes(last_cell_, from) && precedes(first_cell_, end);
  }

  // What the run adds to the nonzeros of each index in the last mode that it names. The first call
  // reads every piece.
  const std::map<Index, int64_t>& nonzeros_by_time() const;

  void decode(size_t block, Block& out) const;
  void decode(size_t block, const Marks& marks, Block& out) const;  // Only those marked.
  void decode_indexes(size_t block, Block& out) const;
  void decode(size_t block, int mode, std::array<Index, kBlockCells>& out) const;
  std::span<Piece> decode(size_t block, Pieces& out) const;
  void decode_counts(size_t block, const Marks& marks, Pieces& out) const;  // Only those marked.
  Piece at(size_t i) const;

  // Fetching a block's cells reads its header, which is best fetched a while before.
  void prefetch_header(size_t block) const { __builtin_prefetch(&headers_[block]); }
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

  // The last block that starts at or before `cell`, or else the first.
  size_t block_of(const Tuple& cell) const;

  // For each i in `pending` whose cell is here, sets pieces[i].before to its count here, and takes
  // i out of `pending`. hashes[i] is hash_cell() of that cell. The pieces are sorted, and the run
  // is a stored one.
  void look_up(std::span<Piece> pieces, std::span<const uint64_t> hashes,
               std::vector<uint32_t>& pending) const;

 private:
  friend class RunBuilder;

  // A block's columns are its modes, and then these. Counts that are not small and whole are
  // stored as doubles, which their width says.
  static constexpr int kBefore = kMaxModes;
  static constexpr int kAfter = kMaxModes + 1;
  static constexpr int kColumns = kMaxModes + 2;
  static constexpr uint8_t kDoubleWidth = 64;

  struct alignas(64) Header {
    uint64_t offset;
    Tuple first;
    std::array<uint32_t, kColumns> base;
    std::array<uint8_t, kColumns> width;
  };

  struct Column {
    const uint8_t* packed;
    Frame frame;

    uint32_t number(size_t i) const { return unpack_one(packed, frame, i); }
    bool is_tabulated() const {
      return frame.width < 32 && frame.base + frame.mask() < ValueTable::kSize;
    }
    double count(size_t i) const;
    void counts(size_t size, double* out) const;
  };

  std::array<Column, kColumns> columns(size_t block) const;
  bool search(size_t block, Piece& piece) const;

  // A Bloom filter in which a cell's bits share one word.
  size_t filter_word(uint64_t hash) const { return (hash >> 32) * filter_.size() >> 32; }
  static uint64_t filter_bits(uint64_t hash) {
    uint64_t bits = 0;
    for (int shift = 0; shift < 24; shift += 6) bits |= uint64_t{1} << (hash >> shift & 63);
    return bits;
  }

  Kind kind_;
  size_t size_ = 0;
  int64_t nonzeros_ = 0;
  double energy_ = 0;
  Tuple first_cell_{};
  Tuple last_cell_{};
  Index first_time_ = ~Index{0};  // Bounds on the indexes in the last mode.
  Index last_time_ = 0;
  std::optional<Pages> memory_;  // Holds these four. Those that lookups read come first.
  std::span<Header> headers_;
  std::span<uint64_t> heads_;  // Of each block's first cell: what a search reads first.
  std::span<uint64_t> filter_;
  std::span<uint8_t> packed_;

  mutable std::once_flag tallied_;
  mutable std::map<Index, int64_t> nonzeros_by_time_;
};

using RunPointer = std::shared_ptr<const Run>;

}  // namespace tidecp::tensor

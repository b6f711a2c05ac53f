#pragma once

#include "tensor/columns/buffer.h"
#include "tensor/runs/run.h"

namespace tidecp::tensor {

// Packs pieces into a run. For one thread, and one run.
class RunBuilder {
 public:
  // `most_pieces` is only a hint, by which it sizes a filter.
  RunBuilder(Run::Kind kind, size_t most_pieces);

  // Cells must ascend. A piece that changes nothing is left out, unless it is zero: its labels have
  // rows too.
  void add(const Piece& piece) {
    for (int mode = 0; mode < kMaxModes; ++mode) index_[mode][size_] = piece.cell[mode];
    before_[size_] = piece.before;
    after_[size_] = piece.after;
    size_ += piece.before != piece.after || piece.after == 0;
    if (size_ == kBlockCells) seal_block();
  }

  // The same for rows of a table, all of which it keeps.
  void add(const Table& table, size_t first, size_t end);
  void add(const Table& table) { add(table, 0, table.size()); }

  // Null if there are no pieces.
  RunPointer finish();

 private:
  // Those of one block.
  struct Rows {
    std::array<const Index*, kMaxModes> index{};
    const double* before;
    const double* after;
    size_t size;
  };

  void seal_block();
  void add_block(const Rows& rows);

  // Also adds the counts to the run's totals, or takes them away if `sign` is negative.
  Coding encode_counts(std::span<const double> counts, int sign, uint8_t* packed);

  std::shared_ptr<Run> run_;
  Buffer<Run::Start> starts_;
  Buffer<uint8_t> packed_;
  Buffer<uint64_t> filter_;

  size_t size_ = 0;  // Of the open block.
  std::array<std::array<Index, kBlockCells>, kMaxModes> index_;
  std::array<double, kBlockCells> before_;
  std::array<double, kBlockCells> after_;
};

// A run of pieces that are already sorted and distinct.
RunPointer build_run(Run::Kind kind, std::span<const Piece> pieces);
RunPointer build_run(Run::Kind kind, const Table& table);

// A run of pieces in any order, with those of one cell joined. Null if there are none.
RunPointer sort_into_run(Run::Kind kind, const Table& table);

// Packs any number of pieces, in any order, into runs, and holds few unpacked. For one thread.
class RunSorter {
 public:
  explicit RunSorter(Run::Kind kind) : kind_(kind), table_(kind.modes) {}

  void add(const Piece& piece);

  // The pieces that are not packed yet, to which the caller may append.
  Table& table();
  bool has_packed() const { return !runs_.empty(); }

  // Returns the runs, oldest first, and starts anew.
  Runs finish();

 private:
  void flush();

  Run::Kind kind_;
  Table table_;
  Runs runs_;
};

// The pieces for which edit(piece) returns true. It may change them, but not their order.
template <class Edit>
RunPointer rewrite(const Run& run, Run::Kind kind, Edit edit) {
  RunBuilder builder(kind, run.size());
  run.for_each([&](Piece& piece) {
    if (edit(piece)) builder.add(piece);
  });
  return builder.finish();
}

}  // namespace tidecp::tensor

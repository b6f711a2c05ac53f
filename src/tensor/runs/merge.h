#pragma once

#include "tensor/runs/run.h"

namespace tidecp::tensor {

// Reads several runs as one: each cell once, ascending, from its oldest count to its newest. It
// borrows the runs, which are given oldest first.
//
// It takes some thousands of pieces at a time, and sorts them. With vectors that is quicker than to
// compare the runs' next pieces, and it costs the same however many runs there are.
class Merger {
 public:
  // Reads the cells from `from` to before `end`.
  explicit Merger(std::span<const RunPointer> runs, const Tuple& from = {},
                  const Tuple& end = kAfterAllCells);

  // Returns false at the end.
  bool next(Piece& piece) {
    if (row_ == merged_.size() && next_table() == nullptr) return false;
    piece = merged_.piece(row_++);
    return true;
  }

  // Instead of that: the next pieces, which the caller may change. Null at the end.
  Table* next_table();

 private:
  struct Cursor {
    const Run* run;
    size_t block;  // No earlier one has a cell that is still to be read.
    Tuple least;   // Nor does any such cell precede this.
    size_t end_block = 0;
  };

  // Chooses the blocks to read next, and returns the cell before which they hold everything.
  Tuple choose_blocks();

  std::vector<Cursor> cursors_;
  Tuple from_;
  Tuple end_;
  size_t blocks_at_once_ = 1;  // It grows, since some callers read only a few cells.
  Table gathered_;
  Table merged_;
  size_t row_ = 0;
};

size_t count_pieces(std::span<const RunPointer> runs);

// Every `step`th piece.
std::vector<Piece> sample_evenly(std::span<const RunPointer> runs, size_t step);

// One run in place of these, or of their cells from `from` to before `end`, which have about
// `pieces` pieces. Null if nothing is left. A stored run keeps the pieces whose changes cancel,
// since an overlay must undo the first change if only that was saved.
RunPointer merge(std::span<const RunPointer> runs, Run::Kind kind, size_t pieces,
                 const Tuple& from = {}, const Tuple& end = kAfterAllCells);

}  // namespace tidecp::tensor

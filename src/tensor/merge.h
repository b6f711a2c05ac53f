#pragma once

#include "tensor/run.h"

namespace tidecp::tensor {

// Reads several runs as one: each cell once, ascending, from its oldest count to its newest. It
// borrows the runs, which are given oldest first.
class Merger {
 public:
  // Starts at the first cell that does not precede `from`.
  explicit Merger(std::span<const RunPointer> runs, const Tuple& from = {});

  // Returns false at the end.
  bool next(Piece& piece) {
    if (heap_.empty()) return false;
    piece = *heap_.front()->at;
    while (advance() && heap_.front()->at->cell == piece.cell) piece.extend(*heap_.front()->at);
    return true;
  }

 private:
  struct Cursor {
    const Piece* at;
    const Piece* end;
    const Run* run;
    size_t block;
    Run::Pieces pieces;

    bool load(size_t next_block);
  };

  // Cursors lie in the order of their runs, so the older wins a tie.
  static bool goes_first(const Cursor* a, const Cursor* b) {
    const Tuple& cell_a = a->at->cell;
    const Tuple& cell_b = b->at->cell;
    if (head(cell_a) != head(cell_b)) return head(cell_a) < head(cell_b);
    return a < b ? !precedes(cell_b, cell_a) : precedes(cell_a, cell_b);
  }

  // Steps past the least piece, and returns whether any is left.
  bool advance() {
    Cursor* moved = heap_.front();
    if (++moved->at == moved->end && !moved->load(moved->block + 1)) {
      moved = heap_.back();
      heap_.pop_back();
      if (heap_.empty()) return false;
    }
    size_t hole = 0;
    for (size_t child = 1; child < heap_.size(); child = 2 * hole + 1) {
      child += child + 1 < heap_.size() && goes_first(heap_[child + 1], heap_[child]);
      if (goes_first(moved, heap_[child])) break;
      heap_[hole] = heap_[child];
      hole = child;
    }
    heap_[hole] = moved;
    return true;
  }

  std::unique_ptr<Cursor[]> cursors_;
  std::vector<Cursor*> heap_;
};

size_t count_pieces(std::span<const RunPointer> runs);

// Every `step`th piece.
std::vector<Piece> sample_evenly(std::span<const RunPointer> runs, size_t step);

// One run in place of these, or of their cells from `from` to before `end`, which have about
// `pieces` pieces. Null if nothing is left.
RunPointer merge(std::span<const RunPointer> runs, Run::Kind kind, size_t pieces,
                 const Tuple& from = {}, const Tuple& end = kAfterAllCells);

}  // namespace tidecp::tensor

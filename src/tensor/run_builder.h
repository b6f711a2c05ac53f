#pragma once

#include "tensor/buffer.h"
#include "tensor/run.h"

namespace tidecp::tensor {

// Packs pieces into a run. For one thread, and one run.
class RunBuilder {
 public:
  // `most_pieces` is only a hint.
  RunBuilder(Run::Kind kind, size_t most_pieces);

  // Cells must ascend. A piece that changes nothing is left out.
  void add(const Piece& piece) {
    for (int mode = 0; mode < kMaxModes; ++mode) index_[mode][size_] = piece.cell[mode];
    before_[size_] = piece.before;
    after_[size_] = piece.after;
    size_ += piece.before != piece.after;
    if (size_ == kBlockCells) seal_block();
  }

  // Null if there are no pieces.
  RunPointer finish();

 private:
  void seal_block();
  void append_numbers(const uint32_t* numbers, int column, Run::Header& header);
  void append_counts(const double* counts, int column, Run::Header& header);
  uint8_t* extend(size_t bytes);

  std::shared_ptr<Run> run_;
  Buffer<Run::Header> headers_;
  Buffer<uint8_t> packed_;
  Buffer<uint64_t> hashes_;  // The filter can be sized only at the end.

  size_t size_ = 0;  // Of the open block.
  std::array<std::array<Index, kBlockCells>, kMaxModes> index_;
  std::array<double, kBlockCells> before_;
  std::array<double, kBlockCells> after_;
};

// A run of pieces that are already sorted and distinct.
RunPointer build_run(Run::Kind kind, std::span<const Piece> pieces);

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

#include "tensor/merge.h"

#include "tensor/run_builder.h"

namespace tidecp::tensor {

bool Merger::Cursor::load(size_t next_block) {
  if (next_block == run->blocks()) return false;
  block = next_block;
  at = pieces.data();
  end = at + run->decode(block, pieces).size();
  return true;
}

Merger::Merger(std::span<const RunPointer> runs, const Tuple& from)
    : cursors_(std::make_unique_for_overwrite<Cursor[]>(runs.size())) {
  for (size_t i = 0; i < runs.size(); ++i) {
    Cursor& cursor = cursors_[i];
    cursor.run = runs[i].get();
    cursor.load(cursor.run->block_of(from));
    cursor.at = std::ranges::lower_bound(cursor.at, cursor.end, from, precedes, &Piece::cell);
    if (cursor.at != cursor.end || cursor.load(cursor.block + 1)) heap_.push_back(&cursor);
  }
  std::ranges::sort(heap_, goes_first);
}

size_t count_pieces(std::span<const RunPointer> runs) {
  size_t pieces = 0;
  for (const RunPointer& run : runs) pieces += run->size();
  return pieces;
}

std::vector<Piece> sample_evenly(std::span<const RunPointer> runs, size_t step) {
  std::vector<Piece> sample;
  size_t i = step / 2;
  for (const RunPointer& run : runs) {
    for (; i < run->size(); i += step) sample.push_back(run->at(i));
    i -= run->size();
  }
  return sample;
}

RunPointer merge(std::span<const RunPointer> runs, Run::Kind kind, size_t pieces, const Tuple& from,
                 const Tuple& end) {
  std::vector<RunPointer> inside;
  std::ranges::copy_if(runs, std::back_inserter(inside),
                       [&](const RunPointer& run) { return run->overlaps(from, end); });
  RunBuilder builder(kind, pieces);
  Merger merger(inside, from);
  for (Piece piece; merger.next(piece) && precedes(piece.cell, end);) builder.add(piece);
  return builder.finish();
}

}  // namespace tidecp::tensor

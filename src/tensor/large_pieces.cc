#include "tensor/large_pieces.h"

namespace tidecp::tensor {

Marks LargePieces::draw(const Run& run, size_t block) const {
  Marks drawn;
  if (!run.may_exceed(block, std::sqrt(least))) return drawn;
  const ValueTable& value = ValueTable::of(run.kind().values);
  const size_t size = run.block_size(block);
  // Pieces that lie at like places in different runs are told apart by their runs' salts.
  const uint64_t salt = mix(mix(seed) + run.salt()) + block * kBlockCells;
  Run::Pieces pieces;
  run.decode_counts(block, Marks::first(size), pieces);
  // No count up to this one is large. Most are that small, and need no values.
  const std::span squares(value.squares(), ValueTable::kSize);
  const double small = std::ranges::upper_bound(squares, least) - squares.begin() - 1;
  for (size_t i = 0; i < size; ++i) {
    if (std::max(std::abs(pieces[i].before), std::abs(pieces[i].after)) <= small) continue;
    const double gain = gain_of(pieces[i], value);
    if (includes(gain) && (mix(salt + i) >> 11) * 0x1p-53 < chance(gain))
      drawn.words[i / 64] |= uint64_t{1} << i % 64;
  }
  return drawn;
}

}  // namespace tidecp::tensor

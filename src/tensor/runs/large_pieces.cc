#include "tensor/runs/large_pieces.h"

namespace tidecp::tensor {

LargePieces::LargePieces(Values values, double least, double sure, uint64_t seed)
    : least_(least), sure_(sure), seed_(seed) {
  const std::span squares(ValueTable::of(values).squares(), ValueTable::kSize);
  least_count_ = std::ranges::upper_bound(squares, least) - squares.begin();
}

Marks LargePieces::draw(const Run& run, size_t block) const {
  Marks drawn;
  const Marks candidates = run.may_reach(block, least_count_);
  if (candidates.empty()) return drawn;
  const ValueTable& value = ValueTable::of(run.kind().values);
  // Pieces that lie at like places in different runs are told apart by their runs' salts.
  const uint64_t salt = mix(mix(seed_) + run.salt()) + block * kBlockCells;
  Run::Pieces pieces;
  run.decode_counts(block, candidates, pieces);
  candidates.for_each([&](size_t i) {
    const double gain = gain_of(pieces[i], value);
    if (includes(gain) && (mix(salt + i) >> 11) * 0x1p-53 < chance(gain))
      drawn.words[i / 64] |= uint64_t{1} << i % 64;
  });
  return drawn;
}

}  // namespace tidecp::tensor

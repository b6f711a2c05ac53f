#include "tensor/cells/condition.h"

#include "tensor/columns/column.h"
#include "tensor/kernels/block_kernels.h"

namespace tidecp::tensor {

Condition::Condition(int mode, LabelSet allowed, size_t labels)
    : mode_(mode),
      allowed_(std::move(allowed)),
      size_(allowed_.size()),
      share_(static_cast<double>(size_) / std::max<size_t>(labels, 1)) {
  for (Index start = 0; const uint32_t word : allowed_.words) {
    if (word != 0 && end_ == 0) first_ = start + std::countr_zero(word);
    if (word != 0) end_ = start + std::bit_width(word);
    start += 32;
  }
}

bool Condition::may_allow(Index least, Index greatest) const {
  // A block that spans more labels than this is quicker to read than to rule out.
  constexpr Index kMostSpan = 1024;
  const auto words = allowed_.words.begin();
  return greatest - least > kMostSpan ||
         std::any_of(words + least / 32, words + greatest / 32 + 1, std::identity());
}

// Two comparisons of a vector are quicker than a load for each cell.
Marks Condition::passing(const Block& block) const {
  if (end_ - first_ != size_) return cells_in(block, mode_, allowed_.words.data());
  if (size_ == 1) {
    Marks equal = numbers_like(block.index[mode_], ~0U, first_);
    equal &= Marks::first(block.size);
    return equal;
  }
  const Marks from = cells_from(block, mode_, first_);
  const Marks past = cells_from(block, mode_, end_);
  return {{from.words[0] & ~past.words[0], from.words[1] & ~past.words[1]}};
}

}  // namespace tidecp::tensor

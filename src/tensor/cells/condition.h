#pragma once

#include "tensor/labels/label_set.h"

namespace tidecp::tensor {

// Allows some of one mode's labels. Immutable.
class Condition {
 public:
  Condition(int mode, LabelSet allowed, size_t labels);

  int mode() const { return mode_; }
  double share() const { return share_; }  // Of the mode's labels that it allows.

  // Bounds on the allowed indexes: the first, and one past the last.
  Index first() const { return first_; }
  Index end() const { return end_; }

  // False only if it allows no index from `least` to `greatest`.
  bool may_allow(Index least, Index greatest) const;

  // It reads only the block's size and its indexes in that mode.
  Marks passing(const Block& block) const;

 private:
  int mode_;
  LabelSet allowed_;
  Index first_ = 0;
  Index end_ = 0;
  size_t size_;
  double share_;
};

// The cells of a block that meet every condition. It starts with only the block's size, and
// decode(mode) sets one column. If any cell passes, those of the `wanted` modes are set too.
Marks choose(std::span<const Condition> conditions, std::span<const uint8_t> wanted,
             const Block& block, auto decode) {
  Marks passed = Marks::first(block.size);
  std::array<bool, kMaxModes> is_decoded{};
  for (const Condition& condition : conditions) {
    decode(condition.mode());
    passed &= condition.passing(block);
    if (passed.empty()) return passed;
    is_decoded[condition.mode()] = true;
  }
  for (const uint8_t mode : wanted) {
    if (!is_decoded[mode]) decode(mode);
  }
  return passed;
}

}  // namespace tidecp::tensor

#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <vector>

#include "consensus/log.h"

namespace tidecp::consensus {

// The voters that a candidate, and then a leader, relies on in place of a majority that counts. It
// needs every one of them, since it cannot know which have sound disks. Any voter that is left out
// must have had the timing's patience.
class Poll {
 public:
  using Test = absl::FunctionRef<bool(NodeId)>;

  Poll() = default;
  explicit Poll(const Log& log)
      : majority_(count_voters(log.members()) / 2 + 1), has_history_(log.has_records()) {}

  // Damage that shows counts against f too, unless there is no history to lose.
  void add(NodeId voter, bool shows_damage) {
    voters_.push_back(voter);
    undamaged_ += !(shows_damage && has_history_);
  }

  bool empty() const { return voters_.empty(); }
  const std::vector<NodeId>& voters() const { return voters_; }
  bool all(Test passes) const { return std::ranges::all_of(voters_, passes); }

  // Whether those who are left out and the visibly damaged number at most f.
  bool suffices() const { return undamaged_ >= majority_; }

 private:
  std::vector<NodeId> voters_;
  size_t undamaged_ = 0;
  size_t majority_ = 1;
  bool has_history_ = false;
};

}  // namespace tidecp::consensus

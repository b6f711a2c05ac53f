#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace tidecp::control {

// The voters that a candidate, and then a leader, relies on in place of a majority that counts. It
// needs every one of them, since it cannot know which have sound disks.
class Poll {
 public:
  struct Voter {
    NodeId id;
    bool damaged;  // Visibly.
  };
  using Test = absl::FunctionRef<bool(NodeId)>;

  Poll() = default;
  Poll(std::vector<Voter> polled, size_t majority)
      : polled_(std::move(polled)), majority_(majority) {}

  bool empty() const { return polled_.empty(); }
  const std::vector<Voter>& voters() const { return polled_; }

  bool all(Test passes) const { return std::ranges::all_of(polled_, passes, &Voter::id); }

  // Whether the silent, the visibly damaged and those who fail the test number at most f.
  bool can_do_with(Test passes) const {
    return std::ranges::count_if(polled_, [&](const Voter& voter) {
             return !voter.damaged && passes(voter.id);
           }) >= majority_;
  }

  // Goes on without those who fail the test, if it can. They must have had the timing's patience.
  void narrow_to(Test passes) {
    if (!can_do_with(passes)) return;
    std::erase_if(polled_, [&](const Voter& voter) { return !passes(voter.id); });
  }

 private:
  std::vector<Voter> polled_;
  size_t majority_ = 0;
};

}  // namespace tidecp::control

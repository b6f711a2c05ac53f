#pragma once

#include "base/team.h"
#include "partition/placement.h"

namespace tidecp::engine {

// The seat of each position's owner, mostly by its leading bits alone. It borrows both arguments.
class SeatFinder {
 public:
  SeatFinder(const partition::Placement& placement, const Team& team);

  size_t operator()(Position at) const {
    const uint16_t seat = by_prefix_[at >> shift_];
    return seat != kSeveral ? seat : team_.seat_of(placement_.owner_at(at));
  }

 private:
  static constexpr uint16_t kSeveral = UINT16_MAX;

  const partition::Placement& placement_;
  const Team& team_;
  const int shift_;
  std::vector<uint16_t> by_prefix_;
};

}  // namespace tidecp::engine

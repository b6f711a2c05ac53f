#include "engine/attempt/seat_finder.h"

#include <algorithm>
#include <bit>

namespace tidecp::engine {
namespace {

// About eight for each tile, as long as the table fits a core's cache.
int prefix_bits(size_t tiles) { return std::clamp<int>(std::bit_width(tiles) + 3, 13, 18); }

}  // namespace

SeatFinder::SeatFinder(const partition::Placement& placement, const Team& team)
    : placement_(placement),
      team_(team),
      shift_(64 - prefix_bits(placement.size())),
      by_prefix_(size_t{1} << (64 - shift_), kSeveral) {
  const Position rest = ~Position{0} >> (64 - shift_);
  for (size_t tile = 0; tile < placement.size(); ++tile) {
    const auto [first, last] = placement.range(tile);
    const size_t end = (last >> shift_) + ((last & rest) == rest);
    const size_t seat = team.seat_of(placement.owner(tile));
    for (size_t i = (first >> shift_) + ((first & rest) != 0); i < end; ++i) by_prefix_[i] = seat;
  }
}

}  // namespace tidecp::engine

#include "node/departure.h"

#include <gtest/gtest.h>

namespace tidecp::node {
namespace {

TEST(Departure, EachMoveHasItsTime) {
  const std::vector<std::pair<Parting, Move>> cases = {
      {{.leads = true, .duties = 9}, Move::kAnnounce},
      {{.is_announced = true, .leads = true, .duties = 9}, Move::kAbdicate},
      {{.is_announced = true, .leads = true}, Move::kAbdicate},
      {{.is_announced = true, .duties = 1}, Move::kWait},
      {{.is_announced = true}, Move::kLeave},
      {{.has_arrived = false}, Move::kAbandon},
      {{.others_suffice = false, .duties = 9}, Move::kAbandon},
      {{.is_leaderless = true, .is_announced = true, .duties = 9}, Move::kAbandon},
      {{.is_stalled = true, .is_announced = true, .leads = true}, Move::kAbandon}};
  for (size_t i = 0; i < cases.size(); ++i)
    EXPECT_EQ(next_move(cases[i].first), cases[i].second) << i;
}

}  // namespace
}  // namespace tidecp::node

#include "cp/solve/sums.h"

#include <gtest/gtest.h>

#include "tools/study/thread_team.h"

namespace tidecp::cp {
namespace {

TEST(Sums, AddsSymmetricSparseAndOblongMatrices) {
  const auto parts_of = [](size_t seat) {
    PerMode parts{Small::Zero(11, 11), Small::Constant(3, 20, seat)};
    parts[0](seat, 10) = parts[0](10, seat) = 1.5;
    if (seat == 2) parts[0](4, 9) = -7;
    return parts;
  };
  PerMode wanted = parts_of(0);
  for (size_t seat = 1; seat < 5; ++seat) {
    for (size_t i = 0; i < 2; ++i) wanted[i] += parts_of(seat)[i];
  }
  const study::Traffic traffic = study::run_team(5, [&](Team& team) {
    PerMode parts = parts_of(team.seat());
    sum_over(team, {&parts[0], &parts[1]});
    EXPECT_EQ(parts, wanted);
  });
  EXPECT_EQ(traffic.collectives, 2);
}

}  // namespace
}  // namespace tidecp::cp

#include "intake/refused_cells.h"

#include <gtest/gtest.h>

namespace tidecp::intake {
namespace {

TEST(RefusedCells, ACellCountsOnceWhereverItIsRefused) {
  for (const int64_t cells : {7, 100'000}) {
    tensor::Entries entries(2);
    for (int64_t i = 0; i < 3 * cells; ++i) {
      entries.append({{0, static_cast<uint64_t>(i % cells)}, {0, 5}}, 1);
    }
    RefusedCells one;
    one.add(entries);
    RefusedCells both = one;
    both.add(one);
    EXPECT_LE(both.by_time().at({0, 5}), cells);
    EXPECT_GT(both.by_time().at({0, 5}), 0.6 * cells);
  }
}

TEST(RefusedCells, EnoughBinsCountForAYearOfHoursToCrossAGap) {
  constexpr uint64_t kBins = 365 * 24 / 8;
  tensor::Entries entries(2);
  for (uint64_t time = 0; time < kBins; ++time) entries.append({{0, 1}, {0, time}}, 1);
  RefusedCells refused;
  refused.add(entries);
  EXPECT_EQ(refused.by_time().size(), kBins);
}

}  // namespace
}  // namespace tidecp::intake

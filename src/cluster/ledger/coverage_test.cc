#include "cluster/ledger/coverage.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tidecp::ledger {
namespace {

Coverage ranges_of(const std::set<BatchId>& ids) {
  Coverage coverage;
  for (const BatchId& id : ids) {
    auto& ranges = coverage[id.producer];
    if (ranges.empty() || ranges.back().second + 1 != id.seq) ranges.emplace_back(id.seq, id.seq);
    ranges.back().second = id.seq;
  }
  return coverage;
}

TEST(Coverage, FollowsASetAtBothEndsOfTheNumbers) {
  std::mt19937_64 random(1);
  std::set<BatchId> ids;
  Coverage coverage;
  for (int step = 0; step < 5000; ++step) {
    const BatchId id{random() % 2 == 0 ? "a" : "b", random() % 12 - 6};
    ASSERT_EQ(covers(coverage, id), ids.contains(id));
    if (ids.insert(id).second) {
      insert(coverage[id.producer], id.seq);
    } else {
      ids.erase(id);
      erase(coverage[id.producer], id.seq, id.seq);
      if (coverage[id.producer].empty()) coverage.erase(id.producer);
    }
    ASSERT_EQ(coverage, ranges_of(ids));
  }
}

TEST(Coverage, ErasesAStretch) {
  SeqRanges ranges{{0, 9}, {20, 29}};
  erase(ranges, 3, 6);
  erase(ranges, 20, 29);
  EXPECT_EQ(ranges, (SeqRanges{{0, 2}, {7, 9}}));
}

}  // namespace
}  // namespace tidecp::ledger

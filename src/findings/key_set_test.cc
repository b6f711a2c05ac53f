#include "findings/key_set.h"

#include <gtest/gtest.h>

#include "findings/networks.h"
#include "findings/policy.h"

namespace tidecp::findings {
namespace {

TEST(KeySet, HoldsExactlyItsKeys) {
  const std::vector<Key> keys{{0, 0}, {0, 1}, {0, 3}, {0, ~0ULL}, {1, 0}, {~0ULL, ~0ULL}};
  const KeySet set = KeySet::of(keys);
  EXPECT_TRUE(set.is_exact);
  EXPECT_EQ(set.ranges().size(), 4);
  for (const Key key : keys) EXPECT_TRUE(Networks::of(set.ranges()).contains(key));
  for (const Key key : {Key{0, 2}, Key{0, 4}, Key{1, 1}})
    EXPECT_FALSE(Networks::of(set.ranges()).contains(key));
}

TEST(KeySet, LosesNoKeyWhenItHasTooManyRanges) {
  std::vector<Key> keys(2 * kPolicy.most_ranges);
  for (uint64_t i = 0; i < keys.size(); ++i) keys[i] = {0, mix(i)};
  make_distinct(keys);
  const KeySet set = KeySet::of(keys);
  EXPECT_FALSE(set.is_exact);
  EXPECT_LE(set.ranges().size(), kPolicy.most_ranges);
  const Networks all = Networks::of(set.ranges());
  EXPECT_TRUE(std::ranges::all_of(keys, [&](Key key) { return all.contains(key); }));
}

}  // namespace
}  // namespace tidecp::findings

#include "base/ranges.h"

#include <gtest/gtest.h>

namespace tidecp {
namespace {

constexpr Position kLast = ~Position{0};
constexpr std::array<Range, 5> kParts{{{0, 0}, {1, 9}, {10, 10}, {11, kLast - 1}, {kLast, kLast}}};

std::vector<Range> chosen(unsigned bits, bool joined) {
  std::vector<Range> ranges;
  for (size_t i = 0; i < kParts.size(); ++i) {
    if ((bits >> i & 1) == 0) continue;
    if (joined && !ranges.empty() && ranges.back().last + 1 == kParts[i].first) {
      ranges.back().last = kParts[i].last;
    } else {
      ranges.push_back(kParts[i]);
    }
  }
  return ranges;
}

TEST(Ranges, AgreeWithSetsOfBits) {
  for (unsigned a = 0; a < 32; ++a) {
    for (unsigned b = 0; b < 32; ++b) {
      EXPECT_EQ(intersection(chosen(a, true), chosen(b, false)), chosen(a & b, false));
      EXPECT_EQ(difference(chosen(a, true), chosen(b, false)), chosen(a & ~b, true));
    }
    for (size_t i = 0; i < kParts.size(); ++i) {
      EXPECT_EQ(contains(chosen(a, true), kParts[i].first), (a >> i & 1) != 0);
      EXPECT_EQ(contains(chosen(a, true), kParts[i].last), (a >> i & 1) != 0);
    }
  }
}

}  // namespace
}  // namespace tidecp

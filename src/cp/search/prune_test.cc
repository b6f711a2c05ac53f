#include "cp/search/prune.h"

#include <gtest/gtest.h>

namespace tidecp::cp {
namespace {

PerMode grams_of(const PerMode& factors) {
  PerMode grams;
  for (const Small& factor : factors) grams.push_back(factor.transpose() * factor);
  return grams;
}

// Components 0 and 1 are even blends of a pattern of weight 10 and one of weight 1, and component 2
// has weight 3. The blends are orthogonal, so by weight each is far stronger than component 2.
PerMode blended() {
  const double half = std::sqrt(0.5);
  return {Small{{half, half, 0}, {half, -half, 0}, {0, 0, 1}},
          Small{{10 * half, 10 * half, 0}, {half, -half, 0}, {0, 0, 3}},
          Small{{1, 1, 0}, {0, 0, 1}}};
}

TEST(Prune, SeesTheFaintPatternInsideABlend) {
  const std::vector<double> found = losses(grams_of(blended()));
  EXPECT_LT(found[0], 2);
  EXPECT_NEAR(found[2], 9, 1e-3);

  PerMode factors = blended();
  const PerMode mix = prune(grams_of(factors), 2, 0);
  for (size_t mode = 0; mode < mix.size(); ++mode) factors[mode] *= mix[mode];
  EXPECT_NEAR(hadamard(grams_of(factors)).sum(), 100 + 9, 0.05);
}

// Components 0 and 1 split a matrix with singular values 10 and 1 so that neither can stand in for
// the other by a change in one mode. Component 2 has weight 1.5.
TEST(Prune, MergesTwoHalvesOfOnePattern) {
  PerMode factors{Small::Identity(3, 3), Small::Identity(3, 3), Small{{1, 1, 0}, {0, 0, 1.5}}};
  factors[0].topLeftCorner(2, 2) = Small{{10, 10}, {3, -3}};
  factors[1].topLeftCorner(2, 2) = Small{{0.5, 0.5}, {1.0 / 6, -1.0 / 6}};
  EXPECT_NEAR(losses(grams_of(factors))[0], 1, 0.01);

  const PerMode mix = prune(grams_of(factors), 2, 0);
  for (size_t mode = 0; mode < mix.size(); ++mode) factors[mode] *= mix[mode];
  EXPECT_NEAR(hadamard(grams_of(factors)).sum(), 100 + 2.25, 0.05);
}

TEST(Prune, MergesTwinsAndLeavesTheSpareColumnEmpty) {
  PerMode factors(3, Small{{1, 1}, {2, 2}});
  const double energy = hadamard(grams_of(factors)).sum();
  const PerMode mix = prune(grams_of(factors), 2, 1e-6);
  for (size_t mode = 0; mode < mix.size(); ++mode) factors[mode] *= mix[mode];
  const Small overlap = hadamard(grams_of(factors));
  EXPECT_NEAR(overlap(0, 0) / energy, 1, 1e-3);
  EXPECT_EQ(overlap(1, 1), 0);
}

}  // namespace
}  // namespace tidecp::cp

#include "tools/bench/factors.h"

#include <gtest/gtest.h>

#include "tools/generator/tally.h"

namespace tidecp::bench {
namespace {

// A component for each of the first cells models those exactly, and leaves the others whole.
TEST(RecomputedFit, MatchesAModelOfKnownResidual) {
  constexpr size_t kRank = 40;
  const generator::Stream stream({.entries = 600, .batch_entries = 100, .hours = 2});
  generator::Tally tally;
  for (uint64_t number = 0; number < 4; ++number) tally.add(stream.batch(number));
  std::vector<Factor> factors(flows::kFlowModes);
  for (int mode = 0; mode < flows::kFlowModes; ++mode) {
    factors[mode] = {tally.labels(mode), std::vector<float>(tally.labels(mode).size() * kRank)};
  }
  std::vector<double> weights;
  double energy = 0;
  double residual = 0;
  for (const auto& [index, count] : tally.cells()) {
    const double value = std::log1p(count);
    energy += value * value;
    if (weights.size() == kRank) {
      residual += value * value;
      continue;
    }
    for (int mode = 0; mode < flows::kFlowModes; ++mode)
      factors[mode].rows[index[mode] * kRank + weights.size()] = 1;
    weights.push_back(value);
  }
  EXPECT_NEAR(recompute_fit(stream, 4, {}, tensor::Values::kLog1p, weights, factors).fit,
              1 - std::sqrt(residual / energy), 1e-9);
  EXPECT_THROW(recompute_fit(stream, 6, {}, tensor::Values::kLog1p, weights, factors), Error);
}

// The model is a constant on the cells of one server.
TEST(RecomputedFit, ASampleErrsByAboutItsStatedError) {
  constexpr int kSeeds = 20;
  double squares = 0;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    const generator::Stream stream({.seed = seed, .entries = 100'000, .hours = 2});
    generator::Tally tally;
    for (uint64_t number = 0; number < 10; ++number) tally.add(stream.batch(number));
    const generator::Campaign& service = *std::ranges::find(
        stream.campaigns(), generator::Kind::kService, &generator::Campaign::kind);
    std::vector<Factor> factors(flows::kFlowModes);
    for (int mode = 0; mode < flows::kFlowModes; ++mode) {
      factors[mode] = {tally.labels(mode), std::vector<float>(tally.labels(mode).size())};
    }
    for (const auto& [index, count] : tally.cells()) {
      if (tally.labels(flows::kDst)[index[flows::kDst]] != service.destinations[0]) continue;
      for (int mode = 0; mode < flows::kFlowModes; ++mode) factors[mode].rows[index[mode]] = 1;
    }
    const auto fit = [&](uint64_t entries) {
      return recompute_fit(stream, 10, {}, tensor::Values::kLog1p, {2}, factors, entries);
    };
    const RecomputedFit exact = fit(100'000);
    const RecomputedFit sampled = fit(10'000);
    EXPECT_EQ(exact.standard_error, 0);
    EXPECT_EQ(sampled.one_cell_in, 10);
    squares += std::pow((sampled.fit - exact.fit) / sampled.standard_error, 2);
  }
  EXPECT_NEAR(std::sqrt(squares / kSeeds), 1, 0.5);
}

}  // namespace
}  // namespace tidecp::bench

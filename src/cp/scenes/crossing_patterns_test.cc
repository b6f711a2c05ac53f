// Patterns that are each too weak for a component, and far too weak to break the promise alone, but
// which cross so that fewer components hold them all.

#include "cp/fixtures_test.h"

namespace tidecp::cp {
namespace {

constexpr int kRank = 24;
constexpr uint64_t kHours = 10;
constexpr uint64_t kLargeCells = 30'000;  // Of the one large service.
constexpr uint64_t kSmallCells = 400;     // Of each of the others.

struct Scene {
  const char* name;
  uint64_t victims;     // Of each attacker. It scans their ports, and each is flooded on one port.
  bool sweeps;          // Whether it also sweeps that port.
  bool calls;           // Whether it has called the first victim on that port in each earlier hour.
  uint64_t cells;       // The energy of each such pattern.
  uint64_t decoys = 0;  // Sweeps that cross nothing, and are stronger.
  uint64_t hours = 1;   // Of each scan. Longer ones of each kind start an hour apart.
  uint64_t slow = 0;    // The hours of the sweep, if it alone lasts longer.

  uint64_t patterns() const { return 2 * victims + sweeps + calls; }
  uint64_t columns() const { return victims + 1; }
  uint64_t attackers() const { return (kRank - 1) / columns(); }
};

std::ostream& operator<<(std::ostream& out, const Scene& scene) { return out << scene.name; }

tensor::Entries calls_of(uint64_t service) {
  tensor::Entries flows(4);
  const uint64_t base = 10'000 * service;
  for (uint64_t i = 0; i < (service == 1 ? kLargeCells : kSmallCells); ++i) {
    flows.append(
        {key(base + i / kHours / 5), key(base + i / kHours % 5), key(443), key(i % kHours)}, 1);
  }
  return flows;
}

tensor::Entries usual_traffic() {
  tensor::Entries flows(4);
  for (uint64_t hour = 0; hour < kHours; ++hour) flows.append(noise(10'000, hour, 2000, hour));
  for (uint64_t service = 1; service <= kRank; ++service) flows.append(calls_of(service));
  return flows;
}

tensor::Entries attacks(const Scene& scene) {
  tensor::Entries flows(4);
  uint64_t unused = 1'000'000;
  const auto scan = [&](std::array<uint64_t, 3> labels, int mode, uint64_t cells) {
    const uint64_t hours = mode == 1 ? std::max(scene.slow, scene.hours) : scene.hours;
    for (uint64_t i = 0; i < cells; ++i) {
      if (i % hours == 0) labels[mode] = ++unused;
      const uint64_t hour = kHours - 1 - i % hours - (scene.hours > 1 ? mode : 0);
      flows.append({key(labels[0]), key(labels[1]), key(labels[2]), key(hour)}, 1);
    }
  };
  for (uint64_t i = 0; i < scene.attackers(); ++i) {
    std::array crossing{++unused, ++unused, ++unused};
    if (scene.sweeps) scan(crossing, 1, scene.cells);
    for (uint64_t hour = 0; scene.calls && hour + 1 < kHours; ++hour) {
      flows.append({key(crossing[0]), key(crossing[1]), key(crossing[2]), key(hour)},
                   std::sqrt(scene.cells / (kHours - 1.0)));
    }
    for (uint64_t victim = 0; victim < scene.victims; ++victim) {
      scan(crossing, 0, scene.cells);
      scan(crossing, 2, scene.cells);
      crossing[1] = ++unused;
    }
  }
  for (uint64_t i = 0; i < scene.decoys; ++i) scan({++unused, 0, ++unused}, 1, kSmallCells - 10);
  return flows;
}

// The fit of the first model that covers the attacks, over that of one that holds this energy.
double share_of_planted_fit(const Scene& scene, double planted) {
  Replay replay({.settings = {.rank = kRank, .effort = 0},
                 .values = tensor::Values::kLog1p,
                 .members = 1 + scene.victims % 3});
  for (tensor::Entries flows : {usual_traffic(), attacks(scene)}) {
    for (auto& value : flows.counts) value = std::expm1(value);
    replay.ingest(flows);
  }
  const double all = replay.summary().energy;
  return replay.exact_fit() / fit(all - planted, all);
}

class CrossingPatternsTest : public testing::TestWithParam<Scene> {};
INSTANTIATE_TEST_SUITE_P(Shapes, CrossingPatternsTest,
                         testing::Values(Scene{"FourInTwo", 1, true, true, 260},
                                         Scene{"FourInThree", 2, false, false, 380},
                                         Scene{"FiveInThree", 2, true, false, 310},
                                         Scene{"EightInFour", 3, true, true, 260},
                                         Scene{"NineInFive", 4, true, false, 290},
                                         Scene{"AmongDecoys", 1, true, false, 350, 100}),
                         testing::PrintToStringParamName());

TEST_P(CrossingPatternsTest, TheFirstVersionThatCoversThemKeepsThePromise) {
  if (tested_kind() != factors::Kind::kSigned) GTEST_SKIP() << "its components cancel";
  const Scene& scene = GetParam();
  const double planted = kLargeCells + scene.attackers() * scene.patterns() * scene.cells +
                         (kRank - 1) % scene.columns() * kSmallCells;
  EXPECT_GE(share_of_planted_fit(scene, planted), kPromisedRatio);
}

// Two components hold four fifths of three such scans.
TEST(CrossingPatterns, NeedNotStartTogether) {
  if (tested_kind() != factors::Kind::kSigned) GTEST_SKIP() << "its components cancel";
  const Scene scene{"", 1, true, false, 384, 0, 6};
  const double planted = kLargeCells + scene.attackers() * 2.4 * scene.cells + kSmallCells;
  EXPECT_GE(share_of_planted_fit(scene, planted), kPromisedRatio);
}

// Two components hold the three scans as far as one column of time does. That is the largest
// eigenvalue of the cosines of their hours.
TEST(CrossingPatterns, NeedShareOnlyOneHour) {
  if (tested_kind() != factors::Kind::kSigned) GTEST_SKIP() << "its components cancel";
  for (const uint64_t slow : {3, 4, 6, 10}) {
    const Scene scene{.victims = 1, .sweeps = true, .cells = kSmallCells - 4, .slow = slow};
    const double scans = (3 + std::sqrt(1 + 8.0 / slow)) / 2;
    const double planted = kLargeCells + scene.attackers() * scans * scene.cells + kSmallCells;
    EXPECT_GE(share_of_planted_fit(scene, planted), kPromisedRatio) << slow;
  }
}

// As many equal services as components. A late log then has three or four patterns through one
// cell, each along its own mode and a little weaker than a service. Two components hold them all.
void expect_promise_for_a_drawn_crossing(uint64_t seed, uint64_t cells) {
  std::mt19937_64 random(seed);
  const uint64_t rank = 4 + random() % 5;
  const uint64_t hours = 40 + random() % 21;
  const uint64_t clients = cells / rank / hours / 32;
  tensor::Entries usual(4);
  for (uint64_t service = 0; service < rank; ++service) {
    for (uint64_t i = 0; i < 32 * hours * clients; ++i) {
      usual.append({key(100'000 * service + i / 32 / hours), key(100 * service + i / hours % 32),
                    key(8080), key(i % hours)},
                   1);
    }
  }
  const double service = 32.0 * hours * clients;
  const uint64_t spared = random() % 5;  // The mode with no pattern, if any.
  tensor::Entries late(4);
  double planted = (rank - 2) * service;
  for (uint64_t mode = 0; mode < 4; ++mode) {
    if (mode == spared) continue;
    const uint64_t length = mode == kTime ? hours : 500 + random() % 1500;
    const double energy = (0.85 + 0.001 * (random() % 100)) * service;
    planted += energy;
    for (uint64_t i = 0; i < length; ++i) {
      std::array cell{key(9'000'000), key(9'000'000), key(4444), key(hours / 2)};
      cell[mode] = key(mode == kTime ? i : 10'000'000 + i);
      late.append(cell, std::sqrt(energy / length));
    }
  }
  Replay replay({.settings = {.rank = static_cast<int>(rank), .effort = 0},
                 .values = tensor::Values::kCount,
                 .members = 1 + seed % 3,
                 .seed = seed});
  replay.ingest(usual);
  replay.ingest(late);
  // ALS only creeps towards that, and refits end with 0.97 of those patterns.
  planted -= 0.03 * (planted - (rank - 2) * service);
  const double all = replay.summary().energy;
  EXPECT_GE(replay.exact_fit(), kPromisedRatio * fit(all - planted, all)) << seed;
}

TEST(CrossingPatterns, MayRunAlongAnyModes) {
  if (tested_kind() != factors::Kind::kSigned) GTEST_SKIP() << "its components cancel";
  for (uint64_t seed = 1; seed <= 12; ++seed) expect_promise_for_a_drawn_crossing(seed, 60'000);
}

TEST(CrossingPatterns, MayRunAlongAnyModesOfALargeTensor) {
  if (tested_kind() != factors::Kind::kSigned) GTEST_SKIP() << "its components cancel";
  expect_promise_for_a_drawn_crossing(13, 2'300'000);
}

// The same for one such group in every eight components. Returns the fit over the planted one.
double fit_of_crossings_side_by_side(uint64_t rank, uint64_t seed) {
  constexpr uint64_t kHours = 48;
  constexpr double kService = 8 * kHours;
  std::mt19937_64 random(seed);
  tensor::Entries usual(4);
  for (uint64_t i = 0; i < rank * kService; ++i)
    usual.append(
        {key(i / kHours / 4), key(i / kHours / 8 * 4 + i / kHours % 4), key(8080), key(i % kHours)},
        1);

  tensor::Entries late(4);
  double planted = 0;
  for (uint64_t group = 0; group < rank / 8; ++group) {
    const Key crossing = key(1'000'000 * (group + 1));
    const uint64_t hour = random() % kHours;
    const uint64_t spared = random() % 5;
    for (uint64_t mode = 0; mode < 4; ++mode) {
      if (mode == spared) continue;
      const uint64_t length = mode == kTime ? kHours : 100 + random() % 200;
      const double energy = (0.85 + 0.001 * (random() % 100)) * kService;
      planted += 0.97 * energy;
      for (uint64_t i = 0; i < length; ++i) {
        std::array cell{crossing, crossing, crossing, key(hour)};
        cell[mode] = key(mode == kTime ? i : crossing.low + 1 + i);
        late.append(cell, std::sqrt(energy / length));
      }
    }
  }
  Replay replay({.settings = {.rank = static_cast<int>(rank), .effort = 0},
                 .values = tensor::Values::kCount,
                 .seed = seed});
  replay.ingest(usual);
  replay.ingest(late);
  const double all = replay.summary().energy;
  return replay.exact_fit() / fit(all - planted - 0.75 * rank * kService, all);
}

// At such a rank a search has few random starts.
TEST(CrossingPatterns, MayBeManyAtAHighRank) {
  if (tested_kind() != factors::Kind::kSigned) GTEST_SKIP() << "its components cancel";
  EXPECT_GE(fit_of_crossings_side_by_side(64, 1), kPromisedRatio);
}

// One component holds four ninths of three such scans, with no need to cancel.
TEST(CrossingPatterns, ShareOneComponentIfThatHoldsMoreThanAService) {
  if (tested_kind() == factors::Kind::kSigned) GTEST_SKIP() << "two components hold far more";
  for (const uint64_t cells : {kSmallCells - 10, kSmallCells + 20}) {
    const Scene scene{"", 1, true, false, cells};
    const double planted = kLargeCells + scene.attackers() * cells * 4.0 / 3 +
                           (kRank - 1 - scene.attackers()) * kSmallCells;
    EXPECT_GE(share_of_planted_fit(scene, planted), kPromisedRatio) << cells;
  }
}

// What a blend leaves unexplained outweighs a service, but only with negative entries.
TEST(CrossingPatterns, ThatHaveComponentsAreBlendedBesideOlderBlends) {
  if (tested_kind() == factors::Kind::kSigned) GTEST_SKIP() << "two components hold far more";
  Replay replay({.settings = {.rank = 8, .effort = 0}, .values = tensor::Values::kBinary});
  tensor::Entries usual(4);
  for (uint64_t service = 2; service < 10; ++service) usual.append(calls_of(service));
  replay.ingest(usual);
  double planted = 8 * kSmallCells;
  uint64_t unused = 1'000'000;
  for (const uint64_t cells : {450, 440, 430, 410}) {
    tensor::Entries flows(4);
    const uint64_t crossing = ++unused;
    for (uint64_t i = 0; i < 3 * cells; ++i) {
      const auto label = [&](uint64_t mode) { return key(mode == i % 3 ? ++unused : crossing); };
      flows.append({label(0), label(1), label(2), key(kHours - 1)}, 1);
    }
    replay.ingest(flows);
    planted += cells * 4.0 / 3 - kSmallCells;
  }
  EXPECT_NEAR(replay.summary().energy - residual_energy(replay.summary()), planted, 50);
}

}  // namespace
}  // namespace tidecp::cp

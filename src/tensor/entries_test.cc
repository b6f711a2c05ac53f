#include "tensor/entries.h"

#include <gtest/gtest.h>

#include "tensor/test_data.h"

namespace tidecp::tensor {
namespace {

Entries round_trip(const Entries& entries) { return wire::decode<Entries>(wire::encode(entries)); }

// Random hosts and ports in two hours. One host in `ipv6_one_in` has a random IPv6 address.
double bytes_per_flow(uint64_t ipv6_one_in) {
  std::mt19937_64 random(1);
  const auto host = [&] {
    return random() % ipv6_one_in == 0 ? Key{random(), random()}
                                       : Key{0, 0xffff00000000 | random() >> 32};
  };
  Entries entries;
  for (int i = 0; i < 10'000; ++i) {
    entries.append(
        {host(), host(), {0, random() % 65536}, {0, 1'767'225'600 + random() % 2 * 3600}},
        1 + i % 16);
  }
  EXPECT_EQ(round_trip(entries), entries);
  return wire::encode(entries).size() / 10'000.0;
}

TEST(Entries, SurviveTheWire) {
  std::mt19937_64 random(1);
  EXPECT_EQ(round_trip(Entries()), Entries());
  for (int modes = kMinModes; modes <= kMaxModes; ++modes) {
    for (const size_t size : {0, 1, 127, 128, 129, 5000}) {
      for (const size_t labels : {1, 30, 1'000'000}) {
        Entries entries = random_entries(random, modes, size, labels);
        if (labels == 1) std::ranges::fill(entries.counts, 1);
        if (labels == 30 && size > 2)
          std::ranges::copy(std::array{-0.25, 1e300, 0x1p40}, entries.counts.begin());
        EXPECT_EQ(round_trip(entries), entries);
      }
    }
  }
}

TEST(Entries, AreSmallOnTheWire) {
  EXPECT_LT(bytes_per_flow(~uint64_t{0}), 11);
  EXPECT_LT(bytes_per_flow(20), 15);
}

TEST(Entries, RefuseDamagedBytes) {
  std::mt19937_64 random(1);
  const Bytes bytes = wire::encode(random_entries(random, 4, 300, 500));
  EXPECT_GT(refusals_of_damage(bytes, wire::decode<Entries>), 500);
}

TEST(Entries, DigestDependsOnlyOnTheSummedCounts) {
  std::mt19937_64 random(1);
  const Entries entries = random_entries(random, 4, 1000, 4);
  Entries summed = entries_of(counts_of(entries), 4);
  ASSERT_LT(summed.size(), entries.size());
  EXPECT_EQ(summed.digest(), entries.digest());
  summed.counts[0] += 1;
  EXPECT_NE(summed.digest(), entries.digest());
  summed.counts[0] -= 1;
  std::swap(summed.keys[0], summed.keys[1]);
  EXPECT_NE(summed.digest(), entries.digest());
}

TEST(Entries, ScatterByPosition) {
  std::mt19937_64 random(1);
  const Entries entries = random_entries(random, 4, 1000, 100);
  std::vector<Entries> expected(3, Entries(4));
  for (size_t i = 0; i < entries.size(); ++i) {
    const size_t part = entries.position(i, Atom::kFibre) % 5;
    const auto& keys = entries.keys;
    if (part < 3)
      expected[part].append({keys[0][i], keys[1][i], keys[2][i], keys[3][i]}, entries.counts[i]);
  }
  EXPECT_EQ(entries.scatter(3, Atom::kFibre, [](Position position) { return position % 5; }),
            expected);
}

}  // namespace
}  // namespace tidecp::tensor

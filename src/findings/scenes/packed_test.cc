#include "findings/packed.h"

#include <gtest/gtest.h>

#include "findings/revise/growth.h"
#include "findings/rules/beacons.h"
#include "findings/scenes/traffic_test.h"

namespace tidecp::findings {
namespace {

// Keys that lie next to each other, far apart, and at the ends of their range.
std::vector<Key> some_keys(std::mt19937_64& random, size_t most) {
  std::vector<Key> keys;
  for (size_t left = 1 + random() % most; left > 0; --left) {
    const std::array choices{ipv4(random() % 40),     ipv4(random()),
                             Key{random(), random()}, Key{0, random()},
                             Key{0, random() % 3},    Key{~0ULL, ~(random() % 3)}};
    keys.push_back(choices[random() % choices.size()]);
  }
  make_distinct(keys);
  return keys;
}

Finding some_finding(std::mt19937_64& random) {
  std::vector<Key> hosts = some_keys(random, 1 << random() % 10);
  Finding it{.kind = static_cast<Kind>(random() % 3),
             .score = 0.5,
             .reason = "Tried 1,000 ports of one host, and more.",
             .src = {kAttacker},
             .port = {{0, random() % 65536}},
             .hours = {{0, 7200}, {0, 10800}, {0, 10800 + 60 * (1 + random() % 99)}},
             .first_seen = {0, 3600 * (random() % 3)},
             .sources = 1,
             .destinations = hosts.size(),
             .ports = 1,
             .flows = 12.5,
             .components = {random()},
             .detail = {KeySet::of(hosts), {}, "targets", "", true, 60}};
  it.detail.ports = KeySet::of(it.port);
  if (random() % 2 == 0) std::ranges::shuffle(hosts, random);
  it.dst.assign(hosts.begin(), hosts.begin() + std::min<ptrdiff_t>(std::ssize(hosts), 256));
  if (it.kind == Kind::kBeacon) {
    std::swap(it.src, it.dst);
    std::swap(it.sources, it.destinations);
  }
  return it;
}

TEST(Packed, GivesBackEveryFindingAndItsSummaryMissesNoHost) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const Finding finding = some_finding(random);
    const Packed packed = Packed::of(finding);
    ASSERT_EQ(packed.unpack(), finding) << seed;
    const Packed summary = packed.shortened();
    EXPECT_EQ(summary.subject(), finding.subject());
    EXPECT_EQ(summary.components(), finding.components);
    EXPECT_TRUE(summary.has_port(finding.port[0]));
    EXPECT_FALSE(summary.has_port({0, finding.port[0].low + 1}));
    EXPECT_FALSE(packed.names_any(networks("203.0.113.9")));
    for (const Key host : keys_of(finding.detail.hosts.ranges(), SIZE_MAX))
      ASSERT_TRUE(summary.names_any(Networks::of({}, {&host, 1}))) << seed;
    EXPECT_TRUE(Growth::between(summary.unpack(), finding).empty()) << seed;
  }
}

TEST(Packed, AUsualFindingIsSmall) {
  Traffic traffic;
  traffic.add_port_scan(kVictim, 1, 1000, 490'000);
  for (uint32_t host = 1; host < 255; ++host)
    traffic.add(kAttacker, ipv4(0x0a010100 + host), 22, 490'000);
  for (uint64_t hour = 0; hour < 24; ++hour) traffic.add(ipv4(1), ipv4(2), 443, 490'000 + hour, 12);
  const std::vector<Finding> found = traffic.survey();
  ASSERT_EQ(found.size(), 3);
  for (const Finding& it : found) EXPECT_LT(Packed::of(it).bytes(), 160) << it.reason;
}

TEST(Packed, AShortenedBeaconIsHiddenOnlyWithAllItsCallers) {
  Traffic traffic;
  for (uint32_t i = 0; i < 100; ++i) traffic.add_calls(ipv4(0x0a010100 + i), kVictim, {12, 12, 12});
  const Finding summary = Packed::of(traffic.survey().at(0)).shortened().unpack();
  EXPECT_FALSE(summary.detail.hosts.is_exact);
  Finding rest = summary;
  EXPECT_TRUE(hide(rest, networks("10.1.1.0/26")));
  rest = summary;
  EXPECT_FALSE(hide(rest, networks("10.1.1.0/25")));
}

}  // namespace
}  // namespace tidecp::findings

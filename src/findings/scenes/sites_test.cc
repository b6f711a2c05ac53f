#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "findings/quick/quick_survey.h"
#include "findings/scenes/traffic_test.h"

namespace tidecp::findings {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Key kServer = ipv4(0xcb007109);

TEST(Sites, TargetsAtSeveralDoNotAddUpToAScan) {
  Traffic traffic;
  for (const char* site : {"a", "b", "c", "d"}) {
    for (uint32_t host = 0; host < 25; ++host) {
      const Key target = host_at(site, 100 + 25 * (*site - 'a') + host);
      traffic.add(kAttacker, target, 445, 0);
      traffic.add(host_at(site, 1), target, 445, 0);
    }
  }
  EXPECT_THAT(traffic.survey(), IsEmpty());
  for (uint32_t host = 1; host < 40; ++host)
    traffic.add(kAttacker, host_at("a", host << 8), 445, 0);
  EXPECT_EQ(traffic.survey().size(), 1);
}

// The one scan that a full survey finds, which a quick one must find too.
Finding only_scan(const Traffic& traffic) {
  tensor::CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
  const tensor::Cells changes = store.apply(traffic.entries);
  SoloTeam team;
  const std::vector<Finding> full = traffic.survey();
  EXPECT_EQ(full.size(), 1);
  EXPECT_EQ(findings_of(QuickSurveyor().survey(team, store, changes, {}, std::nullopt)), full);
  return full.at(0);
}

TEST(Sites, OnesTrafficDoesNotHideAPortScanOfAnother) {
  Traffic traffic;
  traffic.add_port_scan(host_at("a", 9), 1, 25, 0);
  for (uint32_t host = 0; host < 400; ++host) {
    traffic.add(kAttacker, host_at("b", host << 8), 443, 0, 30);
    traffic.add(kAttacker, ipv4(mix(host)), 443, 0, 30);
  }
  EXPECT_EQ(only_scan(traffic).ports, 25);
  for (uint32_t host = 1; host < 400; ++host)
    traffic.add(kAttacker, host_at("a", host << 8), 443, 0, 30);
  EXPECT_THAT(traffic.survey(), IsEmpty());
}

TEST(Sites, OnesTrafficNeitherHidesNorJoinsAScatteredScanOfAnother) {
  Traffic traffic;
  for (uint32_t host = 0; host < 300; ++host) {
    traffic.add(kAttacker, host_at("a", host << 8), 23, 0);
    for (uint64_t hour = 0; hour < 2; ++hour) {
      traffic.add(kAttacker, host_at("b", host << 8), 443, hour, 30);
      traffic.add(kAttacker, host_at("c", host << 8), 23, hour, host < 200 ? 1 : 9);
    }
  }
  EXPECT_EQ(only_scan(traffic).destinations, 300);
}

TEST(Sites, APublicHostIsBusyOnlyForTheSiteThatCallsIt) {
  Traffic traffic;
  const auto add_clients = [&](const char* site) {
    for (uint32_t host = 0; host < 300; ++host) {
      for (uint32_t client = 2; client < 22; ++client)
        traffic.add(host_at(site, client), ipv4(0x14000000 + (host << 8)), 443, 0, client);
    }
  };
  for (uint32_t host = 0; host < 300; ++host)
    traffic.add(host_at("a", 1), ipv4(0x14000000 + (host << 8)), 9100, 0, 1 + host % 3);
  add_clients("b");
  EXPECT_EQ(only_scan(traffic).destinations, 300);
  add_clients("a");
  EXPECT_THAT(traffic.survey(), IsEmpty());
}

// Sources that each try the same hosts with one flow have the cells of scanners.
TEST(Sites, LightClientsMakeAHostBusyButSingleProbesDoNot) {
  for (const uint32_t most_flows : {1, 3}) {
    for (const char* site : {"a", "b"}) {
      Traffic traffic;
      for (uint32_t host = 0; host < 300; ++host) {
        const Key server = ipv4(0x14000000 + (host << 8));
        traffic.add(host_at("a", 1), server, 9100, 0, host % 5 == 0 ? 4 : 1);
        for (uint32_t client = 2; client < 22; ++client)
          traffic.add(host_at(site, client), server, 443, 0, 1 + (client + host) % most_flows);
      }
      EXPECT_EQ(traffic.survey().size(), *site == 'a' && most_flows > 1 ? 0 : 1) << most_flows;
    }
  }
}

TEST(Sites, OnesTrafficDoesNotEndAnothersBeacon) {
  Traffic traffic;
  traffic.add_calls(host_at("a", 1), kServer, {12, 12, 12});
  traffic.add_calls(host_at("a", 1), host_at("a", 9), {12, 12, 12});
  traffic.add_calls(host_at("b", 200), kServer, {12, 12, 12});
  for (uint32_t host = 1; host < 100; ++host) {
    traffic.add(host_at("b", host), kServer, 8443, host % 3);
    traffic.add(host_at("b", host), host_at("b", 9), 8443, host % 3);
    traffic.add(ipv4(mix(host)), kServer, 8443, host % 3);
  }
  const std::vector<Finding> found = traffic.survey();
  ASSERT_EQ(found.size(), 2);
  for (const Finding& it : found) EXPECT_THAT(it.src, ElementsAre(host_at("a", 1)));

  // A site's own hosts do count, and so does anyone who reaches one of its private ones.
  for (uint32_t host = 2; host < 5; ++host) {
    traffic.add(host_at("a", host), kServer, 80, 0);
    traffic.add(ipv4(mix(host)), host_at("a", 9), 80, 0);
  }
  EXPECT_THAT(traffic.survey(), IsEmpty());
}

TEST(Sites, ACallerIsNoMonitorByItsCallsToOthers) {
  Traffic traffic;
  traffic.add_calls(kAttacker, host_at("a", 1), {12, 12, 12});
  for (uint32_t host = 0; host < 64; ++host)
    traffic.add_calls(kAttacker, host_at("b", host << 8), {12, 12, 12});
  const std::vector<Finding> found = traffic.survey();
  ASSERT_EQ(found.size(), 1);
  EXPECT_THAT(found[0].dst, ElementsAre(host_at("a", 1)));
}

TEST(Sites, AKnownGoodHostIsOfOne) {
  Traffic traffic;
  for (const char* site : {"a", "b"}) traffic.add_calls(host_at(site, 1), kServer, {12, 12, 12});
  EXPECT_EQ(traffic.survey({KnownGood(networks("10.0.0.0/8"))}).at(0).sources, 2);
  EXPECT_THAT(traffic.survey({KnownGood(networks("10.0.0.0/8@b"))}).at(0).src,
              ElementsAre(host_at("a", 1)));
}

}  // namespace
}  // namespace tidecp::findings

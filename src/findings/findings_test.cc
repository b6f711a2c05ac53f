#include "findings/findings.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/error.h"
#include "findings/networks.h"
#include "flows/address.h"

namespace tidecp::findings {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Column = std::vector<Loading>;

constexpr size_t kHours = 24;

// `count` labels from `first` on, falling as rank to the power -skew.
Column labels(uint64_t first, size_t count = 1, double skew = 0) {
  Column column;
  for (size_t i = 0; i < count; ++i) {
    column.push_back({{0, first + i}, static_cast<float>(std::pow(i + 1, -skew))});
  }
  return column;
}

std::vector<float> during(size_t first, size_t end, float value) {
  std::vector<float> hours(kHours);
  std::fill(hours.begin() + first, hours.begin() + end, value);
  return hours;
}

class Findings : public testing::Test {
 protected:
  Findings() {
    for (uint64_t hour = 0; hour < kHours; ++hour) model_.hours.push_back({0, hour * 3600});
  }

  // Adds the outer product of the four, as a node would give it: of unit norm, and cut short.
  void plant(Column src, Column dst, Column port, std::vector<float> hours) {
    Component component{model_.components.size(), 1, {src, dst, port}, std::move(hours)};
    const auto normalise = [&](auto& column, auto value_of) {
      double squares = 0;
      for (auto& item : column) squares += std::pow(std::invoke(value_of, item), 2);
      for (auto& item : column) std::invoke(value_of, item) /= std::sqrt(squares);
      component.weight *= std::sqrt(squares);
    };
    normalise(component.hours, std::identity());
    for (Column& column : component.top) {
      normalise(column, &Loading::value);
      column.resize(std::min(column.size(), kTopLabels));
    }
    model_.components.push_back(std::move(component));
  }

  std::vector<Finding> found() const { return find_all(model_); }

  Model model_;
};

TEST_F(Findings, NamesEachKindAndRanksTheWiderScanFirst) {
  plant(labels(1), labels(100), labels(443), during(4, 24, 2.565F));
  plant(labels(2), labels(101), labels(1, 50), during(3, 5, 0.7F));
  plant(labels(3), labels(1000, 5000), labels(445), during(7, 8, 0.7F));
  const std::vector<Finding> all = found();
  ASSERT_THAT(all, SizeIs(3));
  EXPECT_EQ(all[0].kind, Kind::kHostScan);
  EXPECT_EQ(all[0].reason, "Swept about 5000 hosts evenly on 1 port, over 1 hour.");
  EXPECT_EQ(all[1].kind, Kind::kBeacon);
  EXPECT_EQ(all[1].reason, "Called steadily for 20 hours, with about 12 flows in each.");
  EXPECT_EQ(all[2].kind, Kind::kPortScan);
  EXPECT_THAT(all[2].src, ElementsAre(Key{0, 2}));
  EXPECT_THAT(all[2].hours, ElementsAre(Key{0, 3 * 3600}, Key{0, 4 * 3600}));
}

TEST_F(Findings, PassesOverOrdinaryTraffic) {
  plant(labels(1, 300, 0.1), labels(400, 2), labels(443), during(0, 24, 2));   // A service.
  plant(labels(500), labels(1000, 2000, 0.4), labels(443), during(9, 17, 3));  // Browsing.
  plant(labels(501), labels(502), labels(40000, 900), during(0, 2, 0.7F));     // Replies.
  plant(labels(503), labels(504), labels(22), during(5, 7, 4));                // One session.
  std::vector<float> bursty(kHours);
  for (size_t hour = 0; hour < kHours; ++hour) bursty[hour] = 1 + hour * 7 % 5;
  plant(labels(505), labels(506), labels(993), bursty);
  EXPECT_THAT(found(), IsEmpty());
}

TEST_F(Findings, TellsABotnetFromAServiceByItsClock) {
  plant(labels(1, 400), labels(900), labels(8443), during(0, 24, 3));
  std::vector<float> diurnal(kHours);
  for (size_t hour = 0; hour < kHours; ++hour) diurnal[hour] = 3 + 0.5 * std::sin(hour / 3.82);
  plant(labels(1, 400), labels(901), labels(443), diurnal);
  ASSERT_THAT(found(), SizeIs(1));
  EXPECT_EQ(found()[0].component, 0);
  EXPECT_THAT(found()[0].src, SizeIs(kTopLabels));
}

TEST_F(Findings, SeparatesActorsThatShareAComponent) {
  plant({{{0, 1}, 1}, {{0, 2}, 0.95F}, {{0, 3}, 0.4F}}, labels(9), labels(80), during(0, 24, 3));
  ASSERT_THAT(found(), SizeIs(2));
  EXPECT_THAT(found()[0].src, ElementsAre(Key{0, 1}, Key{0, 2}));
  EXPECT_THAT(found()[1].src, ElementsAre(Key{0, 3}));
}

TEST_F(Findings, GathersAScannerFromSeveralComponents) {
  plant(labels(1), labels(9), labels(1, 100), during(1, 2, 0.7F));
  plant(labels(1), labels(9), labels(101, 200), during(2, 3, 0.7F));
  ASSERT_THAT(found(), SizeIs(1));
  EXPECT_THAT(found()[0].components, ElementsAre(1, 0));
  EXPECT_EQ(found()[0].reason, "Tried about 300 ports on 1 host, over 2 hours.");
}

TEST_F(Findings, JudgesTheSumOfSignedComponents) {
  plant(labels(1), labels(9), labels(80), during(0, 24, 3));
  plant({{{0, 1}, -1}}, labels(9), labels(80), during(0, 22, 3));
  EXPECT_THAT(found(), IsEmpty());
  plant({{{0, 2}, -1}}, labels(9), labels(80), during(0, 24, -3));
  ASSERT_THAT(found(), SizeIs(1));
  EXPECT_THAT(found()[0].src, ElementsAre(Key{0, 2}));
}

TEST_F(Findings, SeesThroughAHostThatDominatesComponentsWhichCancel) {
  plant({{{0, 7}, 20}, {{0, 1}, 1}}, labels(9), labels(80), during(0, 24, 3));
  plant({{{0, 7}, -20}}, labels(9), labels(80), during(0, 24, 3));
  plant({{{0, 7}, 20}, {{0, 2}, 1}}, labels(9), labels(100, 50), during(0, 1, 1));
  plant({{{0, 7}, -20}}, labels(9), labels(100, 50), during(0, 1, 1));
  ASSERT_THAT(found(), SizeIs(2));
  EXPECT_THAT(found()[0].src, ElementsAre(Key{0, 1}));
  EXPECT_THAT(found()[1].src, ElementsAre(Key{0, 2}));
}

TEST_F(Findings, SeesThroughAPortThatDominatesComponentsWhichCancel) {
  Column ports = labels(100, 80);
  ports.insert(ports.begin(), {{0, 23}, 90});
  plant(labels(1), labels(9), ports, during(0, 1, 0.7F));
  plant(labels(1), labels(9), labels(23), during(0, 1, -63));
  ASSERT_THAT(found(), SizeIs(1));
  EXPECT_EQ(found()[0].reason, "Tried about 80 ports on 1 host, over 1 hour.");
}

TEST_F(Findings, SurvivesEmptyAndZeroComponents) {
  model_.components.push_back({.hours = during(0, 0, 0)});
  const Column zero = {{{0, 1}, 0}};
  model_.components.push_back({1, 0, {zero, zero, zero}, during(0, 0, 0)});
  EXPECT_THAT(found(), IsEmpty());
  EXPECT_THAT(find_all({}), IsEmpty());
}

TEST(Networks, HoldAddressesAndPrefixesOfBothFamilies) {
  const Networks networks({{"10.1.0.0/16", "192.0.2.7", "2001:db8::/33", "fd00::100/120"}});
  for (const char* inside : {"10.1.255.3", "192.0.2.7", "2001:db8:7fff::1", "fd00::1ff"}) {
    EXPECT_TRUE(networks.contains(*flows::parse_address(inside))) << inside;
  }
  for (const char* outside : {"10.2.0.0", "192.0.2.6", "2001:db8:8000::1", "fd00::200"}) {
    EXPECT_FALSE(networks.contains(*flows::parse_address(outside))) << outside;
  }
  EXPECT_FALSE(Networks({{"0.0.0.0/0"}}).contains(*flows::parse_address("::1")));
  for (const char* bad : {"10.0.0.0/33", "::/129", "10.0.0.0/", "10.0.0.0/-1", "example.org"}) {
    EXPECT_THROW(Networks({{bad}}), Error) << bad;
  }
}

}  // namespace
}  // namespace tidecp::findings

#include <gmock/gmock.h>

#include <random>

#include "findings/book/known_good_list.h"
#include "networks/csv.h"

namespace tidecp::findings {
namespace {

using testing::ElementsAre;

Key host(std::string_view text) { return flows::parse_network(text).addresses.first; }

std::vector<std::string> hosts_of(const KnownGoodList& list) {
  std::vector<std::string> hosts;
  for (const KnownGoodEntry& entry : list) hosts.push_back(entry.host);
  return hosts;
}

TEST(KnownGood, CoversJustWhatSomeRuleHas) {
  std::mt19937_64 random(1);
  const auto key = [&] { return Key{0, random() % 40}; };
  const auto range = [&] {
    const Key first = key();
    return KeyRange{first, {0, first.low + random() % (random() % 2 == 0 ? 3 : 30)}};
  };
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<KnownGood::Rule> rules(trial % 120);
    for (auto& rule : rules) rule = {{range()}, flows::Network{range()}, range()};
    const KnownGood known(rules, {});
    for (int i = 0; i < 200; ++i) {
      const std::array fibre{key(), key(), key()};
      const bool is_covered = std::ranges::any_of(rules, [&](const KnownGood::Rule& it) {
        return it.hosts.addresses.contains(fibre[0]) && it.peers->addresses.contains(fibre[1]) &&
               it.ports.contains(fibre[2]);
      });
      ASSERT_EQ(known.covers(fibre[0], fibre[1], fibre[2]), is_covered);
    }
  }
}

TEST(KnownGood, AnEntryOfSomeSitesCoversNoHostOfAnother) {
  const auto sites = flows::Sites().with({"north"}).with({"south"});
  const KnownGoodList list{{.host = "198.51.100.1", .until = 9, .sites = {"north"}}};
  const std::vector rules = rules_of(wire::decode<KnownGoodList>(wire::encode(list)), 0);
  const Shared table(
      networks::parse_csv("198.51.100.0/24,,north\n203.0.113.0/24,,south\n203.0.113.1,Mail,\n")
          .table);
  const KnownGood known(rules, sites, table.pointer());
  const Key own = host("198.51.100.1");
  for (const Key peer :
       {host("198.51.100.2"), host("192.0.2.1"), sites.key_of(host("10.0.0.1"), "north")}) {
    EXPECT_TRUE(known.covers(own, peer, {}));
    EXPECT_TRUE(known.excuses_call(peer, own, {}));
    EXPECT_FALSE(KnownGood(rules, sites).covers(own, peer, {}));
  }
  for (const Key peer : {host("203.0.113.1"), sites.key_of(host("10.0.0.1"), "south")}) {
    EXPECT_FALSE(known.covers(own, peer, {}));
    EXPECT_FALSE(known.excuses_call(peer, own, {}));
  }
}

TEST(KnownGood, CoversASitesNetworksInWhateverOrderItsSubnetsCame) {
  std::mt19937_64 random(1);
  const auto text = [&] {
    return random() % 5 == 0 ? fmt::format("10.0.0.{}", random() % 4)
                             : fmt::format("fd00:0:0:{:x}::{}", random() % 16, random() % 4);
  };
  const auto site = [&] { return random() % 2 == 0 ? "north" : "south"; };
  const auto network = [&] {
    constexpr std::array kBits{0, 8, 61, 62, 63, 64, 127, 128};
    const std::string address = text();
    return flows::parse_network(fmt::format(
        "{}/{}@{}", address, address[0] == '1' ? 31 : kBits[random() % kBits.size()], site()));
  };
  for (int trial = 0; trial < 300; ++trial) {
    flows::Sites sites;
    std::vector<std::pair<Key, std::string>> hosts(12);
    for (auto& [address, name] : hosts) {
      address = host(text());
      name = site();
      sites = sites.with(*flows::enrolment_for(name, {&address, 1}, {}));
    }
    const std::vector<KnownGood::Rule> rules{{network(), network()}, {network()}, {network()}};
    const KnownGood known(rules, sites);
    const auto has = [](const flows::Network& all, const auto& it) {
      return all.site == it.second && all.addresses.contains(it.first);
    };
    const auto key = [&](const auto& it) { return sites.key_of(it.first, it.second); };
    for (const auto& one : hosts) {
      ASSERT_EQ(known.hosts().contains(key(one)),
                has(rules[1].hosts, one) || has(rules[2].hosts, one));
      for (const auto& other : hosts) {
        ASSERT_EQ(known.covers(key(one), key(other), {}),
                  has(rules[0].hosts, one) && has(*rules[0].peers, other));
      }
    }
  }
}

TEST(KnownGood, AnEntryHoldsUntilItsEnd) {
  const KnownGoodList list{{.host = "192.0.2.1", .ports = {123, 123}, .until = 100},
                           {.host = "192.0.2.2", .until = 200}};
  const auto excuses = [&](uint64_t now, std::string_view server, uint64_t port) {
    return KnownGood(rules_of(list, now), {})
        .excuses_call(host("10.0.0.1"), host(server), {0, port});
  };
  EXPECT_TRUE(excuses(99, "192.0.2.1", 123));
  EXPECT_FALSE(excuses(99, "192.0.2.1", 124));
  EXPECT_FALSE(excuses(100, "192.0.2.1", 123));
  EXPECT_TRUE(excuses(100, "192.0.2.2", 124));
  EXPECT_FALSE(excuses(200, "192.0.2.2", 124));
}

TEST(KnownGoodList, AnEntryIsKnownByItsScope) {
  KnownGoodList list{{.host = "10.0.0.1", .reason = "Backups"},
                     {.host = "10.0.0.1", .ports = {22, 22}}};
  list = changed(list, {.add = {{.host = "10.0.0.1/32"}}}, 9).value();
  EXPECT_THAT(hosts_of(list), ElementsAre("10.0.0.1/32", "10.0.0.1"));
  EXPECT_EQ(list[0].reason, "Backups");
  list = changed(list, {.remove = {{.host = "10.0.0.1/32", .ports = {22, 22}}}}, 9).value();
  EXPECT_THAT(hosts_of(list), ElementsAre("10.0.0.1/32"));
}

TEST(KnownGoodList, OnlyEntriesThatHaveEndedMakeRoom) {
  const KnownGoodList list{{.host = "10.0.0.1", .until = 20}, {.host = "10.0.0.2", .until = 10}};
  const KnownGoodList more{{.host = "10.0.0.3"}};
  EXPECT_FALSE(changed(list, {.add = more, .now = 9}, 2));
  EXPECT_THAT(hosts_of(changed(list, {.add = more, .now = 30}, 2).value()),
              ElementsAre("10.0.0.1", "10.0.0.3"));
}

TEST(KnownGood, TouchesAScanOnAPortThatItDoesNotList) {
  const KeyRange ports{{0, 1}, {0, 100}};
  const Finding scan{.src = {flows::ipv4(0x0a000001)},
                     .dst = {flows::ipv4(0x0a000002)},
                     .port = {ports.first},
                     .sources = 1,
                     .detail = {.ports = KeySet::of({&ports, 1}, 1)}};
  const auto touches_on = [&](uint64_t port) {
    const KnownGood::Rule rule{.hosts = flows::parse_network("10.0.0.1"),
                               .ports = {{0, port}, {0, port}}};
    return KnownGood({&rule, 1}, {}).touches(scan);
  };
  EXPECT_TRUE(touches_on(100));
  EXPECT_FALSE(touches_on(101));
}

}  // namespace
}  // namespace tidecp::findings

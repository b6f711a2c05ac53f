#include "findings/book/book.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "findings/book/format5.h"
#include "findings/revise/compare.h"
#include "findings/revise/growth.h"
#include "findings/scenes/traffic_test.h"

namespace tidecp::findings {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

Finding scan(Key source, uint64_t ports, uint64_t hour = 0) {
  Finding it{.score = static_cast<float>(ports) / 1e4F,
             .src = {source},
             .dst = {kVictim},
             .hours = {{0, hour}},
             .first_seen = {0, hour},
             .sources = 1,
             .destinations = 1,
             .ports = ports};
  const std::array all{KeyRange{{0, 1}, {0, ports}}};
  it.port = keys_of(all, kPolicy.listed_ports);
  it.detail = {.hosts = KeySet::of(it.dst), .ports = KeySet::of(all, 1)};
  return it;
}

Finding scan(uint32_t source, uint64_t ports, uint64_t hour = 0) {
  return scan(ipv4(source), ports, hour);
}

Finding beacon(uint32_t server) {
  Finding it = scan(1, 1);
  it.kind = Kind::kBeacon;
  it.dst = {ipv4(server)};
  return it;
}

class BookTest : public testing::Test {
 protected:
  // The id and the ports of each, the best first.
  std::vector<std::pair<uint64_t, uint64_t>> listed(Version version) const {
    std::vector<std::pair<uint64_t, uint64_t>> list;
    book.for_each_in(version,
                     [&](const Packed& it) { list.emplace_back(it.id, it.unpack().ports); });
    std::ranges::sort(list, std::greater(), &std::pair<uint64_t, uint64_t>::second);
    return list;
  }

  // Returns its events, each as its type, its finding's id and any cause.
  std::vector<std::string> survey(const std::vector<Finding>& found, const Circumstances& now = {},
                                  Scope scope = {}) {
    const uint64_t after = book.events().last();
    Surveyed surveyed{.scope = std::move(scope)};
    std::ranges::transform(found, std::back_inserter(surveyed.findings), Packed::of);
    ++version;
    for (const Update& part : split(compare(book, std::move(surveyed), now), book.extent()))
      book.apply(wire::decode<Update>(wire::encode(part)), version);
    book.keep_lists_of(readable);
    book = wire::decode<Book>(wire::encode(book));
    std::vector<std::string> events;
    book.events().kept().visit_from(after + 1, [&](const Event& it) {
      events.push_back(
          fmt::format("{} {}", Event::kTypeNames.at(static_cast<size_t>(it.type)), it.finding.id));
      if (it.type == Event::Type::kEnded) events.back() += fmt::format(" {}", name_of(it.cause));
      return true;
    });
    return events;
  }

  Growth last_growth() const {
    return wire::decode<Growth>(book.events().kept().find(book.events().last())->growth.view());
  }

  Book book;
  Version version = 0;
  std::vector<Version> readable;
};

TEST_F(BookTest, AFindingThatNoVersionListedIsBornWhenItReturns) {
  survey({scan(1, 40)});
  --version;
  survey({});
  survey({scan(1, 40)});
  ASSERT_EQ(book.current_count(), 1);
  EXPECT_EQ(book.current().front().born, version);
}

TEST_F(BookTest, KeepsIdsAndWhatEachReadableVersionListed) {
  survey({scan(1, 100), scan(2, 200)});
  readable = {1};
  EXPECT_THAT(survey({scan(1, 300), scan(3, 50)}),
              ElementsAre("ended 1 no_longer_matches", "grew 2", "opened 5"));
  EXPECT_THAT(listed(0), IsEmpty());
  EXPECT_THAT(listed(1), ElementsAre(Pair(1, 200), Pair(2, 100)));
  EXPECT_THAT(listed(2), ElementsAre(Pair(2, 300), Pair(5, 50)));
  EXPECT_EQ(book.history().find(1)->until, 2);
  EXPECT_EQ(book.history().find(2)->finding.born, 1);
  EXPECT_GT(book.bytes_kept_for(readable), 0);
  book.keep_lists_of(std::array<Version, 1>{2});
  EXPECT_EQ(book.bytes_kept_for(readable), 0);
}

Finding poller_at(const char* site) {
  static const flows::Sites sites = flows::Sites().with({"north"}).with({"south"});
  Finding it = beacon(1);
  it.src = {ipv4(0xc6336407)};
  it.dst = {sites.key_of(ipv4(0x0a010001), site), sites.key_of(ipv4(0x0a010002), site)};
  it.destinations = 2;
  return it;
}

TEST_F(BookTest, OnePollerAtTwoSitesIsTwoFindingsAndMovesNoId) {
  const std::vector found{poller_at("north"), poller_at("south"), scan(2, 200), scan(3, 100)};
  EXPECT_EQ(survey(found).size(), 4);
  const auto before = listed(version);
  EXPECT_THAT(survey(found), IsEmpty());
  EXPECT_EQ(listed(version), before);
}

TEST_F(BookTest, TheDuplicatesOfAnEarlierReleaseEnd) {
  const Packed north = Packed::of(poller_at("north"));
  book.apply({.put = {{north}, {Packed::of(poller_at("south"))}, {north}}}, ++version);
  EXPECT_THAT(survey({poller_at("north"), poller_at("south")}),
              ElementsAre("ended 3 no_longer_matches"));
}

// Opens so many beacons, of a mebibyte each.
Update large_beacons(uint32_t count) {
  Update update;
  for (uint32_t server = 1; server <= count; ++server) {
    update.put.push_back({Packed::of(beacon(server))});
    update.put.back().finding.whole = Blob(Bytes(1 << 20, static_cast<char>(server)));
  }
  return update;
}

bool is_whole(const Book& book, uint64_t event) {
  return !book.events().whole_finding_of(book.events().kept().find(event).value()).whole.empty();
}

TEST_F(BookTest, TheWholeFindingsOfEventsKeepToTheirOwnRoom) {
  book.apply(large_beacons(20), 1);
  book = wire::decode<Book>(wire::encode(book));
  EXPECT_EQ(book.events().kept().size(), 20);
  EXPECT_LE(book.events().whole_bytes(), kPolicy.most_whole_event_bytes);
  EXPECT_TRUE(is_whole(book, 20));
}

TEST_F(BookTest, EventsHaveNoWholeFindingsBesideAnEarlierRelease) {
  book.apply(large_beacons(1), 1, 1, kLevel6);
  EXPECT_FALSE(is_whole(book, 1));
}

TEST_F(BookTest, GivesANewIdOnlyToNewActivity) {
  survey({scan(1, 100, 5), scan(2, 200, 5)});
  survey({});
  EXPECT_THAT(survey({scan(1, 100, 5), scan(2, 200, 90)}), ElementsAre("opened 5", "opened 2"));
  EXPECT_EQ(book.news()[Kind::kPortScan], 3);
}

TEST_F(BookTest, EndsAFindingWhoseSourceIsNextFoundInLaterBinsOnly) {
  survey({scan(1, 100, 5)});
  EXPECT_THAT(survey({scan(1, 200, 90)}), ElementsAre("ended 1 expired", "opened 3"));
}

TEST_F(BookTest, TakesActivityAWholeWindowLaterForNewBeforeTheOldHasExpired) {
  survey({scan(1, 100, 5), scan(2, 200, 5)});
  std::vector both{scan(1, 100, 5), scan(2, 200, 5)};
  both[0].hours.push_back({0, 14});  // After eight silent bins.
  both[1].hours.push_back({0, 13});
  survey(both, {.retained_seconds = 8});
  EXPECT_THAT(listed(2), ElementsAre(Pair(1, 200), Pair(4, 100)));
  survey({scan(1, 50, 14)}, {.retained_seconds = 8});
  EXPECT_THAT(listed(3), ElementsAre(Pair(4, 50)));
  EXPECT_EQ(book.history().find(4)->finding.unpack().first_seen.low, 14);
}

TEST_F(BookTest, KeepsTheIdOfUnbrokenActivityInAWindowOfOneBin) {
  survey({scan(1, 100, 5)});
  Finding both = scan(1, 100, 5);
  both.hours.push_back({0, 6});
  EXPECT_THAT(survey({both}, {.retained_seconds = 1}), IsEmpty());
  EXPECT_THAT(listed(2), ElementsAre(Pair(1, 100)));
}

TEST_F(BookTest, LetsAQuickSurveyChangeOnlyTheSourcesThatItCounted) {
  survey({scan(1, 100), scan(2, 200), scan(3, 300)});
  survey({scan(1, 110), scan(2, 400)}, {}, {std::vector{ipv4(1), ipv4(2)}});
  EXPECT_THAT(listed(2), ElementsAre(Pair(2, 400), Pair(1, 300), Pair(3, 100)));
}

TEST_F(BookTest, SaysWhyAFindingEnded) {
  survey({scan(1, 300, 5), scan(2, 200, 9), scan(3, 100, 9)});
  const Circumstances now{.window_start = {0, 6},
                          .known_good = KnownGood(Networks::of({}, std::array{ipv4(2)}))};
  EXPECT_THAT(survey({scan(2, 200, 9)}, now),
              ElementsAre("ended 1 expired", "ended 2 known_good", "ended 3 no_longer_matches"));
}

TEST_F(BookTest, TellsAtOnceOfOneMoreVictimAmongMany) {
  Traffic traffic;
  for (uint32_t host = 0; host < 500; ++host) traffic.add_port_scan(ipv4(mix(host)), 1, 40, 0);
  survey(traffic.survey());
  traffic.add_port_scan(kVictim, 2, 40, 0);
  EXPECT_THAT(survey(traffic.survey(), {}, {std::vector{kAttacker}}), ElementsAre("grew 1"));
  EXPECT_THAT(last_growth().dst.first, ElementsAre(kVictim));
  EXPECT_THAT(last_growth().port.first, ElementsAre(Key{0, 41}));
  EXPECT_EQ(book.history().find(1)->news, 2);
  EXPECT_EQ(book.news()[Kind::kPortScan], 2);
}

TEST_F(BookTest, TellsOfACallerThatTakesThePlaceOfAnother) {
  const auto called_by = [](uint32_t first) {
    Traffic traffic;
    for (uint32_t i = first; i < first + 2000; ++i)
      traffic.add_calls(ipv4(mix(i)), kVictim, {12, 12, 12});
    return traffic.survey();
  };
  survey(called_by(0));
  EXPECT_THAT(survey(called_by(1), {}, {std::vector<Key>()}), ElementsAre("grew 1"));
  EXPECT_THAT(last_growth().src.first, ElementsAre(ipv4(static_cast<uint32_t>(mix(2000)))));
  EXPECT_THAT(survey(called_by(1)), IsEmpty());
}

TEST_F(BookTest, LetsNoKindOrSiteCrowdOutAnother) {
  std::vector found{beacon(9), scan(host_at("small", 1), 20)};
  survey(found);
  for (uint32_t i = 0; i < 20; ++i) found.push_back(scan(host_at("large", i), 100 + i));
  survey(found, {.most_current = 10});
  EXPECT_TRUE(book.history().find(1)->is_current() && book.history().find(2)->is_current());
  EXPECT_EQ(book.extent().unlisted[Kind::kPortScan], 12);

  const uint64_t weakest = book.next_id() - 1;
  found.push_back(beacon(10));
  EXPECT_THAT(survey(found, {.most_current = 10}),
              ElementsAre(fmt::format("ended {} dropped_for_room", weakest),
                          fmt::format("opened {}", weakest + 2)));
  EXPECT_EQ(book.extent().unlisted[Kind::kPortScan], 13);
  EXPECT_THAT(survey(found, {.most_current = 10}), IsEmpty());
  EXPECT_EQ(survey(found).size(), 13);
  EXPECT_EQ(book.extent().unlisted.total(), 0);
}

TEST_F(BookTest, SaysThatAFindingWhichTheWorkersLeftOutWasDropped) {
  survey({scan(1, 100)});
  const Update update = compare(book, {.crowded_out = {scan(1, 100).subject()}});
  ASSERT_EQ(update.ended.size(), 1);
  EXPECT_EQ(update.ended[0].cause, Cause::kNoRoom);
  EXPECT_EQ(update.extent.unlisted.total(), 1);
}

TEST_F(BookTest, StaysWithinItsLimits) {
  survey({beacon(9)});
  constexpr uint32_t kScans = kPolicy.most_current + 100;
  for (uint32_t round = 0; round < 2; ++round) {
    std::vector<Finding> found(kScans);
    for (uint32_t i = 0; i < kScans; ++i) found[i] = scan(round * kScans + i, 20 + i % 30);
    survey(found);
  }
  EXPECT_EQ(book.current_count(), kPolicy.most_current);
  EXPECT_LE(book.history().size(), kPolicy.most_current + kPolicy.most_ended);
  EXPECT_NE(book.history().find(1), nullptr) << "the scans that ended later took its place";
  EXPECT_EQ(book.events().kept().size(), kPolicy.most_events);
  EXPECT_EQ(book.events().forgotten(), book.events().last() - kPolicy.most_events);
  EXPECT_LT(wire::encode(book).size(), 25 << 20);
}

TEST_F(BookTest, RecordsTheLargestFindingsInSmallPartsAndShortensSome) {
  Surveyed surveyed;
  Finding large = scan(0, 20);
  large.detail.callers = Bytes(1 << 20, 'x');
  for (uint32_t i = 0; i < 70; ++i) {
    large.src = {ipv4(i)};
    surveyed.findings.push_back(Packed::of(large));
  }
  large.src = {host_at("other", 1)};
  large.score = 0;
  surveyed.findings.push_back(Packed::of(large));
  for (const Update& part : split(compare(book, surveyed, {.batches = 9}), {5})) {
    EXPECT_EQ(book.extent().batches, book.history().empty() ? 0 : 5);
    EXPECT_LT(wire::encode(part).size(), 3 << 20);
    book.apply(part, 1);
  }
  EXPECT_EQ(book.extent().batches, 9);
  EXPECT_EQ(book.current_count(), 71);
  EXPECT_LT(wire::encode(book).size(), kPolicy.most_current_bytes + (1 << 20));
  EXPECT_FALSE(book.history().find(71)->finding.whole.empty());
  EXPECT_THAT(compare(book, surveyed, {.batches = 9}).put, IsEmpty());
}

TEST_F(BookTest, ACopyIsUnchangedByLaterUpdates) {
  std::vector<Finding> found(1000);
  for (uint32_t i = 0; i < found.size(); ++i) found[i] = scan(i, 20);
  survey(found);
  const Book copy = book;
  const Bytes before = wire::encode(copy);
  book.apply(compare(book, {{Packed::of(scan(1, 90)), Packed::of(scan(5000, 20))}}), 2);
  book.renumber(0, 7);
  EXPECT_EQ(wire::encode(copy), before);
}

TEST_F(BookTest, InheritsTheFindingsOfFormat5WithTheirIds) {
  const auto old_scan = [](uint64_t id, uint32_t source, uint32_t ports) {
    const Finding it = scan(source, ports);
    return format5::Finding{.id = id,
                            .kind = it.kind,
                            .score = it.score,
                            .src = it.src,
                            .dst = it.dst,
                            .port = it.port,
                            .hours = it.hours,
                            .first_seen = it.first_seen,
                            .sources = it.sources,
                            .destinations = it.destinations,
                            .ports = it.ports,
                            .flows = it.flows,
                            .detail = {Shared(it.detail)}};
  };
  format5::Book old;
  const std::array<Version, 1> readable{1};
  old.apply({.put = {old_scan(0, 2, 200), old_scan(0, 1, 100)}}, 1, readable);
  old.apply({.put = {old_scan(2, 1, 300), old_scan(0, 3, 50)}, .ended = {1}}, 2, readable);
  book = old.upgraded();
  book.open_inherited();
  version = 2;
  EXPECT_THAT(listed(1), ElementsAre(Pair(1, 200), Pair(2, 100)));
  EXPECT_THAT(listed(2), ElementsAre(Pair(2, 300), Pair(3, 50)));
  EXPECT_EQ(book.events().kept().size(), 2);
  EXPECT_THAT(survey({scan(1, 300), scan(4, 20)}),
              ElementsAre("ended 3 no_longer_matches", "opened 5"));
}

TEST_F(BookTest, KnowsTheSweptNetworksOfAFindingWithNoDetail) {
  const format5::Finding sweep{.kind = Kind::kHostScan,
                               .src = {kAttacker},
                               .dst = {kVictim},
                               .port = {Key()},
                               .networks = {ipv4(0x0a010200)},
                               .hours = {Key()},
                               .destinations = 1000};
  const Packed packed = format5::Update{.put = {sweep}}.upgraded().put.at(0).finding;
  EXPECT_TRUE(packed.names_any(networks("10.1.2.77")));
  EXPECT_FALSE(packed.names_any(networks("10.1.3.0/24")));
}

}  // namespace
}  // namespace tidecp::findings

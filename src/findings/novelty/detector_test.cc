#include "findings/novelty/detector.h"

#include <gmock/gmock.h>

#include <random>

#include "findings/patterns/ranking.h"
#include "flows/schema.h"
#include "flows/unsure.h"
#include "sealed/test_files.h"
#include "tools/study/thread_team.h"

namespace tidecp::patterns {
namespace {

using flows::ipv4, flows::kDst, flows::kPort, flows::kSrc;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kStart = 1'767'225'600;
constexpr Key kAttacker = ipv4(0xc6336401);
constexpr Key kVictim = ipv4(0x0a010001);
constexpr Key kServer = ipv4(0x0a020001);

constexpr uint64_t time_of(uint64_t hour) { return kStart + 3600 * hour; }
constexpr Key client(uint32_t number) { return ipv4(0x0a000000 + number); }

// Forty clients that use a server in every hour, and each call a host or two at random.
class Scene {
 public:
  explicit Scene(uint64_t hours) {
    std::mt19937_64 random(1);
    for (uint64_t hour = 0; hour < hours; ++hour) {
      for (uint32_t i = 0; i < 40; ++i) {
        add(client(i), kServer, 22, hour, 2 + random() % 3);
        for (uint64_t calls = 1 + random() % 2; calls > 0; --calls)
          add(client(i), ipv4(0x20000000 + random() % 0x40000000), 443, hour, 1 + random() % 2);
      }
    }
  }

  void add(Key source, Key host, uint64_t port, uint64_t hour, double flows = 1,
           uint64_t second = 0) {
    entries_.append({source, host, Key{0, port}, Key{0, time_of(hour) + second}}, flows);
  }
  void scan_ports(uint64_t ports, uint64_t hour, uint64_t first = 1, Key source = kAttacker) {
    for (uint64_t port = first; port < first + ports; ++port) add(source, kVictim, port, hour);
  }

  // A member's tiles, with the cells of the hours before `end`. One cut parts the attacker's cells.
  tensor::CellStore store(uint64_t end = UINT32_MAX, size_t seat = 0, size_t members = 1) const {
    std::vector<Position> cuts{slice_of(kAttacker).first + (1U << 31)};
    for (Position i = 0; i < 8; ++i) cuts.push_back(i << 61);
    std::ranges::sort(cuts);
    std::vector<Range> ranges;
    for (size_t i = seat; i < cuts.size(); i += members)
      ranges.push_back({cuts[i], (i + 1 < cuts.size() ? cuts[i + 1] : 0) - 1});
    tensor::CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
    store.apply(entries_);
    store.recut(ranges);
    store.keep_times({.last = {0, time_of(end) - 1}});
    return store;
  }

  Detector::Result search(const Detector::Terms& terms = {}) const {
    SoloTeam team;
    return Detector().search(team, store(), {}, terms);
  }

 private:
  tensor::Entries entries_{flows::kFlowModes};
};

// The numbers of sources, destinations, ports and hours of each.
std::multiset<std::string> shapes_of(const Detector::Result& result) {
  std::multiset<std::string> shapes;
  for (const Shared<Pattern>& it : result.patterns) {
    const Block block = it->whole();
    shapes.insert(fmt::format("{}x{}x{}x{}", block.label_count(kSrc), block.label_count(kDst),
                              block.label_count(kPort), block.periods.size()));
  }
  return shapes;
}

Scene many_attacks() {
  Scene scene(12);
  scene.scan_ports(200, 4);
  for (uint32_t i = 0; i < 25; ++i) scene.add(client(7), ipv4(0x0a030000 + 5 * i), 445, 5, 3);
  for (uint32_t i = 0; i < 100; ++i) scene.add(ipv4(mix(i)), ipv4(0x0a040001), 80, 6, 50);
  for (uint64_t hour = 3; hour < 12; ++hour) scene.add(client(9), ipv4(0x08080404), 8443, hour, 12);
  scene.add(ipv4(0x09090909), kServer, 22, 7, 900);
  for (uint32_t i = 0; i < 240; ++i)
    scene.add(ipv4(0x0b000000 + i % 120), ipv4(0x0a050000 + 77 * i), 3389, 8 + i / 120);
  return scene;
}

TEST(Detector, UsualTrafficHasNoPattern) { EXPECT_THAT(Scene(30).search().patterns, IsEmpty()); }

// The beacon stands out from its second hour on.
TEST(Detector, EachAttackGetsAPatternOfItsOwn) {
  EXPECT_THAT(shapes_of(many_attacks().search()), ElementsAre("100x1x1x1", "120x240x1x2", "1x1x1x1",
                                                              "1x1x1x8", "1x1x200x1", "1x25x1x1"));
}

TEST(Detector, TeamsFindWhatOneMemberDoes) {
  const Scene scene = many_attacks();
  const Detector::Result alone = scene.search();
  for (const size_t members : {2, 3, 9}) {
    study::run_team(members, [&](Team& team) {
      const auto store = scene.store(UINT32_MAX, team.seat(), members);
      const Detector::Result found = Detector().search(team, store, {}, {});
      if (team.is_root()) EXPECT_TRUE(found.patterns == alone.patterns) << members;
    });
  }
}

TEST(Detector, SealedHoursGiveTheSamePatterns) {
  const Scene scene = many_attacks();
  tensor::CellStore store = scene.store();
  for (uint64_t hour = 0; hour < 11; ++hour)
    store.seal(sealed::written(store, {{0, time_of(hour)}, {0, time_of(hour)}}), 1);
  SoloTeam team;
  EXPECT_TRUE(Detector().search(team, store, {}, {}).patterns == scene.search().patterns);
}

TEST(Detector, NeitherThePaceOfSearchesNorAFailureChangesAPatternOrItsId) {
  const Scene scene = many_attacks();
  SoloTeam team;
  for (const bool fails : {false, true}) {
    Detector detector;
    Detector::Result result;
    std::set<uint64_t> ids;
    for (uint64_t end = 1; end <= 12; ++end) {
      if (fails) detector = {};
      result = detector.search(team, scene.store(end), result, {});
      for (const Shared<Pattern>& it : result.patterns) ids.insert(it->id);
    }
    EXPECT_EQ(shapes_of(result), shapes_of(scene.search()));
    EXPECT_EQ(ids.size(), result.patterns.size());
    EXPECT_TRUE(detector.search(team, scene.store(), result, {}).patterns == result.patterns);
  }
}

TEST(Detector, TilesThatMoveBringNoPatterns) {
  const Scene scene = many_attacks();
  study::run_team(3, [&](Team& team) {
    Detector detector;
    Detector::Result result;
    for (uint64_t end = 1; end <= 12; ++end)
      result = detector.search(team, scene.store(end, (team.seat() + end / 3) % 3, 3), result, {});
    if (team.is_root()) EXPECT_EQ(shapes_of(result), shapes_of(scene.search()));
  });
}

TEST(Detector, ASlowScanAddsUpOverTheHours) {
  Scene scene(16);
  for (uint64_t hour = 4; hour < 16; ++hour) scene.scan_ports(3, hour, 10 * hour);
  EXPECT_THAT(shapes_of(scene.search()), ElementsAre(testing::MatchesRegex("1x1x3.x1.")));
}

TEST(Detector, AnOldFibreThatRisesIsNew) {
  Scene scene(10);
  scene.add(client(3), kServer, 22, 7, 2000);
  EXPECT_THAT(shapes_of(scene.search()), ElementsAre("1x1x1x1"));
}

TEST(Detector, ADailyRoutineIsNewOnlyOnce) {
  Scene scene(34);
  for (const uint64_t hour : {5, 29}) scene.scan_ports(100, hour);
  SoloTeam team;
  Detector detector;
  Detector::Result result;
  for (uint64_t end = 1; end <= 34; ++end) {
    tensor::CellStore store = scene.store(end);
    if (end > 12) store.drop_before({0, time_of(end - 12)});
    result = detector.search(team, store, result, {});
  }
  EXPECT_THAT(shapes_of(result), ElementsAre("1x1x100x1"));
}

TEST(Detector, LateRowsOfASmallTensorAreJudged) {
  Scene scene(10);
  SoloTeam team;
  Detector detector;
  const Detector::Result before = detector.search(team, scene.store(), {}, {});
  scene.scan_ports(50, 4);
  EXPECT_THAT(shapes_of(detector.search(team, scene.store(), before, {})), ElementsAre("1x1x50x1"));
}

TEST(Detector, StrayRowsOfOtherTimesChangeNothing) {
  Scene scene = many_attacks();
  for (uint32_t i = 0; i < 40; ++i) scene.add(client(i), kServer, 22, 500, 3);
  for (const int64_t hour : {-300, -2, -1}) scene.add(client(1), kServer, 22, hour);
  const Detector::Result result = scene.search();
  EXPECT_EQ(shapes_of(result), shapes_of(many_attacks().search()));
  EXPECT_EQ(result.progress.newest(), time_of(10));
}

TEST(Detector, ShortBinsAreJudgedByTheHour) {
  Scene scene(8);
  for (uint64_t bin = 0; bin < 12; ++bin) {
    for (uint64_t port = 1; port <= 30; ++port)
      scene.add(kAttacker, kVictim, port, 5, 1, 300 * bin);
  }
  const Detector::Result result = scene.search({.bin_seconds = 300});
  ASSERT_THAT(shapes_of(result), ElementsAre("1x1x30x1"));
  EXPECT_EQ(result.patterns[0]->whole().flows, 360);
}

TEST(Detector, UnsureCellsAndKnownGoodSourcesMakeNoPattern) {
  Scene scene(8);
  scene.scan_ports(100, 4);
  scene.scan_ports(100, 5, flows::kUnsureOffset, client(2));
  const Detector::Result before = scene.search();
  EXPECT_THAT(shapes_of(before), ElementsAre("1x1x100x1"));
  const Detector::Terms terms{findings::KnownGood(findings::Networks::of({}, {&kAttacker, 1}))};
  EXPECT_THAT(scene.search(terms).patterns, IsEmpty());
  SoloTeam team;
  EXPECT_THAT(Detector().search(team, scene.store(), before, terms).patterns, IsEmpty());
}

TEST(Detector, APatternHasOneSite) {
  const flows::Sites sites = flows::Sites().with({"north"}).with({"south"});
  Scene scene(8);
  for (uint32_t i = 0; i < 50; ++i) {
    for (const char* site : {"north", "south"})
      scene.add(kAttacker, sites.key_of(client(i), site), 23, 5);
  }
  EXPECT_THAT(shapes_of(scene.search()), ElementsAre("1x50x1x1", "1x50x1x1"));
}

TEST(Detector, ASpoofedFloodKeepsToTheMemoryAndHidesNoScan) {
  constexpr uint32_t kSources = 100'000;
  Scene scene(8);
  for (uint64_t hour = 3; hour < 8; ++hour) {
    for (uint32_t i = 0; i < kSources; ++i)
      scene.add({1, mix(hour * kSources + i)}, kServer, 80, hour);
  }
  scene.scan_ports(100, 6);
  SoloTeam team;
  Detector detector;
  const Detector::Result result =
      detector.search(team, scene.store(), {}, {.memory_bytes = 8 << 20});
  EXPECT_LT(detector.bytes(), 4 << 20);
  ASSERT_EQ(result.patterns.size(), 2);
  for (const Shared<Pattern>& it : result.patterns) {
    EXPECT_LT(it->bytes(), 16 << 10);
    const Block block = it->whole();
    const bool is_flood = block.factors[kSrc].is_sample();
    EXPECT_NEAR(block.label_count(is_flood ? kSrc : kPort) / (is_flood ? 5.0 * kSources : 100), 1,
                0.05);
  }
}

}  // namespace
}  // namespace tidecp::patterns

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

// All that a reader is shown of each pattern's labels, hours and figures.
std::multiset<std::string> figures_of(const Detector::Result& result) {
  std::multiset<std::string> all;
  for (const Shared<Pattern>& it : result.patterns) {
    const Block block = it->whole();
    all.insert(fmt::format("{:x} {}x{}x{} from {} to {}: {} hours, {} cells, {} flows",
                           block.factors[kSrc].span.first.low, block.label_count(kSrc),
                           block.label_count(kDst), block.label_count(kPort),
                           (block.first_seen - kStart) / 3600, (block.last_seen() - kStart) / 3600,
                           block.periods.size(), block.cells, block.flows));
  }
  return all;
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

TEST(Detector, EachAttackGetsAPatternOfItsOwn) {
  EXPECT_THAT(shapes_of(many_attacks().search()), ElementsAre("100x1x1x1", "120x240x1x2", "1x1x1x1",
                                                              "1x1x1x9", "1x1x200x1", "1x25x1x1"));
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

// The callers share sources, hosts and hours, so each pattern is somewhat like several others.
TEST(Detector, ALateRowChangesNoOtherPatternsId) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    std::mt19937_64 random(seed);
    Scene scene(30);
    for (int call = 0; call < 150; ++call) {
      const Key source = ipv4(0x0b000000 + random() % 40);
      const Key host = ipv4(0x0c000000 + (random() % 40 << 16));
      const double flows = 1 << random() % 8;
      for (uint64_t hour = 3 + random() % 20, end = hour + 1 + random() % 7; hour < end; ++hour)
        scene.add(source, host, 8443, hour, flows);
    }
    SoloTeam team;
    const Detector::Result before = scene.search();
    scene.add(client(1), kServer, 22, 20);
    const Detector::Result after =
        Detector().search(team, scene.store(), before, {.changed = {time_of(20)}});
    EXPECT_GT(before.patterns.size(), 20);
    EXPECT_TRUE(after.patterns == before.patterns) << seed;
  }
}

TEST(Detector, StrayRowsOfOtherTimesChangeNothing) {
  Scene scene = many_attacks();
  for (uint32_t i = 0; i < 40; ++i) scene.add(client(i), kServer, 22, 500, 3);
  for (const int64_t hour : {-300, -2, -1}) scene.add(client(1), kServer, 22, hour);
  const Detector::Result result = scene.search();
  EXPECT_EQ(shapes_of(result), shapes_of(many_attacks().search()));
  EXPECT_EQ(result.progress.newest(), time_of(10));
}

// Searches a scene as it grows, as the workers do.
struct Watch {
  const Detector::Result& search(tensor::CellStore store, Detector::Terms terms = {}) {
    SoloTeam team;
    return result = detector.search(team, store, result, terms);
  }

  Detector detector;
  Detector::Result result;
};

TEST(Detector, MisdatedHoursEndNoPattern) {
  for (const uint32_t cells : {1, 100}) {
    Scene scene = many_attacks();
    for (uint32_t i = 0; i < cells; ++i) {
      for (const uint64_t hour : {90'000, 90'001})
        scene.add(client(i % 40), kServer, 22 + i / 40, hour);
    }
    EXPECT_THAT(shapes_of(scene.search()),
                testing::IsSupersetOf(shapes_of(many_attacks().search())));
    EXPECT_EQ(scene.search({.clock = time_of(12)}).progress.newest(), time_of(10));
  }
}

TEST(Detector, ASearchThatStraysHadLedAheadComesBack) {
  Scene scene = many_attacks();
  for (const uint64_t hour : {90'000, 90'001}) scene.add(client(1), kServer, 22, hour);
  Watch watch;
  watch.result.progress = scene.search().progress;
  watch.result.progress.closed.insert({{time_of(11), 100}, {time_of(90'000), 1}});
  EXPECT_EQ(shapes_of(watch.search(scene.store())), shapes_of(many_attacks().search()));
  EXPECT_EQ(watch.result.progress.newest(), time_of(10));
}

TEST(Detector, ASensorWhoseClockIsAheadClosesNoHour) {
  for (const uint32_t cells : {2, 15}) {
    Scene scene(10);
    for (uint64_t hour = 0; hour < 22; ++hour) {
      for (uint32_t i = 0; i < cells; ++i) scene.add(client(50 + i), kServer, 22, hour);
    }
    EXPECT_EQ(scene.search().progress.newest(), time_of(8));
  }
}

TEST(Detector, AFeedThatHasBecomeLightIsFollowed) {
  Scene scene(10);
  for (uint64_t hour = 10; hour < 50; ++hour) {
    for (uint32_t i = 0; i < 12; ++i) scene.add(client(i), kServer, 22, hour, 2);
  }
  EXPECT_EQ(scene.search().progress.newest(), time_of(48));
}

TEST(Detector, AFeedIsFollowedHoweverHeavyItsFirstHoursWere) {
  for (const uint64_t heavy : {1, 2, 6}) {
    const uint64_t hours = heavy <= 2 ? 8 : 40;
    Scene scene(hours);
    for (uint64_t hour = 0; hour < heavy; ++hour) scene.scan_ports(20'000, hour);
    EXPECT_EQ(scene.search().progress.newest(), time_of(hours - 2)) << heavy;
  }
}

TEST(Detector, ADailyJobStaysUsualIfOnlyTheLastFiftyHoursAreOnRecord) {
  for (const uint64_t window : {51, 60}) {
    Scene scene(120);
    for (uint64_t hour = 10; hour < 120; hour += 24) scene.scan_ports(100, hour);
    Watch watch;
    watch.result.progress = scene.search().progress;
    auto& closed = watch.result.progress.closed;
    closed.erase(closed.begin(), std::prev(closed.end(), 50));
    const uint64_t start = time_of(120 - window);
    tensor::CellStore store = scene.store();
    store.drop_before({0, start});
    EXPECT_THAT(watch.search(std::move(store), {.limits = {.window_start = start}}).patterns,
                IsEmpty());
  }
}

// The listed patterns stand for borderline ones, which a second reading would not find.
TEST(Detector, ARestartTakesNoPatternOfClosedHoursBack) {
  Scene attacked(12);
  attacked.scan_ports(200, 4);
  const Scene scene(12);
  Watch watch;
  watch.result = {.patterns = attacked.search().patterns, .progress = scene.search().progress};
  const uint64_t id = watch.result.patterns.at(0)->id;
  ASSERT_EQ(watch.search(scene.store()).patterns.size(), 1);
  EXPECT_EQ(watch.result.patterns[0]->id, id);
}

// The workers remember more than a short window holds, so they keep that through late rows.
TEST(Detector, LateRowsOfAShortWindowAreJudgedAndMakeNoDailyJobNew) {
  Scene scene(40);
  for (const uint64_t hour : {5, 29}) scene.scan_ports(100, hour, 1, client(1));
  const auto window_at = [&](uint64_t end) {
    tensor::CellStore store = scene.store(end);
    store.drop_before({0, time_of(end - std::min<uint64_t>(end, 20))});
    return store;
  };
  Watch watch;
  for (uint64_t end = 1; end <= 40; ++end) watch.search(window_at(end));
  ASSERT_THAT(shapes_of(watch.result), ElementsAre("1x1x100x1"));
  const Shared<Pattern> first_day = watch.result.patterns[0];
  for (const uint64_t ports : {50, 70}) {
    scene.scan_ports(ports, 33);
    watch.search(window_at(40), {.changed = {time_of(33)}});
    EXPECT_THAT(shapes_of(watch.result), ElementsAre("1x1x100x1", fmt::format("1x1x{}x1", ports)));
  }
  for (const Shared<Pattern>& it : watch.result.patterns)
    EXPECT_TRUE(it == first_day || it->whole().flows == 120);
}

// Watches 60 hours through a window of 48, and then gets some late rows of one hour.
Detector::Result with_late_rows(Scene scene, uint64_t hour, auto add_rows) {
  const auto window_at = [&](uint64_t end) {
    tensor::CellStore store = scene.store(end);
    store.drop_before({0, time_of(end - std::min<uint64_t>(end, 48))});
    return store;
  };
  Watch watch;
  for (uint64_t end = 12; end <= 60; end += 6) watch.search(window_at(end));
  Scene late(0);
  add_rows(scene);
  add_rows(late);
  return watch.search(window_at(60), {.changed = {time_of(hour)}, .late = late.store().cells()});
}

TEST(Detector, LateRowsOfAnyHourOfAShortWindowAreJudged) {
  for (const uint64_t hour : {13, 30, 58}) {
    const auto scan = [&](Scene& it) { it.scan_ports(50, hour); };
    EXPECT_THAT(shapes_of(with_late_rows(Scene(60), hour, scan)), ElementsAre("1x1x50x1")) << hour;
  }
}

TEST(Detector, AHeavyLateFibreIsJudgedByTheOtherCallersOfItsPort) {
  Scene scene(60);
  for (uint64_t hour = 0; hour < 60; ++hour) {
    for (uint32_t i = 0; i < 20; ++i) scene.add(client(i), kServer, 873, hour, 500 + 20 * i);
  }
  const auto calls = [](Scene& it) {
    it.add(client(100), kServer, 873, 50, 700);
    it.add(client(101), kServer, 22, 50, 700);
  };
  const Detector::Result result = with_late_rows(scene, 50, calls);
  ASSERT_THAT(shapes_of(result), ElementsAre("1x1x1x1"));
  EXPECT_EQ(result.patterns[0]->whole().factors[kPort].span.first.low, 22);
}

TEST(Detector, HoursThatStayOpenGiveThePatternsOfClosedOnes) {
  Scene scene(20);
  for (uint64_t hour = 11; hour < 20; ++hour) {
    scene.add(client(9), ipv4(0x08080404), 8443, hour, 3);
    scene.scan_ports(3, hour, 10 * hour);
    for (uint32_t i = 0; i < 50; ++i) scene.add(ipv4(mix(i)), ipv4(0x0a040001), 80, hour, 2);
  }
  const Detector::Result closed = scene.search();
  for (uint64_t hour = 0; hour < 10; ++hour) {
    for (uint32_t i = 0; i < 2000; ++i) scene.add(client(100 + i), kServer, 443, hour);
  }
  const Detector::Result open = scene.search();
  ASSERT_EQ(open.progress.newest(), time_of(8));
  EXPECT_EQ(closed.patterns.size(), 3);
  EXPECT_EQ(figures_of(open), figures_of(closed));
}

TEST(Detector, AHurriedSearchLeavesTheOpenHourToTheNextAndEndsNoPattern) {
  Scene scene(10);
  scene.scan_ports(100, 7);
  Watch watch;
  EXPECT_THAT(watch.search(scene.store(8), {.is_hurried = true}).patterns, IsEmpty());
  for (const uint64_t end : {8, 9}) {
    EXPECT_THAT(shapes_of(watch.search(scene.store(end), {.is_hurried = true})),
                ElementsAre("1x1x100x1"));
  }
}

TEST(Detector, AWideSweepCountsTheOldFibresAmongItsTargets) {
  Scene scene(8);
  for (uint64_t hour = 0; hour < 8; ++hour) scene.scan_ports(30, hour, 500);
  scene.scan_ports(2000, 4);
  const Detector::Result result = scene.search();
  ASSERT_THAT(shapes_of(result), ElementsAre("1x1x2000x1"));
  EXPECT_EQ(result.patterns[0]->whole().flows, 2030);
}

TEST(Detector, NewCallersOfAQuietPortAddUp) {
  for (const auto [callers, busy_hours] : {std::pair(3, 20), {5, 20}, {3, 0}, {5, 0}}) {
    Scene scene(busy_hours);
    for (uint64_t hour = 0; hour < 20; ++hour) {
      for (uint32_t i = 0; i < 40; ++i) scene.add(client(i), kServer, 22, hour);
      for (int i = 0; i < callers && hour >= 4; ++i)
        scene.add(ipv4(mix(5 * hour + i)), kVictim, 22, hour, 3);
    }
    EXPECT_THAT(shapes_of(scene.search()), ElementsAre(testing::MatchesRegex("[1-8].x1x1x.+")));
  }
}

struct Row {
  std::array<Key, 3> labels;
  uint64_t hour = 0;
  double flows = 1;
};

// Daily jobs and irregular callers from the first hour on, and attacks at any time.
std::vector<Row> draw_rows(std::mt19937_64& random, uint64_t hours) {
  std::vector<Row> rows;
  const auto add = [&](uint32_t source, uint32_t host, uint64_t port, uint64_t hour, double flows) {
    if (hour < hours) rows.push_back({{ipv4(source), ipv4(host), {0, port}}, hour, flows});
  };
  for (uint32_t i = 0; i < 30; ++i) {
    for (uint64_t hour = 0; hour < hours; hour += 1 + random() % (random() % 4 == 0 ? 12 : 2))
      add(0x0a500000 + i, 0x14000304 + (i << 16), 443, hour, 1 + random() % 3);
    for (uint64_t hour = 1; hour < hours; hour += 24)
      add(0x0a510001, 0x0a520000 + i, 2200, hour, 3);
  }
  for (uint32_t attack = 0; attack < hours / 5; ++attack) {
    const uint32_t own = 0x30000000 + (attack << 16);
    const uint64_t first = 3 + random() % hours;
    const uint64_t kind = random() % 3;
    const uint64_t length = 1 + random() % (kind == 0 ? 15 : 3);
    for (uint64_t hour = first; hour < first + length; ++hour) {
      for (uint32_t i = 0; i < (kind == 0 ? 1 : 40); ++i) {
        if (kind == 0 && random() % 5 == 0) continue;
        add(own + (kind == 1 ? i : 0), own + 0x10000000 + (kind == 2 ? i : 0), 5000 + attack, hour,
            3);
      }
    }
  }
  return rows;
}

void expect_figures_of_own_cells(const Block& block, std::span<const Row> rows) {
  const auto has = [&](int mode, const Row& row) {
    return std::ranges::count(block.factors.at(mode).loadings, row.labels.at(mode),
                              &Loading::label) > 0;
  };
  std::set<std::pair<std::array<Key, 3>, uint64_t>> cells;
  std::set<uint64_t> hours;
  double flows = 0;
  for (const Row& row : rows) {
    const uint64_t time = time_of(row.hour);
    if (time < block.first_seen || time > block.last_seen() || !has(kSrc, row) || !has(kDst, row) ||
        !has(kPort, row))
      continue;
    cells.emplace(row.labels, time);
    hours.insert(time);
    flows += row.flows;
  }
  EXPECT_TRUE(std::ranges::equal(hours, std::views::keys(block.periods)));
  EXPECT_EQ(block.first_seen, block.periods.begin()->first);
  EXPECT_EQ(block.cells, cells.size());
  EXPECT_EQ(block.flows, flows);
}

class AnyFeed : public testing::TestWithParam<uint64_t> {};

// Some rows come late, and some of those add to known cells. Tiles move, and the workers restart.
TEST_P(AnyFeed, GivesThePatternsOfOneLoadWithTheFiguresOfTheirCells) {
  std::mt19937_64 random(GetParam());
  const uint64_t hours = 30 + random() % 90;
  std::vector<Row> rows = draw_rows(random, hours);
  const double late_share = GetParam() % 2 == 0 ? 0 : 0.02;
  std::map<uint64_t, std::vector<Row>> by_arrival;
  for (size_t i = 0, drawn = rows.size(); i < drawn; ++i) {
    const bool is_late = std::bernoulli_distribution(late_share)(random);
    by_arrival[rows[i].hour + (is_late ? random() % 30 : 0)].push_back(rows[i]);
    if (is_late) by_arrival[rows[i].hour + 40].push_back(rows.emplace_back(rows[i]));
  }
  struct Step {
    Scene scene;
    uint64_t end = 0;
    std::set<uint64_t> changed;
    bool restarts = false;
  };
  Scene scene(hours);
  std::vector<Step> steps;
  std::set<uint64_t> changed;
  for (const auto& [arrival, some] : by_arrival) {
    for (const Row& it : some) {
      scene.add(it.labels[kSrc], it.labels[kDst], it.labels[kPort].low, it.hour, it.flows);
      changed.insert(time_of(it.hour));
    }
    if (random() % 8 == 0)
      steps.push_back({scene, arrival + 1, std::exchange(changed, {}), random() % 5 == 0});
  }
  steps.push_back({scene, hours, changed});

  const size_t members = 1 + random() % 3;
  Detector::Result result;
  study::run_team(members, [&](Team& team) {
    Detector detector;
    Detector::Result own;
    for (const Step& it : steps) {
      if (it.restarts) detector = {};
      const auto store = it.scene.store(it.end, (team.seat() + it.end / 20) % members, members);
      own = detector.search(
          team, store, own,
          {.changed = it.changed, .is_hurried = &it != &steps.back() && it.end % 3 == 0});
    }
    if (team.is_root()) result = own;
  });
  EXPECT_EQ(figures_of(result), figures_of(scene.search()));
  EXPECT_THAT(result.patterns, testing::Not(IsEmpty()));
  for (const Shared<Pattern>& it : result.patterns) {
    EXPECT_GE(it->whole().factors[kSrc].span.first, ipv4(0x30000000)) << "old traffic is listed";
    expect_figures_of_own_cells(it->whole(), rows);
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, AnyFeed, testing::Range<uint64_t>(0, 24));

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

// Many small scans or groups among stray flows, which together matter to the fit.

#include "cp/fixtures_test.h"
#include "cp/search/debt.h"
#include "cp/search/inspection.h"

namespace tidecp::cp {
namespace {

struct Scene {
  size_t strays;
  uint64_t hosts;  // Of the strays, on each side.
  uint64_t service_cells;
  uint64_t scans;
  uint64_t ports;
  size_t members = 1;
};

tensor::Entries scans_of(const Scene& scene) {
  tensor::Entries scans(4);
  for (uint64_t scan = 0; scan < scene.scans; ++scan) {
    for (uint64_t cell = 0; cell < 4 * scene.ports; ++cell) {
      scans.append({key(2'000'000 + scan % 8), key(2'000'000 + scan / 8),
                    key(10'000 + 400 * scan + cell / 4), key((mix(scan) + cell % 4 * 5) % 20)},
                   1);
    }
  }
  return scans;
}

Replay before_scans(const Scene& scene) {
  tensor::Entries usual(4);
  for (uint64_t hour = 0; hour < 20; ++hour)
    usual.append(noise(scene.strays / 20, hour, scene.hosts, hour));
  for (uint64_t cell = 0; cell < scene.service_cells; ++cell) {
    usual.append(
        {key(1'000'000 + cell / 200), key(1'000'000 + cell / 20 % 10), key(0), key(cell % 20)}, 1);
  }
  Replay replay({.settings = {.rank = static_cast<int>(scene.scans + 2)},
                 .values = tensor::Values::kBinary,
                 .members = scene.members});
  replay.ingest(usual);
  return replay;
}

// The rival has one component for the service, and one for each scan.
void expect_promise(const Scene& scene) {
  Replay replay = before_scans(scene);
  replay.ingest(scans_of(scene));
  EXPECT_GE(replay.exact_fit(), kPromisedRatio * fit(scene.strays, replay.summary().energy));
}

TEST(LightPatterns, GetComponentsIfMostLabelsAreHeavy) {
  expect_promise(
      {.strays = 2'000'000, .hosts = 10'000, .service_cells = 20'000, .scans = 14, .ports = 60});
}

// The gate stays closed only for what a look has seen.
TEST(LightPatterns, AreMostlySeenByALook) {
  const Scene scene{
      .strays = 2'000'000, .hosts = 300'000, .service_cells = 40'000, .scans = 14, .ports = 40};
  Replay replay = before_scans(scene);
  replay.round(scans_of(scene));
  const Replay::Member& member = replay.members()[0];
  SoloTeam team;
  const Settings settings{.rank = 16};
  const Summary& summary = replay.summary();
  const double fineness =
      fineness_for(unflattened(summary.grams, 16), fit(summary), summary.energy);
  CoreTensor core(team, 4, member.store.cells(), core_size(settings, fineness, 0), 1);
  const Look look = look_at(settings, core, member.model, {}, 1);
  EXPECT_GE(std::ranges::count_if(look.rivals.energies, [](double it) { return it > 40; }), 10);
}

TEST(LightPatterns, GetComponentsIfThereIsNoRoomForARandomContest) {
  for (const size_t members : {1, 3}) {
    expect_promise({.strays = 300'000,
                    .hosts = 150'000,
                    .service_cells = 20'000,
                    .scans = 30,
                    .ports = 15,
                    .members = members});
  }
}

// Strays in the same batch take most of a probe's seeds.
TEST(LightPatterns, DoNotPassAProbeAmongStrays) {
  for (const size_t members : {1, 3}) {
    const Scene scene{.strays = 170'000,
                      .hosts = 20'000,
                      .service_cells = 150'000,
                      .scans = 30,
                      .ports = 35,
                      .members = members};
    Replay replay = before_scans(scene);
    tensor::Entries batch = scans_of(scene);
    batch.append(noise(12'000, 19, scene.hosts, 99));
    replay.ingest(batch);
    EXPECT_GE(replay.exact_fit(),
              kPromisedRatio * fit(scene.strays + 12'000, replay.summary().energy));
  }
}

TEST(LightPatterns, AreOwedForEveryWeakComponentIfOneIsSeen) {
  const Replay replay = before_scans(
      {.strays = 20'000, .hosts = 20'000, .service_cells = 20'000, .scans = 30, .ports = 0});
  const Summary& summary = replay.summary();
  Watch watch{.figures = {.looked = summary.accounts.now, .rivals = {100, 1, 1}}};
  const Settings settings{.rank = 32};
  const Debt debt(settings, summary, watch, tensor::Values::kBinary);
  EXPECT_GE(debt.of_rivals(), 30 * 90);
  watch.figures.rivals = {1};
  watch.figures.looked.changed -= 10'000;
  watch.figures.probes = {.suspects = {.energies = {100, 1, 1}}};
  EXPECT_GE(debt.of_rivals(), 30 * 90);
}

// Each fleet has a rank-1 block of 432 cells, of which 40% come late. Until then a scan is
// stronger. With a `mesh`, sparse flows among 300 x 300 peers come late too, and a fleet is one
// host that polls 18 ports.
void expect_promise_for_late_flows(bool mesh) {
  constexpr uint64_t kFleets = 26;
  constexpr size_t kStrays = 270'000;
  tensor::Entries usual(4);
  tensor::Entries late(4);
  for (uint64_t hour = 0; hour < 24; ++hour) {
    usual.append(noise(kStrays / 24, hour, 100'000, hour));
    for (uint64_t service = 0; service < 6; ++service) {
      const uint64_t first = 1'000'000 + 1000 * service;
      for (uint64_t cell = 0; cell < 5 * (750 / (service + 1)); ++cell)
        usual.append({key(first + cell / 5), key(first + cell % 5), key(443), key(hour)}, 1);
    }
    for (uint64_t host = 0; host < 18 * kFleets; ++host) {
      const uint64_t fleet = host / 18;
      (mix(24 * host + hour) % 5 < 2 ? late : usual)
          .append({key(2'000'000 + (mesh ? fleet : host)), key(2'000'000 + fleet),
                   key(10'000 + (mesh ? host : fleet)), key(hour)},
                  1);
    }
  }
  for (uint64_t cell = 0; cell < 200 * kFleets; ++cell) {
    const uint64_t scan = cell / 200;
    usual.append({key(3'000'000 + scan), key(3'000'000 + cell), key(20'000 + scan), key(23)}, 1);
  }
  size_t unexplained = kStrays + 200 * kFleets;
  for (uint64_t cell = 0; mesh && cell < 300UL * 300 * 24; ++cell) {
    if (mix(cell) % 1000 >= 3) continue;
    late.append({key(4'000'000 + cell % 300), key(4'000'000 + cell / 300 % 300), key(6881),
                 key(cell / 300 / 300)},
                1);
    ++unexplained;
  }
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Replay replay({.settings = {.rank = 32},
                   .values = tensor::Values::kBinary,
                   .members = seed == 1 ? 3U : 1U,
                   .seed = seed});
    replay.ingest(usual);
    replay.ingest(late);
    EXPECT_GE(replay.exact_fit(), kPromisedRatio * fit(unexplained, replay.summary().energy))
        << seed;
  }
}

TEST(LightPatterns, DoNotPassAProbeIfLateFlowsCompleteThem) {
  expect_promise_for_late_flows(/*mesh=*/false);
}

TEST(LightPatterns, DoNotPassAProbeIfLateFlowsComeBesideAMesh) {
  expect_promise_for_late_flows(/*mesh=*/true);
}

// Each stray pair lasts 12 hours, so its fiber is longer than any of a group's.
void expect_promise_for_groups(size_t strays, uint64_t side, size_t members) {
  constexpr uint64_t kLasts = 12;
  tensor::Entries usual(4);
  for (uint64_t cell = 0; cell < strays; ++cell) {
    const uint64_t pair = mix(cell / kLasts);
    usual.append({key(pair % 500'000), key(mix(pair) % 500'000), key(pair / 500'000 % 1000),
                  key((cell / kLasts + cell % kLasts) % 24)},
                 1);
  }
  for (uint64_t cell = 0; cell < strays / 20; ++cell) {
    usual.append(
        {key(1'000'000 + cell / 120), key(1'000'000 + cell / 24 % 5), key(0), key(cell % 24)}, 1);
  }
  tensor::Entries groups(4);
  const uint64_t cells = 2 * side * side * side;
  for (uint64_t cell = 0; cell < 30 * cells; ++cell) {
    const uint64_t first = 2'000'000 + cell / cells * side;
    groups.append({key(first + cell / 2 % side), key(first + cell / 2 / side % side),
                   key(first + cell / 2 / side / side % side), key(9 + cell % 2)},
                  1);
  }
  Replay replay({.settings = {.rank = 32}, .values = tensor::Values::kBinary, .members = members});
  replay.ingest(usual);
  replay.ingest(groups);
  EXPECT_GE(replay.exact_fit(), kPromisedRatio * fit(strays, replay.summary().energy));
}

TEST(LightPatterns, GetComponentsAmongLongerFibers) {
  for (const size_t members : {1, 3}) expect_promise_for_groups(396'000, 4, members);
}

TEST(LightPatterns, GetComponentsAmongLongerFibersInASmallTensor) {
  expect_promise_for_groups(96'000, 3, 1);
}

}  // namespace
}  // namespace tidecp::cp

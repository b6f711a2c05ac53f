// Many small scans among stray flows, which together matter to the fit.

#include "cp/fixtures_test.h"
#include "cp/look.h"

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

study::Replay before_scans(const Scene& scene) {
  tensor::Entries usual(4);
  for (uint64_t hour = 0; hour < 20; ++hour)
    usual.append(noise(scene.strays / 20, hour, scene.hosts, hour));
  for (uint64_t cell = 0; cell < scene.service_cells; ++cell) {
    usual.append(
        {key(1'000'000 + cell / 200), key(1'000'000 + cell / 20 % 10), key(0), key(cell % 20)}, 1);
  }
  study::Replay replay({.settings = {.rank = static_cast<int>(scene.scans + 2)},
                        .values = tensor::Values::kBinary,
                        .members = scene.members});
  replay.ingest(usual);
  return replay;
}

// The rival has one component for the service, and one for each scan.
void expect_promise(const Scene& scene) {
  study::Replay replay = before_scans(scene);
  replay.ingest(scans_of(scene));
  EXPECT_GE(replay.exact_fit(), kPromisedRatio * fit(scene.strays, replay.summary().energy));
}

TEST(LightPatterns, GetComponentsIfNoFineMiniatureWouldBeSmall) {
  expect_promise(
      {.strays = 2'000'000, .hosts = 10'000, .service_cells = 20'000, .scans = 14, .ports = 60});
}

// The gate stays closed only for what a look has seen.
TEST(LightPatterns, AreMostlySeenByALook) {
  const Scene scene{
      .strays = 2'000'000, .hosts = 300'000, .service_cells = 40'000, .scans = 14, .ports = 40};
  study::Replay replay = before_scans(scene);
  replay.round(scans_of(scene));
  const study::Replay::Member& member = replay.members()[0];
  SoloTeam team;
  const auto placement = partition::Placement::even(team.members(), 1);
  const Context context{team, placement, {.rank = 16}};
  const auto miniature = Miniature::of(context, member.store.cells(), 1, Miniature::Of::kAllCells,
                                       fineness_for(replay.summary()));
  if (!miniature) FAIL() << "there is no miniature";
  Watch watch;
  look_for_rivals(context, *miniature, member.model, 1, watch);
  EXPECT_GE(std::ranges::count_if(watch.rivals, [](double rival) { return rival > 40; }), 10);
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

}  // namespace
}  // namespace tidecp::cp

// Patterns that span many equal blocks, so that a scout from one cell finds only a part.

#include "cp/fixtures_test.h"
#include "cp/search/search.h"

namespace tidecp::cp {
namespace {

constexpr uint64_t kServers = 4;

// One component holds a quarter of such a service. A single block is a sixteenth.
const double kBroadFit = 1 - std::sqrt(1 - 1.0 / kServers);

// Each client moves on to the next server every hour.
tensor::Entries rotation(uint64_t service, uint64_t first_client, uint64_t clients,
                         uint64_t servers = kServers) {
  tensor::Entries entries(4);
  const uint64_t base = 100'000 * service;
  for (uint64_t client = first_client; client < first_client + clients; ++client) {
    for (uint64_t hour = 0; hour < 24; ++hour) {
      entries.append(
          {key(base + client), key(base + (client + hour) % servers), key(443), key(hour)}, 1);
    }
  }
  return entries;
}

class BroadPatternsTest : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Members, BroadPatternsTest, testing::Values(1, 3));

// While there are few services, the spare components go to single blocks. They must make way.
TEST_P(BroadPatternsTest, ServicesWhoseClientsRotateGetAComponentEach) {
  Replay replay({.settings = {.rank = 8, .effort = 0}, .members = GetParam()});
  for (uint64_t service = 0; service < 8; ++service) {
    for (const uint64_t first : {0, 60}) replay.ingest(rotation(service, first, 60));
  }
  EXPECT_GE(replay.exact_fit(), kPromisedRatio * kBroadFit);
  EXPECT_GE(replay.verify({.random_starts = 0, .most_sweeps = 10}).seeded,
            kPromisedRatio * kBroadFit);
}

TEST_P(BroadPatternsTest, ALatinSquareOfClientsServersAndPortsIsFoundWhole) {
  tensor::Entries entries(4);
  for (uint64_t service = 0; service < 4; ++service) {
    for (uint64_t client = 1000 * service; client < 1000 * service + 400; ++client) {
      for (uint64_t server = 10 * service; server < 10 * service + kServers; ++server) {
        const uint64_t port = 10 * service + (client + server) % kServers;
        entries.append({key(client), key(server), key(port), key(0)}, 1);
      }
    }
  }
  Replay replay({.settings = {.rank = 4, .effort = 0}, .members = GetParam()});
  replay.ingest(entries);
  EXPECT_GE(replay.exact_fit(), kPromisedRatio * kBroadFit);
}

// Twice as many thin services as components, of uneven sizes, in noise. The fit is about 0.015.
TEST_P(BroadPatternsTest, ManyThinLatinSquaresKeepThePromise) {
  for (uint64_t seed = 1; seed <= 8 && !HasFailure(); ++seed) {
    tensor::Entries entries = noise(12'000, 0, 20'000, seed);
    for (uint64_t service = 0; service < 32; ++service) {
      const uint64_t base = 100'000 * (service + 1);
      const uint64_t clients = 6 + mix(100 * seed + service) % 12;
      for (uint64_t cell = 0; cell < clients * 12 * 8; ++cell) {
        const uint64_t client = cell / 96, server = cell / 8 % 12;
        if (mix(base + cell) % 3 == 0) continue;
        entries.append({key(base + client), key(base + server), key(1000 + (client + server) % 12),
                        key(cell % 8)},
                       1 + mix(cell + seed) % 4);
      }
    }
    Replay replay({.settings = {.rank = 16}, .members = GetParam(), .seed = seed});
    replay.ingest(entries);
    EXPECT_GE(replay.verify({.most_sweeps = 60, .contests = 0}).ratio(), kPromisedRatio) << seed;
  }
}

// The first mode is the parity of client and server, so a service with two servers is four blocks.
// Each block is weaker than either rival. But two components hold all four, if one has both signs.
TEST_P(BroadPatternsTest, TwoComponentsOfWhichOneHasBothSignsHoldAServiceWhole) {
  if (tested_kind() != factors::Kind::kSigned) GTEST_SKIP() << "its components cancel";
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    const uint64_t scale = seed <= 3 ? 20 : 1;
    tensor::Entries entries(5);
    // Returns the energy of the service's mean.
    const auto serve = [&](uint64_t service, uint64_t clients, uint64_t servers) {
      const uint64_t cells = clients * servers * 20;
      const size_t before = entries.size();
      for (uint64_t cell = 0; cell < cells; ++cell) {
        const uint64_t client = cell / 20 / servers, server = 10 * service + cell / 20 % servers;
        if (mix(mix(10 * seed + service) + cell) % 10 >= 3) continue;
        entries.append({key((client + server) % 2), key(client), key(server),
                        key(10 * service + cell % 2), key(cell / 2 % 10)},
                       1);
      }
      return std::pow(entries.size() - before, 2) / cells;
    };
    const double held = serve(0, 75 * scale, 2);
    for (const uint64_t rival : {1, 2}) serve(rival, 110 * scale, 1);
    Replay replay({.settings = {.modes = 5, .rank = 2},
                   .values = tensor::Values::kBinary,
                   .members = GetParam(),
                   .seed = seed});
    replay.ingest(entries);
    EXPECT_GE(replay.exact_fit(), kPromisedRatio * (1 - std::sqrt(1 - held / entries.size())))
        << seed;
  }
}

// The scouts also find what is left of the other services, in many patterns that overlap.
TEST(BroadPatterns, ANewServiceIsNotLostAmongWeakerFinds) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    tensor::CellStore store(4, tensor::Values::kBinary);
    for (uint64_t service = 0; service < 7; ++service) store.apply(rotation(service, 0, 300, 3));
    study::run_team(1, [&](Team& team) {
      const partition::Placement placement;
      const Context context{team, placement, {.rank = 8, .effort = 0}};
      const Model before =
          full_refresh(context, distrust(empty_model(context.settings)), store.cells(), seed).model;
      store.apply(rotation(7, 0, 300, 3));
      Als als(context, store.cells());
      Factors start = als.warm_start(before);
      als.sweep(start);
      Search search(als, std::move(start), seed);
      search.try_scouts(Search::Seeds::kUsual);
      EXPECT_GE(als.fit(search.best()), kPromisedRatio * (1 - std::sqrt(1 - 1.0 / 3))) << seed;
    });
  }
}

TEST(BroadPatterns, AreFoundOnTheCoreOfALargeTensor) {
  Replay replay({.settings = {.rank = 2}, .values = tensor::Values::kBinary});
  for (uint64_t service = 0; service < 2; ++service) replay.load(rotation(service, 0, 45'000));
  refresh_now(replay);
  EXPECT_GE(replay.exact_fit(), kPromisedRatio * kBroadFit);
}

}  // namespace
}  // namespace tidecp::cp

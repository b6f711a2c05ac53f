#include "testing/simulation/plan.h"

#include "cp/search_policy.h"
#include "cp/update_policy.h"

namespace tidecp::simulation {
namespace {

template <class T>
T one_of(sim::Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.below(choices.size())];
}

// Small enough that these few nodes take some of the paths of a large cluster, or all of them. The
// limits often lie within the cluster's size, so that a fault or a newcomer takes a team across
// one.
net::Topology shrunken_topology(sim::Random& random, size_t nodes) {
  std::array<size_t, 3> limits{};
  for (size_t& limit : limits) limit = 1 + random.below(random.chance(0.5) ? 2 : nodes + 1);
  std::ranges::sort(limits);
  return {.most_direct = limits[0],
          .most_watched = limits[1],
          .most_connected = limits[2],
          .fan_out = 2 + random.below(2),
          .least_writers = 1 + random.below(3),
          .worth_a_message_bytes = one_of<size_t>(random, {16, 200}),
          .worth_a_connection_bytes = one_of<size_t>(random, {200, 1 << 20})};
}

}  // namespace

engine::FilePolicy tiny_files() {
  return {.format = {.page_cells = 16,
                     .index_part_pages = 16,
                     .index_bytes = 0,
                     .unpacked_bytes = 1000},
          .least_cells = 1,
          .least_deferred_labels = 0,
          .warm_stripes = 0,
          .chunk_bytes = 256};
}

Plan::Plan(uint64_t seed) : seed(seed) {
  sim::Random random(~seed);
  nodes = random.chance(0.01) ? 17 + random.below(24)
                              : one_of(random, {1, 2, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 5, 6, 7, 9});

  options.settings.rank = one_of(random, {1, 2, 3});
  options.settings.values = static_cast<tensor::Values>(random.below(3));
  options.settings.factors = static_cast<factors::Kind>(mix(seed) % 2);
  options.retain_seconds = random.chance(0.15) ? 2 * 3600 : 0;
  options.memory_limit_bytes = 1 << 30;
  options.queue_entries = one_of(random, {40, 200, 100'000});
  options.engine = {.strategy = static_cast<partition::Strategy>(random.below(3)),
                    .first_tiles_per_node = one_of<size_t>(random, {1, 2, 4}),
                    .round_entries = one_of<uint64_t>(random, {10, 300, 100'000}),
                    .rebalance_cells = one_of<uint64_t>(random, {20, 100'000}),
                    .least_log_bytes = one_of<uint64_t>(random, {30'000, 100'000, 1'000'000}),
                    .refresh_effort = 0.002};
  // Even a tiny tensor then has a core, looks and probes of its open bins.
  static constexpr cp::SearchPolicy kEager{
      .large_cells = 100, .check = {.most_open = 2}, .core = {.work = 300, .least_work = 100}};
  if (mix(seed + 11) % 2 == 0) options.engine.search = &kEager;
  // Its changes then wait for flushes, which in the second case may not read all cells.
  static constexpr cp::UpdatePolicy kWaiting{
      .least_nonzeros = 0, .least_pieces = 0, .largest_batch = 100};
  static constexpr cp::UpdatePolicy kHuge{
      .least_nonzeros = 0, .least_pieces = 0, .largest_batch = 2, .solve_after = 0.1};
  options.engine.update = std::array{&cp::kUpdatePolicy, &kWaiting, &kHuge}[mix(seed + 13) % 3];
  options.control.least_log_bytes = one_of(random, {1 << 10, 1 << 13, 1 << 20});
  if (mix(seed + 7) % 3 != 0) {
    options.objects = {.chunk_bytes = 256,
                       .least_chunk_bytes = 8,
                       .span_bytes = 4096,
                       .strip_bytes = 200,
                       .strips_kept = 2,
                       .sync_bytes = 2048,
                       .repair_objects = 3};
  }
  options.log.file_bytes = one_of(random, {1 << 10, 1 << 20});

  network.latency = one_of<Duration>(random, {100us, 300us, 2ms});
  drive.sync_latency = one_of<Duration>(random, {200us, 2ms, 20ms});
  compute = one_of<Duration>(random, {20us, 200us, 1ms});

  producers = one_of(random, {1, 2, 3});
  pause = one_of<Duration>(random, {300ms, 600ms, 1200ms}) * producers;
  scan_chance = random.chance(0.2) ? 0.08 : 0;
  fault_steps = one_of(random, {4, 8, 16});
  options.engine.least_checkpoint_bytes = one_of<uint64_t>(random, {20, 100, 1 << 20});
  options.engine.refresh_rest = one_of(random, {2, 10'000});
  if (random.chance(0.2)) options.freshness = 100ms;
  if (random.chance(nodes >= 4 ? 0.5 : 0.2)) options.topology = shrunken_topology(random, nodes);
  if (mix(seed + 19) % 2 == 0) options.topology.most_bytes_by_hubs = 200;
  if (random.chance(0.7)) options.engine.files = tiny_files();
  network.refusals = random.chance(0.5);
  if (mix(seed + 17) % 3 == 0) {
    network.shares_links = true;
    network.bytes_per_second = 10e6;
    network.most_queued_bytes = 256 << 10;
    options.memory.unacknowledged_share = 1e-4;
  }
  collectors = one_of(random, {0, 0, 2});
  zones = mix(seed + 1) % 4;
  options.row_coding.least_chain_bytes = one_of<uint64_t>(random, {0, 1 << 20});
  options.deliveries = {.file_bytes = one_of<uint64_t>(random, {500, 1 << 20}),
                        .least_free_bytes = 128 << 20};
  options.engine.files.cells_in_a_save = one_of<uint64_t>(random, {1, 100'000});
  options.engine.files.least_cells_per_label = one_of(random, {0.0, 0.5, 100.0});
  options.engine.files.unused_life = one_of<Duration>(random, {1s, 10min});
  copy_rot_chance = one_of(random, {0.0, 0.02, 0.5});
  if (options.retain_seconds != 0 && mix(~seed) % 3 != 0) keep_history();
}

void Plan::keep_history() {
  sim::Random random(mix(seed));
  options.retain_seconds = one_of(random, {1, 2}) * uint64_t{3600};
  options.history_seconds = one_of(random, {3, 5, 48}) * uint64_t{3600};
  options.history = {.least_blocks = one_of<uint64_t>(random, {1, 16}),
                     .pack_cells = one_of<uint64_t>(random, {20, 1'000'000}),
                     .fold_entries = one_of<uint64_t>(random, {20, 1'000'000}),
                     .fold_after = one_of<Duration>(random, {0s, 5s}),
                     .tiny_cells = one_of<uint64_t>(random, {5, 1000}),
                     .many_packs = one_of<size_t>(random, {2, 8}),
                     .merge_after = one_of<Duration>(random, {1s, 10s}),
                     .file_cells = one_of<uint64_t>(random, {30, 1'000'000}),
                     .most_summed_cells = one_of<size_t>(random, {3, 1000}),
                     .cache_bytes = one_of<size_t>(random, {0, 1 << 20}),
                     .files = {.page_cells = one_of<size_t>(random, {8, 4096})}};
}

}  // namespace tidecp::simulation

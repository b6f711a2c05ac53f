// Compares ways to partition, in two models of the load. With no arguments it replays six hours of
// a skewed stream, 32 million cells a node. Each ratio of moves is over the least for exact
// balance, and then over the least for the balance reached.
//
// With arguments it takes single rounds of the standard stream through the planners:
//   partition_bench NODES STREAM_ENTRIES FROM_ENTRY ROUND_ENTRIES ROUNDS [SEED [SCENARIO]]

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "base/parallel.h"
#include "tools/generator/stream.h"
#include "tools/study/tiles/replay.h"
#include "tools/study/tiles/round_replay.h"

namespace tidecp::partition {
namespace {

constexpr size_t kWarmRounds = 20;
constexpr double kCellsPerEntry = 0.68;

std::string ratios(const Replay::Moves& moves) {
  if (moves.cells == 0) return "-";
  return fmt::format("{:.2f} / {:.2f}", moves.cells / moves.least_to_even,
                     moves.cells / moves.least_to_match);
}

void print_row(std::string_view name, const Replay::Options& options) {
  Replay replay(options);
  const Replay::Score score = replay.run(5);
  const std::string join = options.hourly_spans ? "-" : ratios(replay.add_node());
  const std::string leave = options.hourly_spans ? "-" : ratios(replay.remove_node());
  fmt::print("| {} | {} | {:.3f} | {:.3f} | {:.1f}% | {} | {} | {} | {} | {:.1f} |\n",
             options.nodes, name, score.worst.stored, score.worst.arriving,
             100 * score.moves.cells / score.stored, ratios(score.moves), join, leave, score.tiles,
             1e3 * to_seconds(score.slowest_plan));
}

void replay_hours() {
  fmt::print(
      "| Nodes | Partitioning | Stored | Arriving | Cells moved | Moves: stream | Join | Leave "
      "| Tiles | Slowest plan, ms |\n|---|---|---|---|---|---|---|---|---|---|\n");
  for (const size_t nodes : {9, 64, 1000}) {
    print_row("naive", {nodes, Strategy::kNaive});
    print_row("greedy-target, whole slices", {nodes, Strategy::kGreedyTarget, false});
    print_row("max-min fit, whole slices", {nodes, Strategy::kMaxMinFit, false});
    print_row("greedy-target", {nodes, Strategy::kGreedyTarget});
    print_row("max-min fit", {nodes, Strategy::kMaxMinFit});
    print_row("max-min fit, hourly spans", {nodes, Strategy::kMaxMinFit, true, true});
  }
}

struct Run {
  size_t nodes;
  generator::Spec spec;
  uint64_t from_entry;
  uint64_t round_entries;
  size_t rounds;
};

// Single entries, evenly spaced, since neighbours often share a source.
std::vector<Position> sample_before(const Run& run) {
  generator::Spec spec = run.spec;
  spec.batch_entries = 1;
  const generator::Stream stream(spec);
  std::vector<Position> sample(std::min<uint64_t>(run.from_entry, 4000 * run.nodes));
  parallel_for(sample.size(), [&](size_t i, int) {
    const uint64_t gap = run.from_entry / sample.size();
    sample[i] = stream.batch(i * gap + mix(i) % gap).position(0, Atom::kFibre);
  });
  return sample;
}

std::vector<RoundReplay::Stripe> stripes_of(const generator::Stream& stream, uint64_t first,
                                            uint64_t end, size_t nodes) {
  const size_t writers = std::max(16.0, std::ceil(std::sqrt(nodes)));
  std::vector<RoundReplay::Stripe> stripes(std::min<size_t>(writers, end - first));
  parallel_for(stripes.size(), [&](size_t writer, int) {
    for (uint64_t batch = first + writer; batch < end; batch += stripes.size()) {
      const tensor::Entries entries = stream.batch(batch);
      for (size_t i = 0; i < entries.size(); ++i) {
        stripes[writer].sources.push_back(entries.keys[0][i]);
        stripes[writer].positions.push_back(entries.position(i, Atom::kFibre));
      }
    }
  });
  return stripes;
}

// Max over mean if each source that is too light to cut went to a node drawn at random.
void add_whole_sources(std::span<const RoundReplay::Stripe> stripes, const Run& run, Evenness& to) {
  absl::flat_hash_map<uint32_t, uint64_t> counts;
  Forecast exact{.stored = static_cast<uint64_t>(kCellsPerEntry * run.from_entry)};
  for (const RoundReplay::Stripe& stripe : stripes) {
    for (const Position position : stripe.positions) ++counts[position >> 32];
    exact.entries += stripe.positions.size();
  }
  for (const auto& [slice, count] : counts) exact.heavy.push_back({slice, count});
  std::vector<uint64_t> dealt(run.nodes);
  for (const HeavySlice& heavy : worth_cutting(exact, run.nodes).slices) {
    counts.erase(heavy.slice);
    for (uint64_t i = 0; i < heavy.entries; ++i) ++dealt[mix(heavy.slice + i) % run.nodes];
  }
  for (const auto& [slice, count] : counts) dealt[mix(slice) % run.nodes] += count;
  to.add_round(dealt);
}

void print_row(std::string_view name, const RoundReplay::Score& score) {
  fmt::print(
      "| {} | {:.3f} | {:.2f} | {:.2f} | {:.1f}% | {:.1f}% | {} | {} | {} | {} | {:.1f} | {:.1f} "
      "|\n",
      name, score.worst_stored, mean_of(score.evenness.measured),
      quantile_of(score.evenness.measured, 0.99), 100 * score.spread_cells / score.arrived_cells,
      100 * score.rebalanced_cells / score.arrived_cells, score.most_tiles,
      score.edits / score.rounds, score.forecast_slices / score.rounds, score.rebalances,
      1e3 * to_seconds(score.slowest_spread), 1e3 * to_seconds(score.slowest_rebalance));
}

void replay_rounds(const Run& run) {
  const generator::Stream stream(run.spec);
  const std::array names = {"naive", "max-min fit, no forecast", "greedy-target",
                            "max-min fit, bursts stay", "max-min fit"};
  std::array replays = {RoundReplay({run.nodes, Strategy::kNaive, false, kCellsPerEntry}),
                        RoundReplay({run.nodes, Strategy::kMaxMinFit, false, kCellsPerEntry}),
                        RoundReplay({run.nodes, Strategy::kGreedyTarget, true, kCellsPerEntry}),
                        RoundReplay({run.nodes, Strategy::kMaxMinFit, true, kCellsPerEntry, false}),
                        RoundReplay({run.nodes, Strategy::kMaxMinFit, true, kCellsPerEntry})};
  const std::vector<Position> sample = sample_before(run);
  parallel_for(replays.size(), [&](size_t i, int) { replays[i].preload(sample, run.from_entry); });

  Evenness whole_sources;
  const uint64_t batches = stream.batches_holding(run.round_entries);
  for (size_t round = 0; round < kWarmRounds + run.rounds; ++round) {
    const uint64_t first = stream.batches_holding(run.from_entry) + round * batches;
    if (first + batches > stream.batches()) throw Error(Code::kInvalid, "the stream is too short");
    const auto stripes = stripes_of(stream, first, first + batches, run.nodes);
    if (round >= kWarmRounds) add_whole_sources(stripes, run, whole_sources);
    parallel_for(replays.size(), [&](size_t i, int) {
      if (round == kWarmRounds) {
        replays[i].settle();
        replays[i].take_score();
      }
      replays[i].run_round(stripes);
    });
  }
  fmt::print(
      "| Partitioning | Stored | A round: mean | p99 | Moved ahead | Moved between | Tiles "
      "| Edits a round | Slices forecast | Rebalances | Slowest spread, ms | Slowest rebalance, ms "
      "|\n"
      "|---|---|---|---|---|---|---|---|---|---|---|---|\n");
  for (size_t i = 0; i < replays.size(); ++i) print_row(names[i], replays[i].take_score());
  fmt::print(
      "By chance: {:.2f} for single entries, and {:.2f} (p99 {:.2f}) for light sources whole\n",
      mean_of(whole_sources.by_chance), mean_of(whole_sources.measured),
      quantile_of(whole_sources.measured, 0.99));
}

}  // namespace
}  // namespace tidecp::partition

int main(int argc, char** argv) try {
  using namespace tidecp;
  const auto number = [&](int i) { return static_cast<uint64_t>(std::stod(argv[i])); };
  set_thread_count(5);
  if (argc == 1) {
    partition::replay_hours();
  } else if (argc >= 6) {
    generator::Spec spec{.seed = argc > 6 ? number(6) : 1, .entries = number(2)};
    if (argc > 7) spec.scenario = generator::scenario_named(argv[7]);
    partition::replay_rounds({number(1), spec, number(3), number(4), number(5)});
  } else {
    throw Error(Code::kInvalid,
                "give NODES STREAM_ENTRIES FROM_ENTRY ROUND_ENTRIES ROUNDS, or none");
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}

// Compares ways to partition six hours of a skewed stream, which come to 32 million cells a node.
// Each ratio of moves is over the least for exact balance, and then over the least for the balance
// reached.

#include <fmt/format.h>

#include "partition/replay.h"

namespace tidecp::partition {
namespace {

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

}  // namespace
}  // namespace tidecp::partition

int main() {
  using namespace tidecp::partition;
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

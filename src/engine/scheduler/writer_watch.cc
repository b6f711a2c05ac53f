#include "engine/scheduler/writer_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tidecp::engine {
namespace {

// A writer is slow if an entry takes it so many times as long as the median one, and the round
// waits so much longer for it.
constexpr double kSlowness = 2;
constexpr Duration kLeastDelay = 250ms;

constexpr Duration kRest = 1min;
constexpr size_t kMostRestingOneIn = 4;

}  // namespace

void WriterWatch::note_round(std::span<const Tally> tallies, std::span<const NodeId> workers,
                             size_t writers, Time now) {
  std::erase_if(rests_until_, [&](const auto& it) { return it.second <= now; });
  std::vector<size_t> seats;
  for (size_t seat = 0; seat < tallies.size(); ++seat) {
    if (tallies[seat].routed > 0) seats.push_back(seat);
  }
  if (2 * seats.size() <= writers) return;
  const auto took = [&](size_t seat) { return tallies[seat].routing; };
  const auto slowness = [&](size_t seat) { return to_seconds(took(seat)) / tallies[seat].routed; };
  std::ranges::stable_sort(seats, {}, slowness);
  const double usual_slowness = slowness(seats[seats.size() / 2]);
  std::ranges::stable_sort(seats, std::greater(), took);
  const Duration usual = took(seats[seats.size() / 2]);
  const size_t most_resting = std::max(writers, seats.size()) / kMostRestingOneIn;
  for (const size_t seat : seats) {
    if (took(seat) < usual + kLeastDelay || rests_until_.size() >= most_resting) break;
    if (slowness(seat) < kSlowness * usual_slowness) continue;
    if (rests_until_.try_emplace(workers[seat], now + kRest).second) {
      spdlog::info("node {} took {:.1f} s to route its batches, so others write them for a while",
                   workers[seat], to_seconds(took(seat)));
    }
  }
}

std::vector<NodeId> WriterWatch::resting(Time now) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, until] : rests_until_) {
    if (now < until) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace tidecp::engine

#include "cluster/leader/limits.h"

#include <fmt/format.h>

namespace tidecp::leader {
namespace {

constexpr uint64_t kMostDegradedBytesPerNode = 2ULL << 30;
constexpr std::string_view kLacksMemory = "is near its memory limit";

}  // namespace

std::string refusal(const ledger::State& state, const Reports& reports) {
  std::vector<NodeId> full_disks;
  for (const NodeId worker : *state.workers) {
    const Report& report = reports.at(worker);
    if (report.memory == Memory::kFull) return fmt::format("node {} {}", worker, kLacksMemory);
    if (report.memory == Memory::kUnknown && state.refusing.ends_with(kLacksMemory)) {
      return state.refusing;
    }
    if (report.disk_full) full_disks.push_back(worker);
  }
  // Writing around many full disks would only fill the others faster.
  const size_t tolerated = largest_minority(state.roster.voters().size());
  if (!full_disks.empty() && (2 * full_disks.size() > tolerated ||
                              state.workers->size() - full_disks.size() <= tolerated)) {
    return fmt::format("the disk of node {} is full", full_disks.front());
  }
  if (state.is_degraded() && state.catalog.degraded_bytes_per_node > kMostDegradedBytesPerNode) {
    return "too much was written while many nodes were down";
  }
  return {};
}

// Expiry cannot be undone, so one node started with the wrong flag must not cause it.
std::optional<uint64_t> agreed_retention(const ledger::State& state, const Reports& reports) {
  const std::vector<NodeId>& workers = *state.workers;
  const uint64_t bins = reports.at(workers.front()).retain_bins;
  const auto agrees = [&](NodeId worker) { return reports.at(worker).retain_bins == bins; };
  return std::ranges::all_of(workers, agrees) ? std::optional(bins) : std::nullopt;
}

}  // namespace tidecp::leader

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

uint64_t retention(const ledger::State& state, const Reports& reports) {
  uint64_t most = state.retained_bins;
  std::vector<uint64_t> wishes;
  for (const auto& [node, member] : state.roster.members) {
    const auto found = reports.find(node);
    if (found == reports.end() || found->second.boot != member.boot) continue;
    const Report& report = found->second;
    // A node that has not caught up may have counted its hours in bins of the wrong width.
    if (report.retain_bins != 0 && report.applied_index < member.booted_at) continue;
    wishes.push_back(report.retain_bins);
    if (ledger::keeps_more(report.retain_bins, most)) most = report.retain_bins;
  }
  const bool agreed = !wishes.empty() && std::cmp_equal(std::ranges::count(wishes, wishes.front()),
                                                        state.roster.members.size());
  return agreed ? wishes.front() : most;
}

}  // namespace tidecp::leader

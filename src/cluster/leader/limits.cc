#include "cluster/leader/limits.h"

#include <fmt/format.h>

#include "base/causes.h"
#include "cluster/ledger/safety.h"

namespace tidecp::leader {
namespace {

using ledger::Refusal;

uint64_t agreed_bins(const ledger::State& state, std::span<const uint64_t> wishes,
                     uint64_t present) {
  const size_t members = state.roster.members.size();
  if (!wishes.empty() && std::cmp_equal(std::ranges::count(wishes, wishes.front()), members)) {
    return wishes.front();
  }
  for (const uint64_t wish : wishes) {
    if (ledger::keeps_more(wish, present)) present = wish;
  }
  return present;
}

}  // namespace

ledger::RefuseFor refusal(const ledger::State& state, const Reports& reports) {
  if (ledger::Safety(state).must_refuse()) {
    return {Refusal::kUnreadableData,
            "some stored data is on too few of the running nodes to be read: start the other "
            "nodes, or put their folders back"};
  }
  for (const NodeId worker : *state.work.workers) {
    const std::string& failure = reports.at(worker).failure.value;
    if (!failure.empty())
      return {Refusal::kCannotCompute, fmt::format("node {} cannot compute ({})", worker, failure)};
  }
  const Refusal present = state.refusal();
  // This comes before other lacks of room, since the root puts off refreshes for it.
  for (const NodeId worker : *state.work.workers) {
    const Report& report = reports.at(worker);
    if (state.work.spared.contains(worker)) continue;
    if (report.lacks_room_to_refresh.value) {
      return {Refusal::kMemoryForRefresh,
              fmt::format("node {} needs a higher limit for its first refresh since the upgrade, "
                          "as it is near its memory limit",
                          worker)};
    }
    if (report.memory == Memory::kUnknown && present == Refusal::kMemoryForRefresh) {
      return {present, state.backlog.refusing};
    }
  }
  std::vector<NodeId> full_disks;
  ledger::RefuseFor of_large_batches;
  for (const NodeId worker : *state.work.workers) {
    const Report& report = reports.at(worker);
    if (report.disk_full) full_disks.push_back(worker);
    // No batch adds to what it holds, unless it takes that batch itself.
    if (state.work.spared.contains(worker)) continue;
    if (report.memory == Memory::kFull) {
      if (!report.takes_smaller_batches.value) {
        return {Refusal::kMemory, fmt::format("node {} is near its memory limit", worker)};
      }
      of_large_batches = {Refusal::kMemoryForLargeBatches,
                          fmt::format("node {} has {}", worker, kOnlySmallerBatchesText)};
    }
    if (report.memory == Memory::kUnknown && ledger::is_for_memory(present)) {
      return {present, state.backlog.refusing};
    }
  }
  // Writing around many full disks would only fill the others faster.
  const size_t tolerated = largest_minority(state.roster.voters().size());
  if (!full_disks.empty() && (2 * full_disks.size() > tolerated ||
                              state.work.workers->size() - full_disks.size() <= tolerated)) {
    return {Refusal::kDisk, fmt::format("the disk of node {} is full", full_disks.front())};
  }
  return of_large_batches;
}

ledger::RefuseFor too_few_nodes() {
  return {Refusal::kTooFewNodes,
          "too many nodes are down, and the others lack the memory for their tiles"};
}

ledger::Retain retention(const ledger::State& state, const Reports& reports) {
  std::vector<uint64_t> modelled;
  std::vector<uint64_t> stored;
  for (const auto& [node, member] : state.roster.members) {
    const auto found = reports.find(node);
    if (found == reports.end() || found->second.boot != member.boot) continue;
    const Report& report = found->second;
    // A node that has not caught up may have counted its hours in bins of the wrong width.
    if (report.retain_bins != 0 && report.applied_index < member.booted_at) continue;
    modelled.push_back(report.retain_bins);
    stored.push_back(std::max(report.retain_bins, report.history_bins.value));
  }
  const ledger::Retention& present = state.retention;
  const uint64_t bins = agreed_bins(state, modelled, present.bins);
  const uint64_t stored_bins = agreed_bins(state, stored, present.stored_bins());
  // While the history's length is in dispute, the window keeps what it has.
  if (stored_bins == 0) {
    return {ledger::keeps_more(bins, present.bins) ? bins : present.bins};
  }
  return {bins, stored_bins > bins ? stored_bins : 0};
}

bool none_wants_window(const ledger::State& state, const Reports& reports) {
  return std::ranges::all_of(state.roster.members, [&](const auto& member) {
    const auto found = reports.find(member.first);
    return found != reports.end() && found->second.boot == member.second.boot &&
           found->second.retain_bins == 0;
  });
}

}  // namespace tidecp::leader

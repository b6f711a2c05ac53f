#include "cluster/leader/limits.h"

#include <fmt/format.h>

#include "cluster/ledger/refusals.h"

namespace tidecp::leader {
namespace {

constexpr uint64_t kMostDegradedBytesPerNode = 2ULL << 30;
using ledger::kLacksMemory;

// Whether the nodes that are there hold enough fragments of all that is stored. One that has not
// compared its disk with the catalog yet may have lost its own.
bool is_within_reach(const ledger::State& state, bool counts_unaudited) {
  fragments::NodeSet present;
  bool has_doubt = state.needs_repair;
  for (const auto& [node, member] : state.roster.members) {
    if (!state.is_worker(node) && member.booted_at < state.attempt) continue;
    if (member.audited || counts_unaudited) {
      present.insert(node);
    } else {
      has_doubt = true;
    }
  }
  // What is safe can be read from any majority, which the workers are.
  return !has_doubt ||
         std::ranges::all_of(state.catalog.receipts(), [&](const fragments::Receipt& receipt) {
           return receipt.holders.count_in(present) >= receipt.k;
         });
}

}  // namespace

bool can_rebuild_cells(const ledger::State& state) { return is_within_reach(state, false); }

std::string refusal(const ledger::State& state, const Reports& reports) {
  if (!is_within_reach(state, true)) {
    return "some stored data is on too few of the running nodes to be read: start the other "
           "nodes, put their folders back, or restore a backup";
  }
  for (const NodeId worker : *state.workers) {
    const std::string& failure = reports.at(worker).failure.value;
    if (!failure.empty()) return fmt::format("node {} cannot compute ({})", worker, failure);
  }
  // This comes before other lacks of room, since the root puts off refreshes for it.
  for (const NodeId worker : *state.workers) {
    const Report& report = reports.at(worker);
    if (state.later.spared.contains(worker)) continue;
    if (report.lacks_room_to_refresh.value)
      return fmt::format("node {} {}", worker, ledger::kLacksRoomToRefresh);
    if (report.memory == Memory::kUnknown && state.refusing.ends_with(ledger::kLacksRoomToRefresh))
      return state.refusing;
  }
  std::vector<NodeId> full_disks;
  std::string of_large_batches;
  std::string of_guesses;
  for (const NodeId worker : *state.workers) {
    const Report& report = reports.at(worker);
    if (report.disk_full) full_disks.push_back(worker);
    // No batch adds to what it holds, unless it takes that batch itself.
    if (state.later.spared.contains(worker)) continue;
    if (report.memory == Memory::kFull && report.awaits_refresh.value) {
      if (of_guesses.empty())
        of_guesses = fmt::format("node {} {}", worker, ledger::kAwaitsRefresh);
    } else if (report.memory == Memory::kFull) {
      if (!report.takes_smaller_batches.value || state.roster.protocol() < kLevel5) {
        return fmt::format("node {} {}", worker, kLacksMemory);
      }
      of_large_batches = fmt::format("node {} has {}", worker, kOnlySmallerBatches);
    }
    if (report.memory == Memory::kUnknown && state.refusing.ends_with(kLacksMemory)) {
      return state.refusing;
    }
  }
  // Writing around many full disks would only fill the others faster.
  const size_t tolerated = largest_minority(state.roster.voters().size());
  if (!full_disks.empty() && (2 * full_disks.size() > tolerated ||
                              state.workers->size() - full_disks.size() <= tolerated)) {
    return fmt::format("the disk of node {} {}", full_disks.front(), ledger::kLacksDisk);
  }
  if (state.is_degraded() && state.catalog.degraded_bytes_per_node > kMostDegradedBytesPerNode) {
    return "too much was written while many nodes were down";
  }
  return of_guesses.empty() ? of_large_batches : of_guesses;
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
  const uint64_t bins = agreed ? wishes.front() : most;
  // Below level 5 the state cannot note that a window is too short, other than by having no
  // retention. So expiry rests until then.
  const bool outgrows_window =
      state.has_window() &&
      (state.retained_bins == 0 || ledger::keeps_more(bins, state.retained_bins));
  return outgrows_window && state.roster.protocol() < kLevel5 ? 0 : bins;
}

std::string_view why_nothing_expires(const ledger::State& state, const Reports& reports) {
  for (const auto& [node, report] : reports) {
    const ledger::Member* member = state.roster.find(node);
    if (member != nullptr && member->boot == report.boot && report.retain_bins == 0)
      return "retention ends, since a member runs without --retain-hours";
  }
  return "expiry rests until all nodes are upgraded, since a member has a longer --retain-hours";
}

}  // namespace tidecp::leader

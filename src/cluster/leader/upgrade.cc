#include "cluster/leader/upgrade.h"

#include "cluster/leader/capacity.h"
#include "cluster/ledger/releases.h"

namespace tidecp::leader {
namespace {

// Whether those of these workers that are not stopping can hold the tensor.
bool can_last(std::vector<NodeId> workers, const ledger::State& state, const Reports& reports) {
  std::erase_if(workers,
                [&](NodeId node) { return state.is_stopping(node) || !reports.contains(node); });
  return !workers.empty() && can_take_over(workers, state, reports);
}

bool would_overfill(const Roll& roll) {
  const std::vector<NodeId>& workers = *roll.state.work.workers;
  return std::ranges::any_of(workers, [&](NodeId node) { return roll.state.is_stopping(node); }) &&
         !can_last(workers, roll.state, roll.reports);
}

// A cluster keeps room only for a minority's tiles, but the upgrade of an even number of nodes must
// pass through two halves. One of them then holds what it lacks the memory for on its disks.
bool may_spill(std::span<const NodeId> workers, std::span<const Candidate> candidates,
               const ledger::State& state) {
  const size_t members = state.roster.members.size();
  return candidates.size() == members && 2 * workers.size() == members;
}

bool is_enlisted(const ledger::State& state, NodeId node) {
  return state.roster.find(node)->booted_at > state.work.attempt;
}

}  // namespace

uint32_t due_release(const ledger::State& state) {
  std::map<uint32_t, size_t> members;
  for (const auto& [node, member] : state.roster.members) ++members[member.protocol];
  if (members.size() < 2) return state.roster.protocol();
  const auto [newer, upgraded] = *members.rbegin();
  const bool takes_over =
      2 * upgraded >= state.roster.members.size() && can_inherit(upgraded, state);
  return takes_over ? newer : std::next(members.rbegin())->first;
}

Choice choose_of_one_release(std::span<const Candidate> candidates, const ledger::State& state,
                             const Reports& reports) {
  const auto has_memory = [&](std::span<const NodeId> chosen) {
    return can_take_over(chosen, state, reports);
  };
  const size_t majority = state.roster.voters().size() / 2 + 1;
  std::map<uint32_t, std::vector<Candidate>> by_release;
  for (const Candidate& one : candidates) {
    by_release[ledger::release_of(state, one.node)].push_back(one);
  }
  if (by_release.size() < 2) return choose_workers(candidates, reports, majority, has_memory);

  const auto votes = [](std::span<const Candidate> some) -> size_t {
    return std::ranges::count_if(some, &Candidate::votes);
  };
  if (votes(candidates) < majority) return {};
  Choice best;
  std::tuple best_merit(false, false, false, false);
  for (const auto& [release, own] : by_release) {
    const size_t standing_by = std::min(votes(candidates) - votes(own), majority - 1);
    Choice choice = choose_workers(own, reports, majority - standing_by, has_memory);
    const bool fits = !choice.lacks_memory;
    choice.lacks_memory &= !may_spill(choice.workers, candidates, state);
    const std::tuple merit(fits, !choice.lacks_memory, can_last(choice.workers, state, reports),
                           release == due_release(state));
    if (choice.workers.empty() || merit < best_merit) continue;
    best = std::move(choice);
    best_merit = merit;
  }
  return best;
}

std::vector<NodeId> standbys_to_enlist(const Roll& roll) {
  std::vector<NodeId> nodes = ledger::standbys(roll.state).list();
  std::erase_if(nodes, [&](NodeId node) {
    return is_enlisted(roll.state, node) || !roll.is_available(node) ||
           roll.state.is_stopping(node);
  });
  if (!nodes.empty() && would_overfill(roll)) return {};
  return nodes;
}

bool must_dismiss_standbys(const Roll& roll) {
  const auto counts = [&](NodeId node) { return is_enlisted(roll.state, node); };
  return std::ranges::any_of(ledger::standbys(roll.state).list(), counts) && would_overfill(roll);
}

}  // namespace tidecp::leader

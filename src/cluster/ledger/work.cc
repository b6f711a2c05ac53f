#include "cluster/ledger/work.h"

#include "cluster/ledger/state.h"
#include "cluster/ledger/zones.h"

namespace tidecp::ledger {

void Work::apply(const Entry& entry, const Sizing& measured) {
  if (!entry.state.roster.is_of_first_releases()) sizing = measured;
}

bool Work::begin(const Entry& entry, const SparingAttempt& next) {
  const Roster& roster = entry.state.roster;
  const std::vector<NodeId>& ids = next.attempt.workers;
  if (std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) return false;
  if (!ids.empty() && ids.back() >= kMaxNodes) return false;
  attempt = entry.index;
  workers = Shared(ids);
  for (const NodeId node : spared.list()) spared_away.insert(node);
  for (const NodeId node : spared_away.list()) {
    if (is_worker(node) || roster.find(node) == nullptr) spared_away.erase(node);
  }
  spared = {};
  for (const NodeId node : once_spared.list()) {
    if (roster.find(node) == nullptr) once_spared.erase(node);
  }
  if (entry.state.latest() != nullptr && !roster.is_of_first_releases()) {
    spare(entry.state, next.spared);
  }
  backups = Shared(backups_across_zones(roster, *heirs()));
  return true;
}

// Release 0.5.0 spares no owner of tiles, unless it was spared before.
void Work::spare(const State& state, const fragments::NodeSet& wanted) {
  for (const NodeId node : wanted.list()) {
    const bool may_be_spared = state.roster.protocol() >= kLevel6 || state.tiles_of(node) == 0 ||
                               once_spared.contains(node);
    if (is_worker(node) && may_be_spared) spared.insert(node);
    if (!is_worker(node) && state.roster.find(node) != nullptr) spared_away.insert(node);
  }
  if (spared.size() == workers->size()) spared = {};
  for (const NodeId node : spared.list()) once_spared.insert(node);
}

Shared<std::vector<NodeId>> Work::heirs() const {
  if (spared.size() == 0) return workers;
  std::vector<NodeId> rest = *workers;
  std::erase_if(rest, [this](NodeId node) { return spared.contains(node); });
  return Shared(std::move(rest));
}

Flaw Work::flaw(const State& /*state*/) const {
  if (spared.size() == 0) return {};
  if (spared.size() >= workers->size()) return "some worker takes tiles";
  const auto works = [this](NodeId node) { return is_worker(node); };
  return std::ranges::all_of(spared.list(), works) ? "" : "only workers are spared";
}

}  // namespace tidecp::ledger

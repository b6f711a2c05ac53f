#include "node/departure.h"

#include <spdlog/spdlog.h>

#include "cluster/leader/capacity.h"
#include "cluster/leader/removal.h"

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

constexpr Duration kTick = 20ms;

// A new attempt may wait for a refresh, and its first version for another.
constexpr Duration kStallLimit = 2 * leader::kRefreshPatience;

// The voters that work or are about to, and have not been told to stop. Those that started last
// come first, since in a rolling restart they will not be stopped again.
std::vector<NodeId> heirs(const ledger::State& state, NodeId self) {
  std::vector<NodeId> nodes;
  for (const auto& [node, member] : state.roster.members) {
    if (node != self && member.voter && state.is_staying(node)) nodes.push_back(node);
  }
  std::ranges::stable_sort(nodes, std::greater(), [&](NodeId node) {
    return std::pair(state.is_worker(node), state.roster.find(node)->booted_at);
  });
  return nodes;
}

size_t count_duties(const engine::Site& site, const Copies& copies) {
  const ledger::State& state = site.ledger.state();
  const NodeId self = site.rpc.self();
  const ledger::Published* latest = state.latest();
  // Until a version is published without it, the latest has some rows on only one other node.
  const bool holds_latest = latest != nullptr && std::ranges::binary_search(*latest->workers, self);
  return state.tiles_of(self) + (state.is_worker(self) ? 1 : 0) + (holds_latest ? 1 : 0) +
         site.writer.waiting_batches() + copies.owed() +
         (leader::left_with_last_copies(state).contains(self) ? 1 : 0);
}

}  // namespace

Move next_move(const Parting& parting) {
  if (!parting.has_arrived || !parting.others_suffice || parting.is_leaderless ||
      parting.is_stalled) {
    return Move::kAbandon;
  }
  if (!parting.is_announced) return Move::kAnnounce;
  if (parting.leads) return Move::kAbdicate;
  return parting.duties > 0 ? Move::kWait : Move::kLeave;
}

void hand_over(const engine::Site& site, Presence& presence, const Copies& copies) {
  Env& env = site.rpc.env();
  const NodeId self = site.rpc.self();
  const ledger::State& state = site.ledger.state();
  consensus::Consensus& consensus = site.ledger.consensus();
  const Time began = env.now();
  Time led_at = began;
  Time progressed_at = began;
  presence.begin_to_stop();
  for (size_t fewest_duties = SIZE_MAX;; env.sleep(kTick)) {
    const size_t duties = count_duties(site, copies);
    if (duties < fewest_duties) progressed_at = env.now();
    fewest_duties = std::min(fewest_duties, duties);
    if (consensus.leader()) led_at = env.now();
    const std::vector<NodeId> staying = heirs(state, self);
    const Duration silence = leader::silence_limit(state.roster.members.size());
    const size_t takers = std::ranges::count_if(staying, [&](NodeId node) {
      return !state.work.spared.contains(node) && !state.work.spared_away.contains(node);
    });
    switch (next_move({.has_arrived = presence.has_arrived(),
                       .others_suffice = 2 * staying.size() > state.roster.voters().size() &&
                                         leader::can_inherit(takers, state),
                       .is_leaderless = env.now() > led_at + silence,
                       .is_stalled = env.now() > progressed_at + kStallLimit,
                       .is_announced = state.is_stopping(self),
                       .leads = consensus.leader() == self,
                       .duties = duties})) {
      case Move::kAnnounce:
        try {
          site.ledger.propose(
              ledger::Relieve{self, state.roster.find(self)->boot, ledger::Relief::kStopping});
        } catch (const Error& error) {
          spdlog::debug("could not announce the stop: {}", error.what());
        }
        break;
      case Move::kAbdicate:
        consensus.abdicate(staying);
        break;
      case Move::kWait:
        break;
      case Move::kLeave:
        return spdlog::info("handed over its work in {:.1f} s", to_seconds(env.now() - began));
      case Move::kAbandon:
        return spdlog::info("stopping without a hand-over, since no majority takes its work");
    }
  }
}

}  // namespace tidecp::node

#include "cluster/leader/own_links.h"

#include "cluster/leader/prober.h"
#include "net/topology.h"

namespace tidecp::leader {
namespace {

// Attempts that merely follow news of more links come faster than this.
constexpr int kCorneredAttempts = 3;
constexpr int kCorneredSilences = 4;

}  // namespace

bool needs_survey(const Roll& roll) {
  if (roll.size() <= kMostFullyProbedNodes || net::takes_detours(roll.size())) return false;
  const auto is_at_work = [&](NodeId node) {
    return roll.state.is_worker(node) && roll.is_available(node);
  };
  return std::ranges::any_of(*roll.state.workers, [&](NodeId node) {
    return is_at_work(node) && std::ranges::any_of(roll.reports.at(node).unreachable, is_at_work);
  });
}

bool is_held_back_by_own_links(const Roll& roll, const Choice& choice, bool surveyed) {
  const auto own = roll.reports.find(roll.self);
  if (own == roll.reports.end() || (roll.size() > kMostFullyProbedNodes && !surveyed)) return false;
  if (own->second.worse_linked) return true;  // Nodes that it does not reach can serve no client.
  const auto is_reached_by_others = [&](NodeId peer) {
    return roll.any_member([&](NodeId node) {
      return node != peer && roll.is_available(node) &&
             !std::ranges::binary_search(roll.reports.at(node).unreachable, peer);
    });
  };
  return (!choice.linked_majority || choice.needs_unsound) &&
         std::ranges::any_of(own->second.disputed, is_reached_by_others);
}

bool is_cornered(const Roll& roll, const Choice& choice, int fruitless_attempts,
                 Duration stalled_for) {
  return fruitless_attempts >= kCorneredAttempts && choice.needs_unsound &&
         stalled_for > kCorneredSilences * silence_limit(roll.size()) &&
         roll.any_member([&](NodeId node) { return !roll.is_available(node); });
}

}  // namespace tidecp::leader

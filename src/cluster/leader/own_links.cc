#include "cluster/leader/own_links.h"

namespace tidecp::leader {
namespace {

// Attempts that merely follow news of more links come faster than this.
constexpr int kCorneredAttempts = 3;
constexpr int kCorneredSilences = 4;

}  // namespace

bool is_held_back_by_own_links(const Roll& roll, const Choice& choice) {
  const auto own = roll.reports.find(roll.self);
  if (own == roll.reports.end()) return false;
  if (own->second.worse_linked) return true;  // Nodes that it does not reach can serve no client.
  const auto is_reached_by_others = [&](NodeId peer) {
    return roll.any_member([&](NodeId node) {
      return roll.is_available(node) &&
             std::ranges::binary_search(roll.reports.at(node).reached, peer);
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

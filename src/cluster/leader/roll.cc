#include "cluster/leader/roll.h"

#include <ranges>

#include "net/health/neighbours.h"

namespace tidecp::leader {
namespace {

bool is_heard(const Roll& roll, NodeId node, Duration within) {
  return node == roll.self || roll.silence(node) < within || roll.is_stalled(node);
}

bool has_pulse(const Roll& roll, NodeId node) {
  const auto ids = std::views::keys(roll.state.roster.members);
  std::vector<NodeId> neighbours = health::neighbours_of(node, std::vector(ids.begin(), ids.end()));
  std::erase_if(neighbours, [&](NodeId one) { return !roll.is_available(one); });
  return !neighbours.empty() && std::ranges::none_of(neighbours, [&](NodeId one) {
    return std::ranges::binary_search(roll.reports.at(one).silent.value, node);
  });
}

}  // namespace

bool Roll::is_given_up(NodeId node) const {
  const Duration limit = silence_limit(size());
  const Duration unheard = node == self ? 0s : silence(node) - forbearance(state);
  return unheard >= limit &&
         (unheard >= topology.link_patience(size()) * limit || !has_pulse(*this, node));
}

bool Roll::is_stalled(NodeId node) const {
  const auto own = reports.find(self);
  return own != reports.end() && std::ranges::binary_search(own->second.stalled, node);
}

bool Roll::is_lost(NodeId worker) const {
  const ledger::Member* member = state.roster.find(worker);
  if (member == nullptr || member->booted_at > state.work.attempt) return true;
  const auto report = reports.find(worker);
  return (report != reports.end() && report->second.boot != member->boot) ||
         (is_given_up(worker) && !is_stalled(worker));
}

bool Roll::is_available(NodeId node) const {
  const ledger::Member* member = state.roster.find(node);
  const auto report = reports.find(node);
  return member != nullptr && report != reports.end() && report->second.boot == member->boot &&
         is_heard(*this, node, doubtful_silence(size()));
}

bool Roll::is_unsure(NodeId node) const {
  return is_heard(*this, node, silence_limit(size())) && !is_available(node) && !may_go(node);
}

bool Roll::may_go(NodeId node) const { return state.is_stopping(node) && state.is_drained(node); }

bool Roll::has_stuck_worker() const {
  return std::ranges::any_of(
      reports, [this](const auto& report) { return report.second.stuck_in == state.work.attempt; });
}

fragments::NodeSet Roll::compared_voters() const {
  fragments::NodeSet voters = state.roster.voters();
  if (!topology.is_sparse(size())) return voters;
  for (const NodeId voter : voters.list()) {
    const auto report = reports.find(voter);
    if (report == reports.end() || report->second.boot == 0) voters.erase(voter);
  }
  return voters;
}

bool Roll::any_member(absl::FunctionRef<bool(NodeId)> holds) const {
  return std::ranges::any_of(state.roster.members,
                             [&](const auto& member) { return holds(member.first); });
}

bool has_heard_all(size_t nodes, Duration led_for, Duration last_arrival) {
  return led_for > 2 * last_arrival + roll_call_time(nodes);
}

}  // namespace tidecp::leader

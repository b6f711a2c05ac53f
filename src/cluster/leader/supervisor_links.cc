// What the supervisor does about cut and lossy links, its own among them.

#include <spdlog/spdlog.h>

#include "cluster/leader/prober.h"
#include "cluster/leader/supervisor.h"
#include "net/topology.h"

namespace tidecp::leader {
namespace {

// How long a survey's findings take to come in. They are current for as long again.
Duration survey_time(size_t nodes) { return 2 * silence_limit(nodes); }

}  // namespace

// Each change of workers puts other links to use, so one cut link is a reason to look for all. A
// node that is merely slow or down is silent to the leader too, and starts no survey.
void Supervisor::survey_if_links_are_cut() {
  const ledger::State& state = ledger_.state();
  const size_t nodes = state.roster.members.size();
  if (surveyed_at_ && env_.now() - *surveyed_at_ > survey_time(nodes)) {
    surveyed_at_.reset();
  }
  if (nodes <= kMostFullyProbedNodes || net::takes_detours(nodes) || surveyed_at_) return;
  const auto is_at_work = [&](NodeId node) {
    const ledger::Member* member = state.roster.find(node);
    return member != nullptr && state.is_worker(node) && is_available(node, *member);
  };
  const auto has_cut_link = [&](NodeId node) {
    return is_at_work(node) && std::ranges::any_of(reports_.at(node).unreachable, is_at_work);
  };
  if (std::ranges::none_of(*state.workers, has_cut_link)) return;
  spdlog::warn("some workers do not reach each other, so more links are probed");
  surveyed_at_ = env_.now() + survey_time(nodes);
  for (const auto& [node, member] : state.roster.members) rpc_.send(node, Survey{});
}

// In a very large cluster a link may only be slow to connect, and a change of workers would have
// all dial again. So there a bad link counts only once the attempt has failed.
bool Supervisor::is_borne_with(NodeId worker) const {
  return net::takes_detours(ledger_.state().roster.members.size()) &&
         std::ranges::binary_search(choice_.badly_linked, worker);
}

bool Supervisor::is_stalled(NodeId node) const {
  const auto own = reports_.find(self_);
  return own != reports_.end() && std::ranges::binary_search(own->second.stalled, node);
}

// Attempts keep failing for a node that is needed only because others seem to be away. The fault
// may lie in this leader's own links. Attempts that merely follow news of more links come faster.
bool Supervisor::is_cornered() const {
  const auto is_away = [this](const auto& entry) {
    return !is_available(entry.first, entry.second);
  };
  return fruitless_attempts_ >= 3 && choice_.needs_unsound &&
         env_.now() - flowed_at_ > 4 * silence_limit(ledger_.state().roster.members.size()) &&
         std::ranges::any_of(ledger_.state().roster.members, is_away);
}

// This leader's links are worse than most. Or it has no sound majority to choose, and others reach
// a node that it does not.
bool Supervisor::is_held_back_by_own_links() const {
  if (lossy_.contains(self_)) return true;
  const auto own = reports_.find(self_);
  const bool probed =
      ledger_.state().roster.members.size() <= kMostFullyProbedNodes || surveyed_at_;
  if (own == reports_.end() || !probed) return false;
  if (own->second.worse_linked) return true;  // Nodes that it does not reach can serve no client.
  const auto is_reached_by_others = [this](NodeId peer) {
    return std::ranges::any_of(ledger_.state().roster.members, [&](const auto& entry) {
      const auto& [node, member] = entry;
      return node != peer && is_available(node, member) &&
             !std::ranges::binary_search(reports_.at(node).unreachable, peer);
    });
  };
  return (!choice_.linked_majority || choice_.needs_unsound) &&
         std::ranges::any_of(own->second.disputed, is_reached_by_others);
}

void Supervisor::step_down() {
  spdlog::warn("stepping down, in case another leader reaches more nodes");
  fruitless_attempts_ = 0;
  ledger_.consensus().resign();
}

// Without a bar, a link that comes and goes would end an attempt each time.
void Supervisor::bar_badly_linked_workers() {
  for (const NodeId node : *ledger_.state().workers) {
    if (is_lost(node) || is_barred(node)) continue;
    if (lossy_.contains(node)) {
      suspicion_.bar(node, "loses packets", env_.now());
    } else if (std::ranges::binary_search(choice_.badly_linked, node)) {
      suspicion_.bar(node, "does not reach all other workers", env_.now());
    }
  }
}

}  // namespace tidecp::leader

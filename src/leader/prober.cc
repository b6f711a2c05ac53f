#include "leader/prober.h"

#include "leader/links.h"

namespace tidecp::leader {
namespace {

// Silence is counted in probes and not in time, so a node that was itself paused blames nobody.
constexpr Duration kProbeGap = 500ms;
constexpr int kMostUnanswered = 4;

struct Probe {
  static constexpr net::MessageKind kKind = 79;
  static constexpr Lane kLane = Lane::kControl;
  bool is_echo;
};

}  // namespace

Prober::Prober(net::Rpc& rpc, const ledger::Ledger& ledger) : rpc_(rpc), ledger_(ledger) {
  rpc.on<Probe>([this](NodeId from, const Probe& probe) {
    if (probe.is_echo) {
      unanswered_.erase(from);
    } else {
      rpc_.send(from, Probe{.is_echo = true});
    }
  });
}

void Prober::start() {
  rpc_.env().spawn([this] { probe_forever(); });
}

std::vector<NodeId> Prober::unreachable() const {
  std::vector<NodeId> peers;
  for (const auto& [peer, probes] : unanswered_) {
    if (probes > kMostUnanswered) peers.push_back(peer);
  }
  return peers;
}

void Prober::probe_forever() {
  for (;; rpc_.env().sleep(kProbeGap)) {
    const auto& members = ledger_.state().roster.members;
    if (members.size() > kMostProbedNodes) {
      unanswered_.clear();
      continue;
    }
    std::erase_if(unanswered_, [&](const auto& entry) { return !members.contains(entry.first); });
    for (const auto& [peer, member] : members) {
      if (peer == rpc_.self()) continue;
      ++unanswered_[peer];
      rpc_.send(peer, Probe{.is_echo = false});
    }
  }
}

}  // namespace tidecp::leader

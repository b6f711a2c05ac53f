#include "leader/prober.h"

#include "net/topology.h"

namespace tidecp::leader {
namespace {

// Silence is counted in probes and not in time, so a node that was itself paused blames nobody.
constexpr int kMostUnanswered = 4;

constexpr size_t kSampledPeers = 8;

// Congestion alone makes TCP resend fewer packets than one in this many.
constexpr uint32_t kTolerableResendOdds = 16;

// The leader and the root of a large cluster have much to do under the lock.
Duration tolerable_lateness(size_t nodes) { return 15ms + nodes * 500us; }

struct Probe {
  static constexpr net::MessageKind kKind = 79;
  static constexpr Lane kLane = Lane::kControl;
  bool is_echo;
  uint32_t cut_links = 0;  // In an echo, its sender's.
};

// A sample is spread over the cluster, and mutual, so that probes and echoes share connections.
log::NodeSet watched_by(NodeId self, const ledger::Roster& roster) {
  log::NodeSet watched;
  if (roster.members.size() <= kMostFullyProbedNodes) {
    for (const auto& [node, member] : roster.members) watched.insert(node);
  } else {
    const std::vector<NodeId> voters = roster.voters().list();
    const size_t seat = std::ranges::lower_bound(voters, self) - voters.begin();
    for (size_t step = 1; step <= kSampledPeers / 2; ++step) {
      const size_t offset = step * voters.size() / (kSampledPeers + 1);
      watched.insert(voters[(seat + offset) % voters.size()]);
      watched.insert(voters[(seat + voters.size() - offset) % voters.size()]);
    }
  }
  return watched;
}

}  // namespace

Prober::Prober(net::Rpc& rpc, const ledger::Ledger& ledger) : rpc_(rpc), ledger_(ledger) {
  rpc.on<Survey>(
      [this](NodeId, const Survey& survey) { survey.paced ? begin_paced_survey() : doubt_all(); });
  rpc.on<Probe>([this](NodeId from, const Probe& probe) {
    if (!probe.is_echo) return rpc_.send(from, Probe{.is_echo = true, .cut_links = cut_links_});
    const auto link = links_.find(from);
    if (link == links_.end()) return;
    link->second.unanswered = 0;
    link->second.peers_cut_links = probe.cut_links;
    if (!link->second.watched) links_.erase(link);
  });
}

void Prober::start() {
  rpc_.env().spawn([this] { probe_forever(); });
}

// A large cluster works over its grid, and cannot afford to connect every two nodes.
void Prober::doubt_all() {
  const ledger::State& state = ledger_.state();
  const std::vector<NodeId>& workers = *state.workers;
  if (state.roster.members.size() <= net::kMostFullyConnected) {
    for (const auto& [peer, member] : state.roster.members) doubt(peer);
  } else if (state.is_worker(rpc_.self())) {
    const net::Grid grid(workers.size());
    const size_t seat = std::ranges::lower_bound(workers, rpc_.self()) - workers.begin();
    for (const Hop& hop : {grid.along_row(seat), grid.along_column(seat)}) {
      for (const size_t peer : hop.receivers) doubt(workers[peer]);
    }
  }
}

bool Prober::is_unreachable(NodeId peer) const {
  const auto link = links_.find(peer);
  const int most = kMostUnanswered * net::link_patience(ledger_.state().roster.members.size());
  return link != links_.end() && link->second.unanswered > most;
}

std::vector<NodeId> Prober::unreachable() const {
  std::vector<NodeId> peers;
  for (const auto& [peer, link] : links_) {
    if (is_unreachable(peer)) peers.push_back(peer);
  }
  return peers;
}

bool Prober::is_worse_linked_than_most() const {
  if (ledger_.state().roster.members.size() > kMostFullyProbedNodes) return false;
  int votes = 0;
  for (const auto& [peer, link] : links_) {
    if (!is_unreachable(peer)) votes += link.peers_cut_links < cut_links_ ? 1 : -1;
  }
  return votes > 0;
}

void Prober::probe_forever() {
  for (;;) {
    choose_links();
    measure_loss();
    for (auto& [peer, link] : links_) {
      ++link.unanswered;
      rpc_.send(peer, Probe{.is_echo = false});
    }
    cut_links_ = unreachable().size();
    rest();
  }
}

// The gap varies, or it could keep step with a machine that pauses at a steady pace.
void Prober::rest() {
  Env& env = rpc_.env();
  const size_t nodes = ledger_.state().roster.members.size();
  const Duration usual = probe_gap(nodes);
  const Duration gap = usual * 7 / 8 + Duration(env.random() % (usual / 4).count());
  const Time due = env.now() + gap;
  env.sleep(gap);
  (woke_late_ <<= 1)[0] = env.now() - due > tolerable_lateness(nodes);
}

// Each node begins at itself, so that no peer is dialled by all at once.
void Prober::begin_paced_survey() {
  const auto members = std::views::keys(ledger_.state().roster.members);
  unsurveyed_.assign(members.begin(), members.end());
  std::ranges::rotate(unsurveyed_, std::ranges::lower_bound(unsurveyed_, rpc_.self()));
}

void Prober::choose_links() {
  for (size_t i = 0; i < kPacedPeers && !unsurveyed_.empty(); ++i, unsurveyed_.pop_back()) {
    doubt(unsurveyed_.back());
  }
  const ledger::Roster& roster = ledger_.state().roster;
  const log::NodeSet watched = watched_by(rpc_.self(), roster);
  for (const NodeId peer : watched.list()) doubt(peer);
  std::erase_if(links_, [&](const auto& link) {
    return link.first == rpc_.self() || !roster.members.contains(link.first);
  });
  for (auto& [peer, link] : links_) link.watched = watched.contains(peer);
}

// At most a minority is faulty, so a node with more lossy links than that is itself at fault. A
// sample may fall mostly among that minority, so there every link must be lossy.
void Prober::measure_loss() {
  const log::NodeSet voters = ledger_.state().roster.voters();
  std::vector<int> losses;
  for (auto& [peer, link] : links_) {
    if (!link.watched || !voters.contains(peer)) continue;
    const auto [sent, resent] = rpc_.env().network().take_transmissions(peer);
    // TCP resends at ever longer gaps, so a link stays lossy until it answers.
    const bool lossy =
        resent * kTolerableResendOdds > sent || (link.lossy[0] && link.unanswered > 0);
    (link.lossy <<= 1)[0] = lossy;
    losses.push_back(link.lossy.count());
  }
  std::ranges::sort(losses, std::greater());
  loss_ = losses.empty() ? 0 : losses[std::min(largest_minority(voters.size()), losses.size() - 1)];
}

}  // namespace tidecp::leader

#include "net/health/prober.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/key.h"

namespace tidecp::health {
namespace {

// Silence is counted in probes and not in time, so a node that was itself paused blames nobody.
constexpr int kMostUnanswered = 4;

// Enough for a connection to time out and be dialled again.
constexpr int kMostStalled = 16;

// A lossy link may be lucky for a few probes, so the last witnesses against a peer can come late.
constexpr int kMostAwaitingWitnesses = 2 * kMostUnanswered;

// A probe may be the first to get through after a stall, well before the leader's next heartbeat.
constexpr int kRoundsAfterStall = 3;

constexpr size_t kSampledPeers = 8;
constexpr size_t kFurtherPeers = 16;  // While hardly any of the sample answers.

// If fewer than one in so many of those answer, no minority explains it.
constexpr size_t kLeastOddsOfAnswer = 12;
constexpr size_t kMostSoundLinksInRound = 12;

// No further link is followed beyond so many. In a sparse cluster each may take a new connection.
size_t most_links(const net::Topology& topology, size_t nodes) {
  return topology.is_sparse(nodes) ? 24 : 64;
}

constexpr int kRoundsToTrustHelper = 2;

// If more links have lately resent anything, the network is congested.
constexpr size_t kMostLinksResendingAlone = 12;

// Congestion alone makes TCP resend fewer packets than one in this many.
constexpr uint32_t kTolerableResendOdds = 16;

// The leader and the root of a large cluster have much to do under the lock.
Duration tolerable_lateness(size_t nodes) { return 15ms + nodes * 500us; }

struct Probe {
  static constexpr net::MessageKind kKind = 12;
  static constexpr Lane kLane = Lane::kControl;
  bool is_echo;
  Prober::Outlook outlook;                       // In an echo, its sender's.
  wire::Added<std::optional<Duration>> sent_at;  // By the prober's clock. The echo repeats it.
  wire::Added<Bytes> padding;
};

// Follows a probe that went unanswered, on another connection.
struct ProbeAside {
  static constexpr net::MessageKind kKind = 13;
  static constexpr Lane kLane = Lane::kRead;
  bool is_echo;
  wire::Added<Bytes> padding;
};

// It is spread over the cluster, and mutual, so that probes and echoes share connections.
std::vector<NodeId> sample_of(NodeId self, const std::vector<NodeId>& voters) {
  std::vector<NodeId> sample;
  const size_t seat = std::ranges::lower_bound(voters, self) - voters.begin();
  for (size_t step = 1; step <= kSampledPeers / 2; ++step) {
    const size_t offset =
        std::max(step, step * voters.size() / (kSampledPeers + 1)) % voters.size();
    sample.push_back(voters[(seat + offset) % voters.size()]);
    sample.push_back(voters[(seat + voters.size() - offset) % voters.size()]);
  }
  return sample;
}

bool has(const std::vector<NodeId>& ascending, NodeId node) {
  return std::ranges::binary_search(ascending, node);
}

}  // namespace

Prober::Prober(net::Rpc& rpc, std::function<Company()> company)
    : rpc_(rpc), ask_company_(std::move(company)) {
  rpc.on<Probe>([this](NodeId from, const Probe& probe) {
    if (!probe.is_echo) {
      return rpc_.send(from, Probe{true, outlook_, probe.sent_at, probe.padding});
    }
    const auto link = links_.find(from);
    if (link == links_.end()) return;
    if (is_stalled(from, link->second)) link->second.catching_up = kRoundsAfterStall;
    link->second.unanswered = 0;
    link->second.missed = link->second.accused = false;
    if (probe.sent_at.value) {
      const Duration trip = rpc_.env().now() - Time(*probe.sent_at.value);
      if (Time(*probe.sent_at.value) >= link->second.padded_since)
        link->second.padded_since.reset();
      link->second.round_trips.add(trip);
      link->second.is_suspect = trip > tolerable_lateness(company_.members.size());
    }
    link->second.unanswered_aside.reset();
    link->second.peers_outlook = probe.outlook;
    if (!link->second.watched && link->second.followed_for == 0) links_.erase(link);
  });
  rpc.on<ProbeAside>([this](NodeId from, const ProbeAside& probe) {
    if (!probe.is_echo) return rpc_.send(from, ProbeAside{.is_echo = true});
    const auto link = links_.find(from);
    if (link != links_.end() && link->second.unanswered > 0) link->second.unanswered_aside = 0;
  });
}

void Prober::start() {
  rpc_.env().spawn([this] { probe_forever(); });
}

bool Prober::is_fully_probed() const { return !rpc_.topology().is_wide(company_.members.size()); }

bool Prober::is_silent(const Link& link) const {
  return link.unanswered > kMostUnanswered * rpc_.topology().link_patience(company_.members.size());
}

// This node's own loss is what most of its links show.
bool Prober::is_lossy(const Link& link) const {
  return std::cmp_greater_equal(link.lossy.count(), kSomeLoss + 2 * loss_);
}

// The silence itself is what is in doubt here, so it is no evidence against the peer.
bool Prober::is_stalled(NodeId peer, const Link& link) const {
  return link.unanswered_aside && *link.unanswered_aside <= kMostUnanswered &&
         link.unanswered <= kMostStalled && !is_at_fault(peer, is_lossy(link));
}

// At most a minority is faulty, so a peer that more nodes have trouble with is itself at fault.
bool Prober::is_at_fault(NodeId peer, bool troubles_self) const {
  return witnesses_against(peer) + (troubles_self ? 1 : 0) >
         largest_minority(company_.voters.size());
}

// Where only a bare majority is sound, that verdict needs every one of them. It is worth waiting
// for if most of the peers that answer have trouble with this one already.
bool Prober::awaits_witnesses(NodeId peer, const Link& link) const {
  if (link.unanswered > kMostAwaitingWitnesses) return false;
  const auto heard = peers_where([this](NodeId, const Link& other) { return !is_silent(other); });
  return 2 * witnesses_against(peer) > heard.size();
}

size_t Prober::witnesses_against(NodeId peer) const {
  return std::ranges::count_if(links_ | std::views::values, [&](const Link& link) {
    return has(link.peers_outlook.troubled, peer) && !is_silent(link);
  });
}

std::vector<NodeId> Prober::peers_where(absl::FunctionRef<bool(NodeId, const Link&)> holds) const {
  std::vector<NodeId> peers;
  for (const auto& [peer, link] : links_) {
    if (holds(peer, link)) peers.push_back(peer);
  }
  return peers;
}

bool Prober::is_unreachable(NodeId peer) const {
  const auto link = links_.find(peer);
  return link != links_.end() && is_silent(link->second) && !is_stalled(peer, link->second);
}

std::vector<NodeId> Prober::unreachable() const {
  return peers_where([&](NodeId peer, const Link& link) {
    if (is_fully_probed()) return is_unreachable(peer);
    const bool in_team = has(company_.workers, peer) && has(company_.workers, rpc_.self());
    return (link.missed || (link.accused && !in_team)) && link.unanswered > 1;
  });
}

std::vector<NodeId> Prober::reached() const {
  return peers_where([this](NodeId peer, const Link& link) {
    return link.watched && (link.unanswered <= kMostUnanswered || is_stalled(peer, link));
  });
}

std::vector<NodeId> Prober::disputed() const {
  return peers_where([this](NodeId peer, const Link& link) {
    return is_unreachable(peer) && !is_at_fault(peer) && !awaits_witnesses(peer, link);
  });
}

std::vector<NodeId> Prober::stalled() const {
  return peers_where([this](NodeId peer, const Link& link) {
    return link.catching_up > 0 || is_stalled(peer, link);
  });
}

// Connections to a deaf machine soon time out, and the evidence goes with them.
std::vector<NodeId> Prober::find_deaf() {
  std::vector<NodeId> peers;
  if (rpc_.topology().is_sparse(company_.members.size())) {
    cut_off_from_.clear();  // The cluster may have grown while this node was cut off.
    rpc_.set_cut_off(false);
    return peers;
  }
  const Time since = rpc_.env().now() - kDeafness;
  std::ranges::copy_if(company_.members, std::back_inserter(peers), [&](NodeId peer) {
    return peer != rpc_.self() && rpc_.last_heard(peer) < since &&
           rpc_.env().network().is_deaf(peer, kDeafness);
  });
  std::vector<NodeId> voters;
  std::ranges::set_intersection(peers, company_.voters, std::back_inserter(voters));
  if (!voters.empty() && voters.size() > largest_minority(company_.voters.size())) {
    cut_off_from_ = std::move(voters);
    cut_off_at_ = rpc_.env().now();
  }
  const auto is_back = [this](NodeId peer) { return rpc_.last_heard(peer) >= cut_off_at_; };
  if (std::ranges::any_of(cut_off_from_, is_back) ||
      !std::ranges::includes(company_.voters, cut_off_from_)) {
    cut_off_from_.clear();
  }
  rpc_.set_cut_off(!cut_off_from_.empty());
  return peers;
}

bool Prober::is_worse_linked_than_most() const {
  if (!is_fully_probed()) return false;
  int votes = 0;
  for (const auto& [peer, link] : links_) {
    if (!is_unreachable(peer)) votes += link.peers_outlook.disputed < outlook_.disputed ? 1 : -1;
  }
  return votes > 0;
}

Duration Prober::Delays::usual() const {
  return (std::reduce(latest_.begin(), latest_.end()) - std::ranges::max(latest_)) /
         static_cast<int>(kProbeWindow - 1);
}

Duration Prober::delay() const {
  std::vector<Duration> trips;
  for (const auto& [peer, link] : links_) {
    if (link.watched && has(company_.voters, peer)) trips.push_back(link.round_trips.usual());
  }
  if (trips.empty()) return overslept_.usual();
  std::ranges::sort(trips, std::greater());
  // Most of a sample may fall among the faulty.
  const size_t excused = is_fully_probed() ? largest_minority(company_.voters.size()) : kMaxNodes;
  return std::max(overslept_.usual(), trips[std::min(excused, trips.size() - 1)]);
}

// In how many rounds a sound link gets one probe. A link that carries anything shows its trouble by
// its resends, and trouble anywhere has all links probed.
size_t Prober::turns() const {
  const auto is_amiss = [](const Link& link) {
    return link.unanswered > 0 || !link.peers_outlook.troubled.empty();
  };
  if (!is_fully_probed() || std::ranges::any_of(links_ | std::views::values, is_amiss)) return 1;
  return (links_.size() + kMostSoundLinksInRound - 1) / kMostSoundLinksInRound;
}

void Prober::probe_forever() {
  for (size_t round = rpc_.self();; ++round) {
    company_ = ask_company_();
    rpc_.router().trust(company_.workers);
    choose_links();
    measure_loss();
    doubt_full_packets();
    bypass_lossy_links();
    const size_t turns = this->turns();
    for (auto& [peer, link] : links_) {
      const bool is_sound =
          !link.is_suspect && !link.accused && !link.padded_since && link.lossy.none();
      if (is_sound && link.catching_up == 0 && (round + peer) % turns != 0) continue;
      const Bytes padding(link.padded_since ? net::kFullPacketBytes : 0, '\0');
      if (link.unanswered > 0 && link.unanswered < kMostStalled && is_fully_probed()) {
        rpc_.send(peer, ProbeAside{.is_echo = false, .padding = {padding}});
      }
      if (link.unanswered > 1) rpc_.router().detours().search_again(peer);
      if (link.unanswered_aside) ++*link.unanswered_aside;
      if (link.catching_up > 0) --link.catching_up;
      ++link.unanswered;
      if (link.bypass) {  // Only this one still takes the link itself.
        rpc_.router().send(peer, {Probe::kLane, {}, net::Manner::kKnocking}, net::pack(Probe{}));
      }
      rpc_.send(peer, Probe{.is_echo = false,
                            .sent_at = {rpc_.env().now().time_since_epoch()},
                            .padding = {padding}});
    }
    update_outlook();
    rest();
  }
}

void Prober::update_outlook() {
  outlook_ = {.mean_loss = outlook_.mean_loss};
  if (!is_fully_probed()) {
    outlook_.troubled = peers_where([this](NodeId peer, const Link& link) {
      return link.lossy.any() || link.unanswered > 1 || is_detoured(peer);
    });
    return;
  }
  outlook_.troubled =
      peers_where([this](NodeId, const Link& link) { return is_lossy(link) || is_silent(link); });
  outlook_.disputed = disputed().size();
}

// The gap varies, or it could keep step with a machine that pauses at a steady pace.
void Prober::rest() {
  Env& env = rpc_.env();
  const Duration usual = company_.silence / kMostUnanswered;
  const Duration gap = usual * 7 / 8 + Duration(env.random() % (usual / 4).count());
  const Time due = env.now() + gap;
  env.sleep(gap);
  overslept_.add(env.now() - due);
  (woke_late_ <<= 1)[0] = env.now() - due > tolerable_lateness(company_.members.size());
}

void Prober::choose_links() {
  for (const NodeId peer : rpc_.router().detours().missing()) links_[peer].missed = true;
  for (const NodeId peer : company_.doubted) links_[peer].is_suspect = true;
  for (const NodeId peer : rpc_.take_doubted()) links_[peer].is_suspect = true;
  for (auto& [peer, link] : links_) {
    link.watched = false;
    if (link.followed_for > 0) --link.followed_for;
  }
  const std::vector<NodeId> watched =
      is_fully_probed() ? company_.members : sample_of(rpc_.self(), company_.voters);
  for (const NodeId peer : watched) links_[peer].watched = true;
  // A whole sample may lie among a faulty minority, but hardly so many more.
  const auto answers = [this](NodeId peer) {
    return peer != rpc_.self() && links_[peer].unanswered <= 1;
  };
  if (!is_fully_probed() && std::ranges::count_if(watched, answers) <= 1) {
    for (size_t i = 0; i < kFurtherPeers; ++i) {
      const size_t seat = mix(rpc_.self() * kFurtherPeers + i) % company_.voters.size();
      links_[company_.voters[seat]].watched = true;
    }
  }
  std::erase_if(links_, [&](const auto& link) {
    return link.first == rpc_.self() || !has(company_.members, link.first);
  });
}

// Full packets cost too much for every probe. So all links must pass one only when there is cause:
// one has jammed lately or is silent, or this node has no work that would show a jam.
void Prober::doubt_full_packets() {
  if (company_.workers.empty()) return;
  const auto is_late = [](const Link& link) { return link.unanswered > 1; };
  const bool has_cause = jams_ != 0 || !has(company_.workers, rpc_.self()) ||
                         std::ranges::any_of(links_ | std::views::values, is_late);
  rpc_.router().detours().knock_with_full_packets(jams_ != 0);
  if (!has_cause) rounds_without_doubt_ = 0;
  if (!has_cause || rounds_without_doubt_-- > 0) return;
  rounds_without_doubt_ = kProbeWindow;
  for (Link& link : links_ | std::views::values) {
    if (!link.padded_since) link.padded_since = rpc_.env().now();
  }
}

bool Prober::goes_round_its_losses() const {
  const auto links = links_ | std::views::values;
  const auto is_open_loss = [this](const Link& link) {
    return link.watched && !link.bypass && !is_silent(link) && lossy_rounds(link) >= kHeavyLoss;
  };
  return std::ranges::any_of(links, [](const Link& link) { return link.bypass.has_value(); }) &&
         std::ranges::none_of(links, is_open_loss);
}

// After a partition most of a sample may be cut. So there, resends count only once the link has
// answered again.
int Prober::lossy_rounds(const Link& link) const {
  return (link.lossy >> (is_fully_probed() ? 0 : link.unanswered)).count();
}

void Prober::follow(NodeId peer) {
  const bool has_room = links_.size() < most_links(rpc_.topology(), company_.members.size());
  if (peer != rpc_.self() && (has_room || links_.contains(peer))) {
    links_[peer].followed_for = 2 * kProbeWindow;
  }
}

bool Prober::is_detoured(NodeId peer) const {
  return rpc_.router().detours().helper_for(peer).has_value();
}

bool Prober::can_help(NodeId helper, const Link& lossy) const {
  const auto link = links_.find(helper);
  return rpc_.router().may_carry(helper) && link != links_.end() &&
         link->second.measured > kRoundsToTrustHelper && link->second.unanswered <= 1 &&
         link->second.lossy.none() && !is_detoured(helper) &&
         !has(lossy.peers_outlook.troubled, helper);
}

// A wrong guess costs only some bytes, so a little loss is evidence enough. But in a sparse cluster
// it costs new connections, and where many links lose a few packets, some lose more by chance. The
// best helpers are the nodes that the peer samples, since both of their links are then measured.
void Prober::bypass_lossy_links() {
  const int enough = resent_lately_.size() > kMostLinksResendingAlone ? kHeavyLoss : kSomeLoss;
  const auto is_worth_bypassing = [&](NodeId peer, const Link& link) {
    if (link.bypass) return link.followed_for > 0;
    if (rpc_.topology().is_sparse(company_.members.size()))
      return lossy_rounds(link) >= enough && !is_detoured(peer);
    // The worst links seldom answer a probe, but a cut one would pass nothing on any lane.
    const Duration lately = company_.silence / 2;
    const bool is_open = link.unanswered > 0 && rpc_.last_heard(peer) + lately > rpc_.env().now() &&
                         !rpc_.env().network().is_deaf(peer, lately);
    const int rounds = is_open ? link.lossy.count() : lossy_rounds(link);
    return rounds >= kSomeLoss && !is_detoured(peer);
  };
  const auto lossy = is_fully_probed() ? std::vector<NodeId>() : peers_where(is_worth_bypassing);
  // The leader also probes all that it doubts. If so many are lossy, its own machine is congested,
  // and a helper would only have to dial them all.
  const bool is_congested = lossy.size() > most_links(rpc_.topology(), company_.members.size());
  absl::btree_map<NodeId, NodeId> bypasses;
  for (auto& [peer, link] : links_) {
    if (!has(lossy, peer) || (link.bypass ? is_silent(link) : is_congested)) {
      link.bypass.reset();
      continue;
    }
    std::vector<NodeId> helpers = sample_of(peer, company_.voters);
    for (const NodeId helper : helpers) follow(helper);
    std::ranges::copy(sample_of(rpc_.self(), company_.voters), std::back_inserter(helpers));
    std::erase_if(helpers,
                  [&](NodeId helper) { return helper == peer || !can_help(helper, link); });
    if (std::ranges::count(helpers, link.bypass) == 0) {
      link.bypass = helpers.empty() ? std::nullopt : std::optional(helpers.front());
      if (!link.bypass) continue;
      spdlog::info("going round the lossy link to node {} by way of node {}", peer, *link.bypass);
    }
    bypasses[peer] = *link.bypass;
  }
  rpc_.router().detours().bypass(std::move(bypasses));
}

void Prober::measure_loss() {
  for (int& rounds : std::views::values(resent_lately_)) --rounds;
  std::erase_if(resent_lately_, [](const auto& it) { return it.second == 0; });
  for (uint32_t& rounds : std::views::values(breaks_)) rounds <<= 1;
  std::erase_if(breaks_, [](const auto& it) { return it.second == 0; });
  jams_ <<= 1;
  std::vector<const Link*> telling;
  for (const NodeId peer : company_.voters) {
    const auto [sent, resent, jammed, breaks] = rpc_.env().network().take_transmissions(peer);
    if (resent > 0) resent_lately_[peer] = kProbeWindow;
    if (breaks > 0) breaks_[peer] |= 1;
    jams_ |= jammed ? 1 : 0;
    const bool has_resent = resent * kTolerableResendOdds > sent;
    if (has_resent && !is_fully_probed() && !is_unreachable(peer) &&
        rpc_.last_heard(peer) + company_.silence > rpc_.env().now()) {
      follow(peer);
    }
    const auto found = links_.find(peer);
    if (found == links_.end() || (!found->second.watched && found->second.followed_for == 0))
      continue;
    Link& link = found->second;
    link.measured = std::min(link.measured + 1, kRoundsToTrustHelper + 1);
    if (jammed && !link.padded_since) link.padded_since = rpc_.env().now();
    // TCP resends at ever longer gaps, so a link stays lossy until it answers.
    const bool lossy = has_resent || (link.lossy[0] && link.unanswered > 0);
    (link.lossy <<= 1)[0] = lossy;
    if (!link.watched) continue;
    // Dead machines may be any part of a sample, and say nothing of this node.
    is_fully_probed() || !is_silent(link) ? telling.push_back(&link) : void(link.lossy.reset());
  }
  outlook_.mean_loss = 0;
  for (const Link* link : telling)
    outlook_.mean_loss += 1.0F * lossy_rounds(*link) / telling.size();

  // At most a minority is faulty, so a node with more lossy links than that is itself at fault. But
  // a sample may fall mostly among that minority. There a link is blamed on the end that has more
  // loss on all its links.
  std::vector<int> losses;
  for (const Link* link : telling) {
    if (is_fully_probed() || link->peers_outlook.mean_loss < outlook_.mean_loss) {
      losses.push_back(lossy_rounds(*link));
    }
  }
  std::ranges::sort(losses, std::greater());
  const size_t excused =
      is_fully_probed() ? largest_minority(company_.voters.size()) : losses.size() / 2;
  loss_ = losses.empty() ? 0 : losses[std::min(excused, losses.size() - 1)];
  const size_t watched = std::ranges::count_if(links_ | std::views::values, &Link::watched);
  if (!is_fully_probed() && kLeastOddsOfAnswer * telling.size() < watched) loss_ = kProbeWindow;
}

}  // namespace tidecp::health

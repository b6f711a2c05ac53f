#include "net/teams.h"

#include <algorithm>

#include "net/exchange.h"

namespace tidecp::net {
namespace {

// Each step of a new team would otherwise wait in turn for its connections. Returns the peers.
std::vector<Detours::Way> dial_neighbours(Rpc& rpc, const std::vector<NodeId>& members) {
  const Topology& topology = rpc.topology();
  const size_t size = members.size();
  const size_t seat = std::ranges::lower_bound(members, rpc.self()) - members.begin();
  std::map<NodeId, Lane> ways;
  const auto dial = [&](Lane lane, const Lattice& lattice) {
    for (const size_t peer : topology.neighbours(seat, size, lattice)) {
      rpc.env().network().dial(members[peer], lane);
      ways.emplace(members[peer], lane);
    }
  };
  if (!topology.is_direct(size)) {
    for (const Lane lane : {Lane::kRound, Lane::kBulk}) dial(lane, topology.lattice(size, lane));
    for (const Lane lane : {Lane::kBulk, Lane::kRead}) dial(lane, Lattice(size));  // For requests.
    for (const size_t peer : Hubs(size).peers(seat, topology.scatterers(size))) {
      rpc.env().network().dial(members[peer], Lane::kRound);
      ways.emplace(members[peer], Lane::kRound);
    }
  }
  // Bulk data then goes directly, so every link is in use.
  if (!topology.is_sparse(size)) {
    for (const NodeId member : members) ways.emplace(member, Lane::kBulk);
  }
  ways.erase(rpc.self());
  return {ways.begin(), ways.end()};
}

}  // namespace

PeerTeam::PeerTeam(std::unique_ptr<Mailbox> mailbox, const Topology& topology, Lane lane)
    : Team(mailbox->members(), mailbox->seat()),
      mailbox_(std::move(mailbox)),
      topology_(topology),
      lane_(lane),
      tree_(seat(), size(), topology.fan_out),
      hops_(topology.lattice(size(), lane).hops(seat())) {}

PeerTeam::~PeerTeam() = default;

void PeerTeam::use_hubs(std::vector<size_t> seats) {
  if (topology_.is_direct(size())) return;
  hubs_ = Hubs(size(), std::move(seats));
  hops_by_hubs_ = hubs_.hops(seat());
  has_hubs_ = true;
}

void PeerTeam::dial(std::vector<size_t> hubs) {
  mailbox_->dial(Hubs(size(), std::move(hubs)).peers(seat(), topology_.scatterers(size())));
}

std::vector<Bytes> PeerTeam::exchange(std::vector<Bytes> outgoing) {
  check(outgoing.size() == size(), "an exchange has a part for each seat");
  if (topology_.is_direct(size())) return exchange_directly(*mailbox_, std::move(outgoing));
  if (!is_light_) return exchange_on_lattice(std::move(outgoing));
  auto [incoming, is_complete] =
      exchange_by_relays(*mailbox_, hops_by_hubs_, outgoing, topology_.large_part_bytes(size()),
                         topology_.most_bytes_by_hubs);
  if (is_complete) return std::move(incoming);
  std::vector<Bytes> rest = exchange_on_lattice(std::move(outgoing));
  for (size_t seat = 0; seat < size(); ++seat) {
    if (!rest[seat].empty()) incoming[seat] = std::move(rest[seat]);
  }
  return std::move(incoming);
}

std::vector<Bytes> PeerTeam::exchange_on_lattice(std::vector<Bytes> outgoing) {
  return exchange_by_relays(*mailbox_, hops_, outgoing, topology_.large_part_bytes(size()))
      .incoming;
}

std::vector<Bytes> PeerTeam::scatter(std::vector<Bytes> outgoing, std::span<const size_t> senders) {
  check(outgoing.size() == size(), "a scatter has a part for each seat");
  if (!topology_.are_few(senders.size(), size())) return exchange(std::move(outgoing));
  if (!topology_.is_wide(size())) return scatter_directly(*mailbox_, std::move(outgoing), senders);
  // Where all may be connected, an exchange sends large parts only once.
  if (!topology_.is_sparse(size()) && !is_light_) return exchange(std::move(outgoing));
  return scatter_by_hubs(*mailbox_, hubs_, std::move(outgoing), senders);
}

// A refresh's rows are many, so they travel only once wherever all may be connected.
std::vector<Hop> PeerTeam::hops() const {
  if (is_light_) return hops_by_hubs_;
  const bool direct =
      lane_ == Lane::kBulk ? !topology_.is_sparse(size()) : topology_.is_direct(size());
  return direct ? Team::hops() : hops_;
}

std::vector<Bytes> PeerTeam::exchange_with(std::span<const size_t> receivers,
                                           std::vector<Bytes> parts,
                                           std::span<const size_t> senders) {
  parts = hop(*mailbox_, receivers, std::move(parts), senders);
  // What others send a hub, it passes on.
  if (is_light_ && senders.size() > 1) mailbox_->note_relaying();
  return parts;
}

Bytes PeerTeam::reduce(Bytes mine, Merge merge) {
  if (has_hubs_) return reduce_by_hubs(*mailbox_, hubs_, std::move(mine), merge);
  for (Bytes& later : mailbox_->receive(mailbox_->next_step(), tree_.children)) {
    mine = merge(std::move(mine), std::move(later));
  }
  mailbox_->send_to_each(tree_.parent, mine);
  return mine;
}

Bytes PeerTeam::broadcast(Bytes value) {
  if (has_hubs_) return broadcast_by_hubs(*mailbox_, hubs_, std::move(value));
  if (!is_root()) value = std::move(mailbox_->receive(mailbox_->next_step(), tree_.parent).front());
  mailbox_->send_to_each(tree_.children, value);
  return value;
}

uint64_t PeerTeam::calls() const { return mailbox_->next_step(); }
void PeerTeam::abandon() { mailbox_->abandon(); }
bool PeerTeam::abandoned() const { return mailbox_->ended(); }
std::optional<NodeId> PeerTeam::suspect() const { return mailbox_->suspect(); }
Duration PeerTeam::waited() const { return mailbox_->waited(); }
void PeerTeam::note_wait(Duration waited) { mailbox_->note_wait(waited); }
void PeerTeam::count_work_apart() { mailbox_->count_work_apart(); }
void PeerTeam::allow_throttling() { mailbox_->allow_throttling(); }
Duration PeerTeam::take_waking() { return mailbox_->take_waking(); }
void PeerTeam::note_idle() { mailbox_->note_idle(); }

Teams::Teams(Rpc& rpc, TeamOptions options)
    : options_(options), office_(std::make_unique<PostOffice>(rpc, options)) {}

Teams::~Teams() = default;

std::unique_ptr<PeerTeam> Teams::join(uint64_t attempt, uint32_t job, std::vector<NodeId> members,
                                      Lane lane) {
  Router& router = office_->rpc().router();
  const Topology& topology = router.topology();
  if (attempt > newest_attempt_) {
    newest_attempt_ = attempt;
    router.relay_through(topology.is_sparse(members.size()) ? members : std::vector<NodeId>());
    office_->tie_detours_to({attempt, job});
    Detours& detours = router.detours();
    detours.reset(options_.takes_detours() ? std::optional(options_.silence()) : std::nullopt);
    detours.find(dial_neighbours(office_->rpc(), members));
  }
  return std::make_unique<PeerTeam>(
      std::make_unique<Mailbox>(*office_, TeamId{attempt, job}, std::move(members), lane,
                                options_.silence),
      topology, lane);
}

void Teams::drop_before(uint64_t attempt) {
  if (attempt > newest_attempt_) {
    office_->rpc().router().relay_through({});
    office_->rpc().router().detours().reset();
  }
  office_->drop_before(attempt);
}

std::optional<Failure> Teams::failure(uint64_t attempt) const {
  const auto& newest = office_->failure();
  return newest && newest->attempt == attempt ? newest : std::nullopt;
}

Duration Teams::worked() const { return office_->worked(); }
Duration Teams::worked_apart() const { return office_->worked_apart(); }
uint64_t Teams::resent_chunks() const { return office_->streams().resent_chunks(); }

}  // namespace tidecp::net

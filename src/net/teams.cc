#include "net/teams.h"

#include <algorithm>

#include "net/exchange.h"

namespace tidecp::net {
namespace {

// From about these sizes, sending a part twice costs more than a message of its own, and more than
// a new connection as well.
constexpr size_t kWorthAMessageBytes = 8 << 10;
constexpr size_t kWorthAConnectionBytes = 4 << 20;

std::vector<Mailbox::Outgoing> to_each(const std::vector<size_t>& seats, BytesView bytes) {
  std::vector<Mailbox::Outgoing> parcels;
  parcels.reserve(seats.size());
  for (const size_t seat : seats) parcels.push_back({seat, bytes});
  return parcels;
}

// In a large team messages cost more than bytes, and each further dimension trades one for the
// other. Rounds have the smaller parts.
int dimensions(bool large, Lane lane) { return !large ? 2 : lane == Lane::kBulk ? 3 : 4; }

// Each step of a new team would otherwise wait in turn for its connections. Returns the peers.
std::vector<Detours::Way> dial_neighbours(Rpc& rpc, const std::vector<NodeId>& members,
                                          bool large) {
  std::map<NodeId, Lane> ways;
  const size_t seat = std::ranges::lower_bound(members, rpc.self()) - members.begin();
  const auto dial = [&](Lane lane, int dimensions) {
    for (const size_t peer : neighbours(seat, members.size(), dimensions)) {
      rpc.env().network().dial(members[peer], lane);
      if (peer != seat) ways.emplace(members[peer], lane);
    }
  };
  for (const Lane lane : {Lane::kRound, Lane::kBulk}) dial(lane, dimensions(large, lane));
  for (const Lane lane : {Lane::kBulk, Lane::kRead}) dial(lane, 2);  // For relayed requests.
  return {ways.begin(), ways.end()};
}

}  // namespace

PeerTeam::PeerTeam(std::unique_ptr<Mailbox> mailbox, Routing routing)
    : Team(mailbox->members(), mailbox->seat()),
      mailbox_(std::move(mailbox)),
      routing_(routing),
      tree_(seat(), size()),
      hops_(lattice_hops(seat(), size(), routing.dimensions)) {}

PeerTeam::~PeerTeam() = default;

std::vector<Bytes> PeerTeam::exchange(std::vector<Bytes> outgoing) {
  check(outgoing.size() == size(), "an exchange has a part for each seat");
  if (!routing_.parts_on_grid) return exchange_directly(*mailbox_, std::move(outgoing));
  return exchange_by_relays(*mailbox_, hops_, std::move(outgoing), routing_.large_bytes);
}

std::vector<Hop> PeerTeam::hops() const { return routing_.hops_on_grid ? hops_ : Team::hops(); }

std::vector<Bytes> PeerTeam::exchange_with(std::span<const size_t> receivers,
                                           std::vector<Bytes> parts,
                                           std::span<const size_t> senders) {
  return hop(*mailbox_, receivers, std::move(parts), senders);
}

Bytes PeerTeam::reduce(Bytes mine, Merge merge) {
  for (Bytes& later : mailbox_->receive(mailbox_->next_step(), tree_.children)) {
    mine = merge(std::move(mine), std::move(later));
  }
  mailbox_->send(to_each(tree_.parent, mine));
  return mine;
}

Bytes PeerTeam::broadcast(Bytes value) {
  if (!is_root()) value = std::move(mailbox_->receive(mailbox_->next_step(), tree_.parent).front());
  mailbox_->send(to_each(tree_.children, value));
  return value;
}

void PeerTeam::abandon() { mailbox_->abandon(); }
bool PeerTeam::abandoned() const { return mailbox_->ended(); }
std::optional<NodeId> PeerTeam::suspect() const { return mailbox_->suspect(); }
Duration PeerTeam::waited() const { return mailbox_->waited(); }
void PeerTeam::note_idle() { mailbox_->note_idle(); }

Teams::Teams(Rpc& rpc, TeamOptions options)
    : options_(options), office_(std::make_unique<PostOffice>(rpc, options.early_bytes)) {}

Teams::~Teams() = default;

std::unique_ptr<PeerTeam> Teams::join(uint64_t attempt, uint32_t job, std::vector<NodeId> members,
                                      Lane lane) {
  const bool uses_grid = members.size() >= options_.grid_members;
  const bool large = members.size() >= options_.relay_members;
  if (attempt > newest_attempt_) {
    newest_attempt_ = attempt;
    office_->rpc().relay_through(large ? members : std::vector<NodeId>());
    office_->tie_detours_to({attempt, job});
    Detours& detours = office_->rpc().detours();
    detours.reset(options_.takes_detours() ? std::optional(options_.silence()) : std::nullopt);
    if (uses_grid) detours.find(dial_neighbours(office_->rpc(), members, large));
  }
  return std::make_unique<PeerTeam>(
      std::make_unique<Mailbox>(*office_, TeamId{attempt, job}, std::move(members), lane,
                                options_.silence),
      PeerTeam::Routing{.parts_on_grid = uses_grid,
                        .large_bytes = large ? kWorthAConnectionBytes : kWorthAMessageBytes,
                        .hops_on_grid = lane == Lane::kBulk ? large : uses_grid,
                        .dimensions = dimensions(large, lane)});
}

void Teams::drop_before(uint64_t attempt) {
  if (attempt > newest_attempt_) {
    office_->rpc().relay_through({});
    office_->rpc().detours().reset();
  }
  office_->drop_before(attempt);
}

std::optional<Failure> Teams::failure(uint64_t attempt) const {
  const auto& newest = office_->failure();
  return newest && newest->attempt == attempt ? newest : std::nullopt;
}

Duration Teams::worked() const { return office_->worked(); }

}  // namespace tidecp::net

#include "engine/standby.h"

#include "engine/delivery.h"

namespace tidecp::engine {
namespace {

using partition::Placement;

constexpr size_t kCopiesPerStep = 1;

struct Copy {
  Range range;
  Bytes cells;
};

NodeId standby_of(const Placement& standbys, Range range, NodeId owner) {
  const NodeId standby = standbys.owner_at(range.first);
  for (auto [tile, end] = standbys.tiles_in(range); tile < end; ++tile) {
    if (standbys.owner(tile) != standby) return kNoStandby;
  }
  return standby == owner ? kNoStandby : standby;
}

}  // namespace

void mirror(Team& team, Share& share) {
  if (team.size() == 1) return;
  const Placement& placement = *share.placement;
  const NodeId self = team.members()[team.seat()];
  std::vector<Placement::Edit> edits;
  std::vector<Range> kept;
  std::vector<Bytes> outgoing(team.size());
  std::map<NodeId, size_t> copies;
  std::map<NodeId, size_t> turns;
  for (size_t tile = 0; tile < placement.size(); ++tile) {
    const Range range = placement.range(tile);
    const NodeId owner = placement.owner(tile);
    const size_t turn = turns[owner]++;
    NodeId standby = standby_of(*share.standbys, range, owner);
    if (standby == self) kept.push_back(range);
    if (standby == kNoStandby && copies[owner]++ < kCopiesPerStep) {
      const size_t seat = (team.seat_of(owner) + 1 + turn % (team.size() - 1)) % team.size();
      standby = team.members()[seat];
      if (owner == self) {
        const size_t held = tensor::tile_at(share.store.tiles(), range.first);
        outgoing[seat] += wire::encode(Copy{range, share.store.encode(held)});
      }
    }
    edits.push_back({range.first, standby});
  }
  share.standbys = ledger::Shared(Placement().edited(edits));
  share.standby.recut(kept);
  if (copies.empty()) return;

  share.standby.recut(ranges_of(*share.standbys, self));
  for (const Bytes& bytes : team.exchange(std::move(outgoing))) {
    for (wire::Reader reader(bytes); !reader.rest().empty();) {
      const auto copy = reader.get<Copy>();
      share.standby.adopt(std::array{tensor::CellStore::Part{copy.range, copy.cells}});
    }
  }
}

void follow(const Attempt& attempt, Team& team, ledger::StripeNumber through, Share& share) {
  if (team.size() == 1) return;
  const auto seat_at = [&](Position position) {
    const NodeId standby = share.standbys->owner_at(position);
    return standby == kNoStandby ? team.size() : team.seat_of(standby);
  };
  const auto entries = deliver(attempt, team, share.through, through, share.window_start, seat_at);
  share.standby.compact(10 * share.standby.apply(entries).pieces());
}

}  // namespace tidecp::engine

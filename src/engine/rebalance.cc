#include "engine/rebalance.h"

#include "base/parallel.h"

namespace tidecp::engine {
namespace {

using partition::Placement;

// Asks for cuts in the tiles that are furthest over their limits, as far as the budget goes.
TileLoads loads_with_cuts(const tensor::CellStore& store, const partition::Limits& limits,
                          uint64_t budget_cells) {
  TileLoads loads = tile_loads(store);
  std::vector<size_t> over;
  for (size_t tile = 0; tile < loads.size(); ++tile) {
    if (wants_split(loads[tile], limits)) over.push_back(tile);
  }
  std::ranges::stable_sort(over, std::greater(), [&](size_t tile) {
    return std::max(loads[tile].stored / limits.stored, loads[tile].arriving / limits.arriving);
  });
  size_t chosen = 0;
  for (uint64_t cells = 0; chosen < over.size() && cells < budget_cells; ++chosen) {
    cells += loads[over[chosen]].stored;
  }
  parallel_for(chosen, [&](size_t i, int) {
    const partition::Split split = wants_split(loads[over[i]], limits);
    loads[over[i]].cuts = store.cuts(
        over[i], split.pieces, split.by_arriving ? tensor::Load::kArriving : tensor::Load::kStored);
  });
  return loads;
}

struct Parcel {
  Range range;
  Bytes cells;
};

// Each tile of the store lies within one of `target`. Returns the bytes sent.
uint64_t move_tiles(Team& team, NodeId self, const Placement& target, tensor::CellStore& store) {
  std::vector<size_t> leaving;
  for (size_t tile = 0; tile < store.tiles().size(); ++tile) {
    if (target.owner_at(store.tiles()[tile].range.first) != self) leaving.push_back(tile);
  }
  std::vector<Bytes> packed(leaving.size());
  parallel_for(leaving.size(), [&](size_t i, int) {
    const tensor::Tile& tile = store.tiles()[leaving[i]];
    packed[i] = wire::encode(Parcel{tile.range, store.encode(leaving[i])});
  });
  uint64_t sent_bytes = 0;
  std::vector<Bytes> outgoing(team.size());
  for (size_t i = 0; i < leaving.size(); ++i) {
    sent_bytes += packed[i].size();
    const NodeId owner = target.owner_at(store.tiles()[leaving[i]].range.first);
    outgoing[team.seat_of(owner)] += std::exchange(packed[i], {});
  }

  std::vector<Parcel> parcels;
  for (const Bytes& bytes : team.exchange(std::move(outgoing))) {
    for (wire::Reader reader(bytes); !reader.rest().empty();)
      parcels.push_back(reader.get<Parcel>());
  }
  std::vector<tensor::CellStore::Part> parts;
  parts.reserve(parcels.size());
  for (const Parcel& parcel : parcels) parts.push_back({parcel.range, parcel.cells});
  store.recut(ranges_of(target, self));
  store.adopt(parts);
  return sent_bytes;
}

}  // namespace

TileLoads tile_loads(const tensor::CellStore& store) {
  TileLoads loads;
  loads.reserve(store.tiles().size());
  for (const tensor::Tile& tile : store.tiles()) {
    loads.push_back({static_cast<uint64_t>(tile.nonzeros()), tile.arriving});
  }
  return loads;
}

partition::Load total_load(const TileLoads& loads) {
  partition::Load total;
  for (const partition::TileLoad& load : loads) {
    total.stored += load.stored;
    total.arriving += load.arriving;
  }
  return total;
}

TileLoads in_tile_order(const Placement& placement, const std::map<NodeId, TileLoads>& by_owner) {
  TileLoads loads(placement.size());
  std::map<NodeId, size_t> taken;
  for (size_t tile = 0; tile < placement.size(); ++tile) {
    const auto owned = by_owner.find(placement.owner(tile));
    if (owned != by_owner.end()) loads[tile] = owned->second.at(taken[owned->first]++);
  }
  return loads;
}

uint64_t spread(Team& team, const partition::Edits& edits, Share& share) {
  const NodeId self = team.members()[team.seat()];
  const Placement target = share.placement->edited(edits);
  std::vector<Range> pieces;
  for (const tensor::Tile& held : share.store.tiles()) {
    for (auto [tile, end] = target.tiles_in(held.range); tile < end; ++tile) {
      pieces.push_back(overlap(held.range, target.range(tile)));
    }
  }
  share.store.recut(pieces);
  share.placement = Shared(target);
  return move_tiles(team, self, target, share.store);
}

Rebalanced rebalance(Team& team, const Options& options, const partition::Limits& limits,
                     const Aim& aim, Share share) {
  const NodeId self = team.members()[team.seat()];
  const uint64_t budget = options.rebalance_cells;
  const auto survey = [&](const TileLoads& mine) {
    std::map<NodeId, TileLoads> by_owner;
    std::vector<TileLoads> all = team.gather(mine);
    for (size_t seat = 0; seat < all.size(); ++seat) {
      by_owner[team.members()[seat]] = std::move(all[seat]);
    }
    return team.is_root() ? in_tile_order(*share.placement, by_owner) : TileLoads();
  };

  TileLoads loads = survey(loads_with_cuts(share.store, limits, budget));
  const partition::Edits reshapes =
      team.agree(team.is_root() ? reshape(*share.placement, loads, limits) : partition::Edits());
  if (!reshapes.empty()) {
    share.placement = Shared(share.placement->edited(reshapes));
    share.store.recut(ranges_of(*share.placement, self));
    loads = survey(tile_loads(share.store));
  }

  const partition::Edits moves =
      team.agree(team.is_root() ? partition::rebalance(*share.placement, loads, aim.hosts,
                                                       options.strategy, aim.move_cells)
                                : partition::Edits());
  if (moves.empty()) return {std::move(share), !reshapes.empty()};
  share.placement = Shared(share.placement->edited(moves));
  const uint64_t sent_bytes = move_tiles(team, self, *share.placement, share.store);
  team.gather(true);  // So that the root is the last to be done.
  return {std::move(share), true, sent_bytes};
}

}  // namespace tidecp::engine

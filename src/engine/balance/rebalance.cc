#include "engine/balance/rebalance.h"

#include <deque>

#include "base/parallel.h"
#include "engine/balance/homecoming.h"
#include "tensor/labels/shared_keys.h"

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

// A step that empties or fills a node goes in up to this many shipments.
constexpr uint64_t kMostShipments = 16;

// A tile's time bins name much the same keys, so they share a list.
struct Parcel {
  Range range;
  Bytes keys;
  Bytes cells;
};

// How the tiles of one step travel. Without `files`, all cells are sent.
struct Transport {
  size_t shipments = 1;
  const SavedFiles* files = nullptr;
  bool is_lending = false;
};

// The heirs that get only the names of their tiles' files.
fragments::NodeSet heirs_of_files(const Placement& target, const Transport& transport,
                                  const tensor::CellStore& store, NodeId self) {
  fragments::NodeSet heirs;
  if (transport.files == nullptr) return heirs;
  std::map<NodeId, std::vector<const tensor::Tile*>> by_heir;
  for (const tensor::Tile& tile : store.tiles()) {
    by_heir[target.owner_at(tile.range.first)].push_back(&tile);
  }
  by_heir.erase(self);
  for (const auto& [heir, tiles] : by_heir) {
    if (transport.is_lending || transport.files->are_worth_naming(tiles, heir)) heirs.insert(heir);
  }
  return heirs;
}

// Collective. Binding a file's labels is most of the work, so all its parts go at once.
void pass_files(Team& team, const Placement& target, const SavedFiles& files,
                const fragments::NodeSet& heirs, const tensor::CellStore& from,
                tensor::CellStore& to) {
  std::vector<Bytes> outgoing(team.size());
  for (const tensor::Tile& tile : from.tiles()) {
    const NodeId heir = target.owner_at(tile.range.first);
    if (!heirs.contains(heir)) continue;
    for (const FilePart& part : files.parts_of(tile)) {
      outgoing[team.seat_of(heir)] += wire::encode(part);
    }
  }
  std::vector<FilePart> parts;
  for (const Bytes& bytes : team.exchange(std::move(outgoing))) {
    for (wire::Reader reader(bytes); !reader.rest().empty();) {
      parts.push_back(reader.get<FilePart>());
    }
  }
  files.attach(std::move(parts), to);
}

Parcel parcel_of(const tensor::CellStore& store, size_t tile, bool with_sealed_cells) {
  const tensor::Tile& whole = store.tiles()[tile];
  if (with_sealed_cells) {
    const tensor::SharedKeys keys(whole.unsealed_runs(), store.labels(), whole.extents);
    return {whole.range, wire::encode(keys), store.encode(tile, {}, {}, &keys)};
  }
  const tensor::SharedKeys keys(whole.unsealed_runs(), store.labels());
  return {whole.range, wire::encode(keys), store.encode_unsealed(tile, &keys)};
}

// Returns what goes to each seat.
std::vector<Bytes> pack(const Team& team, const Placement& target, const tensor::CellStore& store,
                        std::span<const size_t> tiles,
                        absl::FunctionRef<Parcel(size_t tile)> parcel) {
  std::vector<Bytes> packed(tiles.size());
  parallel_for(tiles.size(), [&](size_t i, int) { packed[i] = wire::encode(parcel(tiles[i])); });
  std::vector<Bytes> outgoing(team.size());
  for (size_t i = 0; i < tiles.size(); ++i) {
    const NodeId owner = target.owner_at(store.tiles()[tiles[i]].range.first);
    outgoing[team.seat_of(owner)] += std::exchange(packed[i], {});
  }
  return outgoing;
}

void unpack(std::vector<Bytes> incoming, tensor::CellStore& store) {
  std::vector<Parcel> parcels;
  std::deque<tensor::SharedKeys> keys;
  for (Bytes& each : incoming) {
    const Bytes bytes = std::move(each);
    for (wire::Reader reader(bytes); !reader.rest().empty();) {
      parcels.push_back(reader.get<Parcel>());
      keys.push_back(wire::decode<tensor::SharedKeys>(parcels.back().keys));
    }
  }
  std::vector<tensor::CellStore::Part> parts(parcels.size());
  for (size_t i = 0; i < parts.size(); ++i)
    parts[i] = {parcels[i].range, parcels[i].cells, {}, &keys[i]};
  store.adopt(parts);
}

// Each tile of the store lies within one of `target`. One shipment is packed while another is sent
// and a third is unpacked. Returns the bytes sent.
uint64_t move_tiles(Team& team, const Placement& target, const Transport& transport,
                    Pipeline pipeline, tensor::CellStore& store) {
  const NodeId self = team.members()[team.seat()];
  const tensor::CellStore before = store;
  const size_t shipments = transport.shipments;
  const fragments::NodeSet named = heirs_of_files(target, transport, before, self);
  const auto parcel = [&](size_t tile) {
    const bool is_named = named.contains(target.owner_at(before.tiles()[tile].range.first));
    return parcel_of(before, tile, !is_named);
  };
  std::vector<std::vector<size_t>> leaving(shipments);
  for (size_t tile = 0, count = 0; tile < store.tiles().size(); ++tile) {
    if (target.owner_at(store.tiles()[tile].range.first) != self) {
      leaving[count++ % shipments].push_back(tile);
    }
  }
  store.recut(ranges_of(target, self));
  if (transport.files != nullptr) pass_files(team, target, *transport.files, named, before, store);
  uint64_t sent_bytes = 0;
  std::vector<std::vector<Bytes>> by_seat(shipments);
  const std::array<Stage, 3> stages{
      [&](size_t i) { by_seat[i] = pack(team, target, before, leaving[i], parcel); },
      [&](size_t i) {
        for (const Bytes& bytes : by_seat[i]) sent_bytes += bytes.size();
        by_seat[i] = team.exchange(std::move(by_seat[i]));
      },
      [&](size_t i) { unpack(std::move(by_seat[i]), store); }};
  shipments == 1 ? run_in_turn(1, stages) : pipeline(shipments, stages);
  return sent_bytes;
}

// In a rolling restart the next node drains meanwhile, as if the last had all its tiles back.
partition::Edits plan_homecoming(const Placement& placement, const TileLoads& loads, const Aim& aim,
                                 partition::Strategy strategy) {
  if (aim.returning.empty()) return {};
  const auto homes = homes_of(placement, aim.checkpoints);
  double weight = 0;
  for (const NodeId host : aim.hosts) weight += aim.weights.of(host);
  const double mean = total_load(loads).stored / weight;
  partition::Edits moves =
      bring_home(placement, loads, homes, {aim.returning, aim.move_cells, mean, aim.weights});
  if (moves.empty()) return moves;
  const Placement later = placement.edited(
      bring_home(placement, loads, homes, {aim.returning, UINT64_MAX, mean, aim.weights}));
  for (const auto& edit :
       partition::rebalance(later, loads, aim.hosts, strategy, aim.move_cells, aim.weights)) {
    if (!std::ranges::binary_search(aim.hosts, later.owner_at(edit.first))) moves.push_back(edit);
  }
  return moves;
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
  const Placement target = share.placement->edited(edits);
  std::vector<Range> pieces;
  for (const tensor::Tile& held : share.store.tiles()) {
    for (auto [tile, end] = target.tiles_in(held.range); tile < end; ++tile) {
      pieces.push_back(overlap(held.range, target.range(tile)));
    }
  }
  share.store.recut(pieces);
  share.placement = Shared(target);
  return move_tiles(team, target, {}, run_in_turn, share.store);
}

Rebalanced rebalance(Team& team, const Options& options, const partition::Limits& limits,
                     const Aim& aim, Pipeline pipeline, const SavedFiles* files, Share share) {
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

  partition::Edits moves;
  if (team.is_root()) moves = plan_homecoming(*share.placement, loads, aim, options.strategy);
  const bool brought_home = !moves.empty();
  if (team.is_root() && !brought_home) {
    moves = partition::rebalance(*share.placement, loads, aim.hosts, options.strategy,
                                 aim.move_cells, aim.weights);
  }
  moves = team.agree(moves);
  if (moves.empty()) return {std::move(share), !reshapes.empty()};
  share.placement = Shared(share.placement->edited(moves));
  const auto [count, is_lending] = team.agree(std::pair(
      std::clamp<uint64_t>(aim.move_cells / budget / 2, 1, kMostShipments), aim.is_lending));
  const uint64_t sent_bytes =
      move_tiles(team, *share.placement, {count, files, is_lending}, pipeline, share.store);
  return {std::move(share), true, sent_bytes, brought_home};
}

}  // namespace tidecp::engine

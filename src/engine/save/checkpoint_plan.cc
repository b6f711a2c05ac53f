#include "engine/save/checkpoint_plan.h"

#include <algorithm>

namespace tidecp::engine {
namespace {

using ledger::Checkpoint;
using ledger::Saved;
using partition::Placement;

// An overlay holds the counts of the cells that exist, so it cannot say that one has vanished.
bool cells_may_vanish(const ledger::State& state) {
  return state.batches.counts.negative_squares > 0 ||
         (state.batches.counts.unknown && !state.founding.settings->schema.is_flows());
}

uint64_t nonzeros_in(const Inventory& inventory, tensor::Times times) {
  uint64_t sum = 0;
  const auto end = inventory.nonzeros.upper_bound(times.last);
  for (auto bin = inventory.nonzeros.lower_bound(times.first); bin != end; ++bin) {
    sum += bin->second;
  }
  return sum;
}

// Each overlay repeats the one before. A period is saved whole once its overlays have cost about as
// much as that would, or if some of its cells have expired. Small neighbours become one.
std::vector<std::pair<Period, uint64_t>> review(const SaveRequest& request, uint64_t least_cells) {
  std::vector<std::pair<Period, uint64_t>> reviewed;
  uint64_t nonzeros_before = 0;
  for (size_t i = 0; i < request.periods.size(); ++i) {
    Period period = request.periods[i];
    const uint64_t changed = request.inventory.changed.at(i);
    const uint64_t nonzeros = nonzeros_in(request.inventory, period.times);
    period.rewrite |= changed * (period.overlays + 2) > nonzeros || nonzeros < period.cells;
    if (i > 0 && nonzeros_before + nonzeros < least_cells) {
      Period& joined = reviewed.back().first;
      joined.times.last = period.times.last;
      joined.bytes += period.bytes;
      joined.rewrite = true;
      nonzeros_before += nonzeros;
    } else {
      reviewed.emplace_back(period, changed);
      nonzeros_before = nonzeros;
    }
  }
  return reviewed;
}

// A new period starts at the first bin after enough cells. So an open bin parts from a sealed one.
std::vector<tensor::Times> cut(const Inventory& inventory, tensor::Times times,
                               uint64_t least_cells) {
  std::vector<tensor::Times> pieces{times};
  uint64_t cells = 0;
  const auto end = inventory.nonzeros.upper_bound(times.last);
  for (auto bin = inventory.nonzeros.lower_bound(times.first); bin != end; ++bin) {
    if (cells >= least_cells) {
      pieces.back().last = ledger::key_before(bin->first);
      pieces.push_back({bin->first, times.last});
      cells = 0;
    }
    cells += bin->second;
  }
  return pieces;
}

struct Turn {
  size_t place;  // In the catalog, of the oldest checkpoint that the tile depends on.
  size_t round;  // Among tiles of one place the owners alternate, so all have as much to write.
  size_t tile;

  auto operator<=>(const Turn&) const = default;
};

std::vector<Turn> order_tiles(const ledger::Catalog& catalog, const Placement& placement,
                              tensor::Times times) {
  std::vector<Turn> turns(placement.size());
  for (size_t tile = 0; tile < turns.size(); ++tile) turns[tile].tile = tile;
  for (size_t place = catalog.checkpoints.size(); place-- > 0;) {
    if (catalog.checkpoints[place].checkpoint.overlay) continue;
    for (const ledger::Region& region : catalog.checkpoints[place].current) {
      if (!region.times.meets(times)) continue;
      for (const Range range : region.ranges) {
        for (auto [tile, end] = placement.tiles_in(range); tile < end; ++tile) {
          turns[tile].place = place;
        }
      }
    }
  }
  std::map<std::pair<size_t, NodeId>, size_t> rounds;
  for (Turn& turn : turns) turn.round = rounds[{turn.place, placement.owner(turn.tile)}]++;
  std::ranges::sort(turns);
  return turns;
}

// A period that is much of the tensor goes in parts, by tile, each of which frees an older one.
void plan_whole(const SaveRequest& request, const Period& period, uint64_t least_cells,
                std::vector<Checkpoint>& plan) {
  const std::vector<tensor::Times> pieces = cut(request.inventory, period.times, least_cells);
  const std::vector<Turn> turns = order_tiles(request.catalog, request.placement, period.times);
  const uint64_t part_bytes =
      std::max(request.least_bytes * pieces.size(),
               request.catalog.checkpoint_bytes() / kCheckpointPolicy.most_parts);
  const size_t parts = std::clamp<uint64_t>(period.bytes / part_bytes, 1, turns.size());
  const std::vector<Checkpoint::Tile> all = all_tiles(request.placement, true);
  std::vector<std::vector<Checkpoint::Tile>> by_part(parts);
  for (size_t i = 0; i < turns.size(); ++i) {
    by_part[i * parts / turns.size()].push_back(all[turns[i].tile]);
  }
  for (std::vector<Checkpoint::Tile>& tiles : by_part) {
    std::ranges::sort(tiles, {}, &Checkpoint::Tile::range);
    for (const tensor::Times times : pieces) {
      const uint64_t cells = nonzeros_in(request.inventory, times);
      const uint32_t sharing =
          std::min(kCheckpointPolicy.cells_sharing_keys * all.size() / (cells + 1),
                   kCheckpointPolicy.most_tiles_sharing_keys);
      plan.push_back({.tiles = tiles,
                      .has_model = false,
                      .times = times,
                      .cells = cells,
                      .tiles_sharing_keys = sharing > 1 ? sharing : 0});
    }
  }
}

}  // namespace

std::vector<Checkpoint::Tile> all_tiles(const Placement& placement, bool has_cells) {
  std::vector<Checkpoint::Tile> tiles(placement.size());
  for (size_t tile = 0; tile < tiles.size(); ++tile) {
    tiles[tile] = {placement.range(tile), placement.owner(tile), has_cells};
  }
  return tiles;
}

bool is_weak(const ledger::State& state, const Saved& saved) {
  const std::vector<fragments::NodeSet> configurations = state.roster.configurations();
  const auto is_safe = [&](const fragments::Receipt& receipt) {
    return ledger::is_safe(receipt, configurations);
  };
  return saved.damaged || (saved.degraded && !state.is_degraded()) ||
         !std::ranges::all_of(saved.checkpoint.receipts, is_safe);
}

std::vector<Period> periods_of(const ledger::State& state) {
  std::vector<Period> parts;
  for (const Saved& saved : state.catalog.checkpoints) {
    const Checkpoint& checkpoint = saved.checkpoint;
    if (checkpoint.overlay || saved.current.empty()) continue;
    parts.push_back({checkpoint.times, checkpoint.through, checkpoint.cells.value_or(0),
                     checkpoint.bytes(), saved.overlays,
                     !checkpoint.cells || is_weak(state, saved) || cells_may_vanish(state)});
  }
  std::ranges::stable_sort(parts, {}, [](const Period& part) { return part.times.first; });

  std::vector<Period> periods;
  for (const Period& part : parts) {
    if (periods.empty() || periods.back().times.last < part.times.first) {
      periods.push_back(part);
      continue;
    }
    // Parts differ only after a save that was cut short.
    Period& period = periods.back();
    period.rewrite |= part.rewrite || part.times != period.times || part.through != period.through;
    period.times.last = std::max(period.times.last, part.times.last);
    period.through = std::min(period.through, part.through);
    period.bytes += part.bytes;
  }
  periods.front().times.first = {};  // All before it has expired.
  return periods;
}

Inventory Inventory::of(const tensor::CellStore& store, std::span<const Period> periods) {
  Inventory inventory{store.nonzeros_by_time(), std::vector<uint64_t>(periods.size())};
  for (size_t i = 0; i < periods.size(); ++i) {
    for (size_t tile = 0; tile < store.tiles().size(); ++tile) {
      inventory.changed[i] += store.changed(tile, periods[i].times, periods[i].through);
    }
  }
  return inventory;
}

void Inventory::add(const Inventory& other) {
  for (const auto& [time, count] : other.nonzeros) nonzeros[time] += count;
  changed.resize(std::max(changed.size(), other.changed.size()));
  for (size_t i = 0; i < other.changed.size(); ++i) changed[i] += other.changed[i];
}

std::vector<Checkpoint> plan_save(const SaveRequest& request) {
  const uint64_t least_cells =
      std::max({uint64_t{1}, request.least_bytes / kCheckpointPolicy.bytes_per_cell,
                nonzeros_in(request.inventory, {}) / kCheckpointPolicy.most_periods});
  std::vector<Checkpoint> plan;
  if (request.with_model) plan.push_back({.tiles = all_tiles(request.placement, false)});
  std::vector<Checkpoint::Changes> overlay;
  for (const auto& [period, changed] : review(request, least_cells)) {
    if (period.rewrite) {
      plan_whole(request, period, least_cells, plan);
    } else if (changed > 0) {
      overlay.push_back({period.times, period.through});
    }
  }
  plan.push_back({.tiles = {}, .has_model = false, .overlay = overlay});
  if (!overlay.empty()) plan.back().tiles = all_tiles(request.placement, true);
  return plan;
}

}  // namespace tidecp::engine

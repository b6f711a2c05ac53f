#include "engine/save/checkpoint_plan.h"

#include <algorithm>

#include "engine/files/saved_files.h"
#include "tensor/store/store_policy.h"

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

uint64_t sum_over(const std::map<Key, int64_t>& by_time, tensor::Times times) {
  uint64_t sum = 0;
  const auto end = by_time.upper_bound(times.last);
  for (auto bin = by_time.lower_bound(times.first); bin != end; ++bin) sum += bin->second;
  return sum;
}

uint64_t nonzeros_in(const Inventory& inventory, tensor::Times times) {
  return sum_over(inventory.nonzeros, times);
}

// Which cells one save seals, as far as its time and the disks' room go.
class Sealing {
 public:
  explicit Sealing(const SaveRequest& request)
      : request_(request),
        room_cells_(request.inventory.least_room_bytes / kCheckpointPolicy.bytes_per_sealed_cell *
                    request.workers) {}

  SaveOutcome outcome() const {
    if (is_left_) return SaveOutcome::kMoreToSeal;
    return met_busy_period_ ? SaveOutcome::kAwaitsQuiet : SaveOutcome::kComplete;
  }

  // A period that is sealed stays so when it gets busy again, since memory may have no room for it.
  bool suits(tensor::Times times, bool is_sealed) {
    if (request_.files == nullptr || times.last == tensor::Times().last) return false;
    const Inventory& inventory = request_.inventory;
    const uint64_t cells = nonzeros_in(inventory, times);
    if (is_sealed) return cells > 0;
    const uint64_t later = nonzeros_in(inventory, {.first = ledger::key_after(times.last)});
    if (cells < request_.files->least_cells * request_.workers ||
        later < kCheckpointPolicy.least_later_share * cells) {
      return false;
    }
    const bool is_busy = 2 * sum_over(inventory.busy, times) >= cells;
    met_busy_period_ |= is_busy;
    return !is_busy;
  }

  // Returns whether the save may seal so many more cells, and if so counts them.
  bool take(uint64_t cells) {
    if (request_.files == nullptr || taken_ + cells > room_cells_) return false;
    is_left_ = taken_ >= request_.files->cells_in_a_save * request_.workers;
    if (!is_left_) taken_ += cells;
    return !is_left_;
  }

 private:
  const SaveRequest& request_;
  const uint64_t room_cells_;
  uint64_t taken_ = 0;
  bool is_left_ = false;
  bool met_busy_period_ = false;
};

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

struct Reviewed {
  Period period;
  uint64_t changed = 0;
  uint64_t nonzeros = 0;
  bool is_taken = false;               // Sealing has counted its cells.
  std::optional<size_t> lasting_kept;  // If it is to get a lasting overlay, how many it follows.
};

// How many of a period's lasting overlays a new one would follow. It replaces the others.
size_t count_kept(const Period& period, double new_bytes) {
  size_t kept = period.lasting.size();
  double later = new_bytes;
  for (size_t i = kept; i-- > 0; later += period.lasting[i].bytes) {
    const Period::Lasting& it = period.lasting[i];
    if (it.is_weak || later >= kCheckpointPolicy.chain_ratio * it.bytes) kept = i;
  }
  return kept;
}

// Each ordinary overlay repeats the one before. A lasting one is due once those have cost about as
// much as it would, and the same holds for saving a small period whole.
void review_overlays(const SaveRequest& request, bool may_chain, Reviewed& reviewed) {
  constexpr const CheckpointPolicy& policy = kCheckpointPolicy;
  Period& period = reviewed.period;
  const double new_bytes = reviewed.changed * policy.bytes_per_overlaid_cell;
  double lasting_bytes = 0;
  for (const Period::Lasting& it : period.lasting) lasting_bytes += it.bytes;
  const double spared =
      new_bytes * (period.overlays + 1) - policy.lasting_overlay_cost * request.least_bytes;
  const bool is_weak = std::ranges::any_of(period.lasting, &Period::Lasting::is_weak);
  if (period.is_sealed) {
    if (is_weak || spared > lasting_bytes) reviewed.lasting_kept = 0;
  } else if (may_chain && (is_weak || spared > 0)) {
    reviewed.lasting_kept = count_kept(period, new_bytes);
    const double chained = lasting_bytes + new_bytes;
    period.rewrite |= chained >= policy.chain_ratio * period.bytes ||
                      chained >= policy.most_chained_bytes_per_cell * reviewed.nonzeros ||
                      reviewed.changed >= policy.most_chained_share * reviewed.nonzeros;
  } else {
    period.rewrite |= is_weak || reviewed.changed * (period.overlays + 2) > reviewed.nonzeros;
  }
}

// A period is also saved whole if some of its cells have expired, or if a part of it can be sealed.
// Sealing can wait for a later save.
Reviewed review_one(const SaveRequest& request, size_t place, uint64_t least_cells,
                    Sealing& sealing) {
  constexpr const CheckpointPolicy& policy = kCheckpointPolicy;
  const Inventory& inventory = request.inventory;
  Period period = request.periods[place];
  const uint64_t changed = inventory.changed.at(place);
  const uint64_t nonzeros = nonzeros_in(inventory, period.times);
  bool wants_files = sealing.suits(period.times, period.is_sealed);
  bool may_chain = request.may_chain && !inventory.nonzeros.contains(tensor::Times().last);
  if (period.is_sealed) {
    period.rewrite |=
        period.may_vanish && (changed > 0 || nonzeros != period.cells || !period.lasting.empty());
    wants_files &=
        period.is_lost || nonzeros < period.cells ||
        inventory.scatter[place] > policy.most_scatter * nonzeros ||
        inventory.worst_scatter[place] * request.workers > policy.most_own_scatter * nonzeros;
  } else {
    period.rewrite |= period.may_vanish || nonzeros < period.cells;
    const std::vector<tensor::Times> pieces = cut(inventory, period.times, least_cells);
    const auto has_closed = [&](tensor::Times times) { return sealing.suits(times, false); };
    period.rewrite |= pieces.size() > 1 && std::ranges::any_of(pieces, has_closed);
    // A load keeps several bins busy, and the first to be sealed would have the others written
    // again.
    may_chain &= pieces.size() <= 2;
  }
  const bool is_taken = wants_files && sealing.take(nonzeros);
  period.rewrite |= is_taken;
  Reviewed reviewed{period, changed, nonzeros, is_taken};
  review_overlays(request, may_chain, reviewed);
  return reviewed;
}

// Small neighbours become one.
std::vector<Reviewed> review(const SaveRequest& request, uint64_t least_cells, Sealing& sealing) {
  std::vector<Reviewed> reviewed{review_one(request, 0, least_cells, sealing)};
  for (size_t i = 1; i < request.periods.size(); ++i) {
    const Reviewed next = review_one(request, i, least_cells, sealing);
    Reviewed& joined = reviewed.back();
    const uint64_t nonzeros = joined.nonzeros + next.nonzeros;
    const bool is_sealed = joined.period.is_sealed || next.period.is_sealed;
    if (nonzeros >= least_cells || (is_sealed && !sealing.take(nonzeros))) {
      reviewed.push_back(next);
      continue;
    }
    joined.period.times.last = next.period.times.last;
    joined.period.bytes += next.period.bytes;
    joined.period.rewrite = true;
    joined.period.is_sealed = is_sealed;
    joined.nonzeros = nonzeros;
  }
  return reviewed;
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
// Sealed files are freed only whole.
void plan_whole(const SaveRequest& request, const Period& period,
                std::span<const tensor::Times> pieces, std::vector<Checkpoint>& plan) {
  const std::vector<Turn> turns = order_tiles(request.catalog, request.placement, period.times);
  const uint64_t part_bytes =
      std::max(request.least_bytes * pieces.size(),
               request.catalog.checkpoint_bytes() / kCheckpointPolicy.most_parts);
  const size_t parts =
      period.is_sealed ? 1 : std::clamp<uint64_t>(period.bytes / part_bytes, 1, turns.size());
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

void plan_rewrite(const SaveRequest& request, const Reviewed& reviewed, uint64_t least_cells,
                  Sealing& sealing, std::vector<Checkpoint>& plan) {
  const Period& period = reviewed.period;
  std::vector<tensor::Times> unsealed;
  for (const tensor::Times times : cut(request.inventory, period.times, least_cells)) {
    const uint64_t cells = nonzeros_in(request.inventory, times);
    if (sealing.suits(times, period.is_sealed) &&
        (reviewed.is_taken || period.is_sealed || sealing.take(cells))) {
      plan.push_back({.tiles = all_tiles(request.placement, true),
                      .has_model = false,
                      .times = times,
                      .cells = cells,
                      .files = {ledger::SealedFile()}});
    } else {
      unsealed.push_back(times);
    }
  }
  if (!unsealed.empty()) plan_whole(request, period, unsealed, plan);
}

Checkpoint plan_lasting_overlay(const SaveRequest& request, const Period& period, size_t kept) {
  // One of all times would end the save. No cell has the very last, or none is planned.
  tensor::Times times = period.times;
  if (times == tensor::Times()) times.last = ledger::key_before(times.last);
  return {.tiles = all_tiles(request.placement, true),
          .has_model = false,
          .times = times,
          .overlay = std::vector{Checkpoint::Changes{times, period.saved_through(kept)}}};
}

void add_lasting_overlays(const ledger::State& state, std::span<Period> periods) {
  for (const Saved& saved : state.catalog.checkpoints) {
    if (!saved.checkpoint.is_lasting_overlay()) continue;
    for (Period& period : periods) {
      const auto meets = [&](const ledger::Region& it) { return it.times.meets(period.times); };
      if (std::ranges::none_of(saved.current, meets)) continue;
      period.lasting.push_back(
          {saved.checkpoint.through, saved.checkpoint.bytes(), is_weak(state, saved)});
      period.overlays = saved.overlays;
      // No new one of that period would replace all of this. See plan_lasting_overlay().
      period.rewrite |= periods.size() == 1 && saved.checkpoint.times.last == tensor::Times().last;
    }
  }
}

// From the first to the last time in which a checkpoint is current.
tensor::Times current_times(const Saved& saved) {
  tensor::Times times = saved.current.front().times;
  for (const ledger::Region& region : saved.current) {
    times = {std::min(times.first, region.times.first), std::max(times.last, region.times.last)};
  }
  return times;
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
  const std::vector<fragments::Extent>& parts = saved.checkpoint.parts;
  if (!parts.empty()) return state.objects.is_lost(parts.front().object);
  return saved.damaged || (saved.degraded && !state.is_degraded()) ||
         !std::ranges::all_of(saved.checkpoint.receipts, is_safe);
}

bool is_lost(const ledger::State& state, const Checkpoint& checkpoint) {
  return checkpoint.is_sealed() && state.objects.is_lost(checkpoint.files.front().extent.object);
}

std::vector<Period> periods_of(const ledger::State& state) {
  std::vector<Period> parts;
  for (const Saved& saved : state.catalog.checkpoints) {
    const Checkpoint& checkpoint = saved.checkpoint;
    if (checkpoint.overlay || saved.current.empty()) continue;
    parts.push_back({current_times(saved), checkpoint.through, checkpoint.cells.value_or(0),
                     checkpoint.bytes(), saved.overlays, !checkpoint.cells || is_weak(state, saved),
                     checkpoint.is_sealed(), is_lost(state, checkpoint), cells_may_vanish(state)});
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
    period.is_sealed |= part.is_sealed;
  }
  add_lasting_overlays(state, periods);
  periods.front().times.first = {};  // All before it has expired.
  return periods;
}

Inventory Inventory::of(const tensor::CellStore& store, std::span<const Period> periods,
                        Scatter counted) {
  Inventory inventory{store.nonzeros_by_time()};
  for (const Period& period : periods) {
    uint64_t& changed = inventory.changed.emplace_back();
    for (size_t tile = 0; tile < store.tiles().size(); ++tile) {
      changed += store.changed(tile, period.times, period.saved_through());
    }
    const auto [pieces, labels] = scatter_of(store, period.times);
    inventory.scatter.push_back((counted == Scatter::kNone ? 0 : pieces) +
                                (counted == Scatter::kAll ? labels : 0));
  }
  inventory.worst_scatter = inventory.scatter;
  for (const tensor::Tile& tile : store.tiles()) {
    for (const tensor::SlabPointer& slab : tile.slabs) {
      if (tile.is_busy(*slab)) {
        inventory.busy[slab->times.last] += static_cast<int64_t>(slab->pieces());
      }
    }
  }
  return inventory;
}

void Inventory::add(const Inventory& other) {
  for (const auto& [time, count] : other.nonzeros) nonzeros[time] += count;
  for (const auto& [time, count] : other.busy) busy[time] += count;
  for (size_t i = 0; i < changed.size(); ++i) {
    changed[i] += other.changed.at(i);
    scatter[i] += other.scatter.at(i);
    worst_scatter[i] = std::max(worst_scatter[i], other.worst_scatter.at(i));
  }
  least_room_bytes = std::min(least_room_bytes, other.least_room_bytes);
}

uint64_t least_period_cells(uint64_t nonzeros, uint64_t least_bytes, uint64_t retained_bins) {
  constexpr const CheckpointPolicy& policy = kCheckpointPolicy;
  const uint64_t periods = std::clamp(policy.periods_per_retained_bin * retained_bins,
                                      policy.most_periods, policy.most_retained_periods);
  return std::max({uint64_t{1}, least_bytes / policy.bytes_per_cell, nonzeros / periods});
}

SavePlan plan_save(const SaveRequest& request) {
  const uint64_t least_cells = least_period_cells(nonzeros_in(request.inventory, {}),
                                                  request.least_bytes, request.retained_bins);
  std::vector<Checkpoint> plan;
  if (request.with_model) plan.push_back({.tiles = all_tiles(request.placement, false)});
  Sealing sealing(request);
  std::vector<Checkpoint::Changes> overlay;
  for (const Reviewed& reviewed : review(request, least_cells, sealing)) {
    const Period& period = reviewed.period;
    if (period.rewrite) {
      plan_rewrite(request, reviewed, least_cells, sealing, plan);
    } else if (reviewed.lasting_kept) {
      plan.push_back(plan_lasting_overlay(request, period, *reviewed.lasting_kept));
    } else if (reviewed.changed > 0) {
      overlay.push_back({period.times, period.saved_through()});
    }
  }
  plan.push_back({.tiles = {}, .has_model = false, .overlay = overlay});
  if (!overlay.empty()) plan.back().tiles = all_tiles(request.placement, true);
  return {std::move(plan), sealing.outcome()};
}

}  // namespace tidecp::engine

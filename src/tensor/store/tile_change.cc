// How cells enter a tile, and leave it when they expire.

#include <absl/container/flat_hash_map.h>

#include <map>
#include <numeric>

#include "tensor/columns/hashing.h"
#include "tensor/columns/loops.h"
#include "tensor/runs/digest.h"
#include "tensor/runs/lookup.h"
#include "tensor/runs/run_builder.h"
#include "tensor/store/store_policy.h"
#include "tensor/store/tile.h"

namespace tidecp::tensor {
namespace {

// The first slab that does not end before this time.
size_t slab_from(std::span<const SlabPointer> slabs, Key time) {
  const auto last = [](const SlabPointer& slab) { return slab->times.last; };
  return std::ranges::lower_bound(slabs, time, {}, last) - slabs.begin();
}

// Makes sure that each of these times, which bring so many cells, lies in a slab. A small new bin
// joins the slab before it if that is small too, or the one after if there is none before.
void open_slabs(std::vector<SlabPointer>& slabs, const std::map<Key, size_t>& cells) {
  const size_t least = kStorePolicy.least_slab_cells;
  std::map<Key, size_t> coming;  // By the first time of a slab.
  for (const auto& [time, count] : cells) {
    size_t at = slab_from(slabs, time);
    if (at == slabs.size() || !slabs[at]->times.contains(time)) {
      const size_t near = at - (at > 0);
      if (near < slabs.size() && count < least &&
          slabs[near]->pieces() + coming[slabs[near]->times.first] < least) {
        Slab wider = *slabs[near];
        wider.join(Slab({time, time}));
        slabs[at = near] = std::make_shared<const Slab>(std::move(wider));
      } else {
        slabs.insert(slabs.begin() + at, std::make_shared<const Slab>(Times{time, time}));
      }
    }
    coming[slabs[at]->times.first] += count;
  }
}

// By the slabs that a table's rows lie in, the rows of each.
std::map<size_t, Buffer<uint32_t>> route(std::vector<SlabPointer>& slabs, const Table& table,
                                         const Labels& labels) {
  struct Bin {
    size_t cells = 0;
    Buffer<uint32_t>* rows = nullptr;
  };
  absl::flat_hash_map<Index, Bin> bins;
  const std::span times(table.index[table.modes - 1]);
  std::vector<uint32_t> ends;
  for_each_streak(times, [&](size_t first, size_t end) {
    bins[times[first]].cells += end - first;
    ends.push_back(end);
  });
  std::map<Key, size_t> homeless;
  for (const auto& [index, bin] : bins) {
    const size_t at = slab_from(slabs, labels[index]);
    if (at == slabs.size() || !slabs[at]->times.contains(labels[index])) {
      homeless[labels[index]] = bin.cells;
    }
  }
  open_slabs(slabs, homeless);
  std::map<size_t, Buffer<uint32_t>> by_slab;
  for (auto& [index, bin] : bins) {
    bin.rows = &by_slab[slab_from(slabs, labels[index])];
    bin.rows->reserve(bin.cells);
  }
  for (uint32_t first = 0; const uint32_t end : ends) {
    Buffer<uint32_t>& rows = *bins[times[first]].rows;
    rows.resize(rows.size() + end - first);
    std::iota(rows.end() - (end - first), rows.end(), first);
    first = end;
  }
  return by_slab;
}

// The cells of the tile's last bin before this time.
size_t cells_before(const Tile& tile, Key time) {
  std::map<Key, int64_t> bins;
  for (const SlabPointer& slab : tile.slabs) {
    if (slab->times.first == slab->times.last) bins[slab->times.last] += slab->nonzeros();
  }
  for (const ExtentPointer& it : tile.extents) {
    if (it->times().first == it->times().last) bins[it->times().last] += it->nonzeros();
  }
  const auto next = bins.lower_bound(time);
  return next == bins.begin() ? 0 : std::max<int64_t>(std::prev(next)->second, 0);
}

// Gives the tile's table to its busiest slab, if that is worth one. `added` are this round's cells.
CountTable* start_counting(Tile& tile, Slab& slab, const Table& added,
                           std::span<const Labels> labels, size_t bytes) {
  const StorePolicy& policy = kStorePolicy;
  const auto still_needs_it = [&](const SlabPointer& other) {
    return tile.counts.serves(*other) && tile.rounds - other->busy_at <= 1;
  };
  if (bytes == 0 || slab.times.first != slab.times.last ||
      slab.pieces() + added.size() < policy.least_slab_cells ||
      added.size() < policy.least_counted_cells + policy.least_counted_share * slab.pieces() ||
      std::ranges::any_of(tile.slabs, still_needs_it)) {
    return nullptr;
  }
  // A table that fills before its bin closes gains nothing.
  const size_t held = slab.pieces() + 2 * added.size();
  const double least = policy.table_margin * std::max(held, cells_before(tile, slab.times.first));
  const double most = 1.0 * bytes / CountTable::kBytesPerCell;
  if (least > most) return nullptr;
  return tile.counts.start(slab, labels, added.after,
                           std::clamp(policy.table_growth * held, least, most));
}

}  // namespace

Runs Tile::change(Change how, const Table& table, std::span<const uint64_t> names, Run::Kind kind,
                  std::span<const Labels> labels, size_t cache_bytes, bool may_rebuild) {
  if (table.size() == 0) return {};
  const std::map by_slab = route(slabs, table, labels.back());
  size_t most = 0;
  for (const auto& [number, rows] : by_slab) most = std::max(most, rows.size());
  rounds += how == Change::kAdd;
  for (const SlabPointer& slab : slabs) {
    if (counts.serves(*slab) && !is_busy(*slab)) counts.drop();
  }

  Runs changes;
  Table sorted(table.modes);
  Buffer<uint64_t> sorted_names;
  for (const auto& [number, rows] : by_slab) {
    auto slab = std::make_shared<Slab>(*slabs[number]);
    const Buffer<uint32_t> order = sort_and_join(table, rows, sorted);
    const bool gets_many = rows.size() >= kStorePolicy.busy_share * most;
    CountTable* counted = counts.claim(*slab, sorted.size(), labels);
    if (counted == nullptr && may_rebuild && rows.size() == most) {
      counted = start_counting(*this, *slab, sorted, labels, cache_bytes);
    }
    // A few late rows can afford to search every fresh run.
    if (counted == nullptr && may_rebuild && gets_many) slab->merge_fresh();
    const Extents beneath = how == Change::kSetAbove ? Extents() : extents_meeting(slab->times);
    counted != nullptr ? look_up(*counted, beneath, sorted)
                       : look_up(slab->runs(), beneath, sorted);
    if (how == Change::kAdd) {
      std::ranges::transform(sorted.before, sorted.after, sorted.after.begin(), Piece::sum);
      if (gets_many) slab->busy_at = rounds;
    }
    if (counted != nullptr) counted->set(sorted);
    kind.role =
        counted != nullptr || !slab->fresh().empty() ? Run::Role::kFresh : Run::Role::kYoung;
    sorted_names.resize(order.size());
    gather(names.data(), order, sorted_names.data());
    slab->digest += digest_changes(sorted_names, sorted.before.data(), sorted.after.data());
    if (how == Change::kAdd) sorted.drop_unchanged(/*keep_zeros=*/true);
    slab->add(changes.emplace_back(build_run(kind, sorted)));
    slabs[number] = std::move(slab);
  }
  return changes;
}

void Tile::set(Change how, Slab slab, std::span<const Labels> labels) {
  const size_t at = slab_from(slabs, slab.times.first);
  const bool is_new = at == slabs.size() || !slabs[at]->times.meets(slab.times);
  const bool is_ready = how == Change::kSetAbove || extents_meeting(slab.times).empty();
  if (is_new && is_ready && slab.pieces() >= kStorePolicy.least_slab_cells) {
    slab.busy_at = rounds;
    slabs.insert(slabs.begin() + at, std::make_shared<const Slab>(std::move(slab)));
    return;
  }
  // Each table becomes a run that the next must search, so they are few.
  constexpr size_t kMostTables = 8;
  constexpr size_t kLeastBlocks = 512;
  for (const RunPointer& run : slab.runs()) {
    const Run::Kind kind = run->kind().as(Run::Role::kYoung, run->kind().stamp);
    const auto set_table = [&](const Table& table) {
      change(how, table, names_of(table, labels), kind, labels);
    };
    run->for_each_table(set_table, std::max(kLeastBlocks, run->blocks() / kMostTables));
  }
}

void Tile::keep_times(Times kept, std::span<const Labels> labels) {
  for (ExtentPointer& extent : extents) extent = Extent::part_of(extent, range, kept);
  std::erase(extents, nullptr);
  std::erase_if(slabs, [&](const SlabPointer& slab) { return !kept.meets(slab->times); });
  for (size_t i = slabs.size(); i-- > 0;) {
    const Slab& slab = *slabs[i];
    if (kept.contains(slab.times)) continue;
    std::map<Key, int64_t> by_time = slab.nonzeros_by_time(labels.back());
    std::erase_if(by_time, [&](const auto& bin) { return !kept.contains(bin.first); });
    std::vector<Slab> left;
    if (!by_time.empty()) {
      const Times times{by_time.begin()->first, by_time.rbegin()->first};
      left = slabs_by_time(slab.runs(), {&times, 1}, labels);
      left.at(0).busy_at = slab.busy_at;
    }
    replace(i, std::move(left));
  }
}

}  // namespace tidecp::tensor

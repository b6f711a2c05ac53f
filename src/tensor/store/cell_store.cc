#include "tensor/store/cell_store.h"

#include "base/ranges.h"
#include "tensor/columns/loops.h"
#include "tensor/labels/renumbering.h"
#include "tensor/store/compaction.h"
#include "tensor/store/store_policy.h"

namespace tidecp::tensor {
namespace {

// To rewrite every cell at once would hold up a round, and take twice the memory while snapshots
// last. So sealed runs, which are most, are left for compaction to rewrite one by one.
SlabPointer renumbered(const Slab& slab,
                       const std::shared_ptr<const std::vector<Renumbering>>& modes) {
  auto copy = std::make_shared<Slab>(slab);
  copy->truncate(0);
  for (const RunPointer& run : slab.runs()) {
    const bool can_wait = run->kind().role == Run::Role::kSealed && !run->is_renumbered();
    copy->add(can_wait ? std::make_shared<const Run>(run, modes)
                       : renumber(*run, run->kind(), *modes));
  }
  return copy;
}

}  // namespace

CellStore::CellStore(int modes, Values values, Atom atom)
    : values_(values), atom_(atom), dictionaries_(modes), tiles_(1) {
  check(kMinModes <= modes && modes <= kMaxModes, "a tensor has 3 to 5 modes");
  for (auto& dictionary : dictionaries_) dictionary = std::make_shared<Dictionary>();
}

std::vector<Labels> CellStore::labels() const {
  std::vector<Labels> all(modes());
  std::ranges::transform(dictionaries_, all.begin(), &Dictionary::labels);
  return all;
}

size_t CellStore::label_count() const { return Cells(values_, labels(), {}).label_count(); }

Cells CellStore::cells_of(std::span<const Tile> tiles, Times times) const {
  std::vector<Labels> labels = this->labels();
  Runs runs;
  Extents extents;
  std::vector<std::pair<size_t, SlabPointer>> partial;
  for (const Tile& held : tiles) {
    Tile tile{.slabs = held.slabs, .extents = held.extents};
    tile.load_cancelled();
    std::ranges::move(tile.extents_meeting(times), std::back_inserter(extents));
    for (const SlabPointer& slab : tile.slabs_meeting(times)) {
      if (times.contains(slab->times) && !tile.cancels(*slab)) {
        runs.insert(runs.end(), slab->runs().begin(), slab->runs().end());
      } else {
        partial.emplace_back(runs.size(), slab);
        runs.emplace_back();
      }
    }
  }
  parallel_for(times == Times() ? 0 : extents.size(), [&](size_t i, int /*slot*/) {
    extents[i] = Extent::part_of(extents[i], {}, times);
  });
  parallel_if_large(
      partial.size() * kStorePolicy.least_run_pieces, partial.size(), [&](size_t i, int /*slot*/) {
        const auto& [place, slab] = partial[i];
        runs[place] =
            counts_by_time(slab->runs(), {&times, 1}, labels.back(), {modes(), values_})[0];
      });
  return {values_, std::move(labels), std::move(runs), std::move(extents)};
}

Extents CellStore::extents() const {
  Extents all;
  for (const Tile& tile : tiles_) all.insert(all.end(), tile.extents.begin(), tile.extents.end());
  return all;
}

int64_t CellStore::nonzeros() const { return sum(&Tile::nonzeros); }

double CellStore::energy() const { return sum(&Tile::energy); }

uint64_t CellStore::digest() const { return sum(&Tile::digest); }

size_t CellStore::cached_bytes() const {
  return sum([](const Tile& tile) { return tile.counts.bytes(); });
}

size_t CellStore::bytes() const {
  size_t bytes = cached_bytes() + sum([](const Tile& tile) { return tile.sum(&Slab::bytes); });
  for (const Extents& of_file : by_binding(extents())) {
    bytes += of_file[0]->binding().bytes();
    for (const ExtentPointer& extent : of_file) bytes += extent->bytes();
  }
  for (const auto& dictionary : dictionaries_) bytes += dictionary->bytes();
  return bytes;
}

size_t CellStore::compact(size_t budget_cells) {
  std::vector<Tile*> all(tiles_.size());
  for (size_t i = 0; i < all.size(); ++i) all[i] = &tiles_[i];
  return tensor::compact(all, labels(), budget_cells, saved_);
}

std::vector<Position> CellStore::cuts(size_t tile, size_t pieces, Load load) const {
  return tiles_.at(tile).cuts(pieces, load, labels(), atom_);
}

void CellStore::recut(std::span<const Range> ranges) {
  if (std::ranges::equal(ranges, tiles_, {}, {}, &Tile::range)) return;
  for (size_t i = 0; i < ranges.size(); ++i) {
    check(ranges[i].first <= ranges[i].last && (i == 0 || ranges[i - 1].last < ranges[i].first),
          "tiles ascend and do not overlap");
  }
  const size_t pieces = sum(&Tile::pieces);
  const std::vector<Labels> labels = this->labels();
  std::vector<std::vector<Tile>> parts(tiles_.size());
  parallel_if_large(pieces, parts.size(), [&](size_t i, int /*slot*/) {
    const std::span<const Range> within = overlapping(ranges, tiles_[i].range);
    if (!within.empty()) parts[i] = tiles_[i].split(within, labels, atom_);
  });
  std::vector<Tile> tiles(ranges.size());
  for (size_t i = 0; i < tiles.size(); ++i) tiles[i].range = ranges[i];
  for (const std::vector<Tile>& of_one : parts) {
    for (const Tile& part : of_one) tiles[tile_at(tiles, part.range.first)].join(part);
  }
  replace_tiles(std::move(tiles));
}

void CellStore::graft(const CellStore& other, std::span<const Range> ranges) {
  const auto is_within = [&](const Tile& tile) { return !overlapping(ranges, tile.range).empty(); };
  CellStore given = other;
  std::erase_if(given.tiles_, std::not_fn(is_within));
  if (dictionaries_ != other.dictionaries_) {
    CellStore copy = given.blank();
    copy.dictionaries_ = dictionaries_;
    copy.add_extents(given.extents(), given.labels());
    for (size_t i = 0; i < given.tiles_.size(); ++i) {
      copy.adopt(std::array{Part{given.tiles_[i].range, given.encode_unsealed(i)}});
    }
    given = std::move(copy);
  }
  std::ranges::copy_if(tiles_, std::back_inserter(given.tiles_), std::not_fn(is_within));
  std::ranges::sort(given.tiles_, {}, &Tile::range);
  share_bindings(given.tiles_);
  replace_tiles(std::move(given.tiles_));
}

void CellStore::replace_tiles(std::vector<Tile> tiles) {
  CellStore next = *this;
  next.tiles_ = std::move(tiles);
  next.shed_dead_labels(std::max(sum(&Tile::pieces), next.sum(&Tile::pieces)));
  *this = std::move(next);
}

CellStore CellStore::blank() const {
  CellStore copy = *this;
  for (Tile& tile : copy.tiles_) tile = {.range = tile.range};
  return copy;
}

void CellStore::join(const CellStore& other) {
  check(dictionaries_ == other.dictionaries_ &&
            std::ranges::equal(tiles_, other.tiles_, {}, &Tile::range, &Tile::range),
        "joined stores have the same labels and tiles");
  for (size_t i = 0; i < tiles_.size(); ++i) tiles_[i].join(other.tiles_[i]);
  share_bindings(tiles_);
}

void CellStore::keep_times(Times kept) {
  const std::vector<Labels> labels = this->labels();
  std::vector<Tile> tiles = tiles_;
  parallel_if_large(sum(&Tile::pieces), tiles.size(),
                    [&](size_t i, int /*slot*/) { tiles[i].keep_times(kept, labels); });
  replace_tiles(std::move(tiles));
}

Runs CellStore::unsealed_runs() const {
  Runs runs;
  for (const Tile& tile : tiles_) std::ranges::move(tile.unsealed_runs(), std::back_inserter(runs));
  return runs;
}

// Finding dead labels reads every cell, and shedding them rewrites every cell. So it looks only
// once the labels have doubled or the cells have halved, and sheds only if a third are dead.
void CellStore::shed_dead_labels(size_t pieces_before) {
  const size_t pieces = sum(&Tile::pieces);
  if (pieces == pieces_before) return;
  const std::vector<Labels> old = labels();
  size_t known = 0;
  for (const Labels& mode : old) known += mode.size();
  if (!last_live_) last_live_ = {known, pieces_before};
  auto& [live, most_pieces] = *last_live_;
  most_pieces = std::max(most_pieces, pieces_before);
  if (known < 2 * live && 2 * pieces > most_pieces) return;

  const auto renumberings = std::make_shared<const std::vector<Renumbering>>(
      Renumbering::of(unsealed_runs(), old, extents(), Renumbering::Files::kUnread));
  live = 0;
  most_pieces = pieces;
  for (const Renumbering& mode : *renumberings) live += mode.named().size();
  if (3 * live <= 2 * known) renumber_labels(old, renumberings);
}

void CellStore::shed_all_dead_labels() {
  const std::vector<Labels> old = labels();
  renumber_labels(old, std::make_shared<const std::vector<Renumbering>>(
                           Renumbering::of(unsealed_runs(), old, extents())));
  last_live_ = {label_count(), sum(&Tile::pieces)};
}

void CellStore::renumber_labels(
    std::span<const Labels> old,
    const std::shared_ptr<const std::vector<Renumbering>>& renumberings) {
  CellStore next = *this;
  parallel_for(modes(), [&](size_t mode, int /*slot*/) {
    next.dictionaries_[mode] = std::make_shared<Dictionary>();
    next.dictionaries_[mode]->add((*renumberings)[mode].keys(old[mode]));
  });
  parallel_for(tiles_.size(), [&](size_t i, int /*slot*/) {
    for (SlabPointer& slab : next.tiles_[i].slabs) slab = renumbered(*slab, renumberings);
  });
  const Extents rebound = renumber(extents(), next.labels(), *renumberings);
  for (auto each = rebound.begin(); Tile & tile : next.tiles_) {
    for (ExtentPointer& extent : tile.extents) extent = *each++;
  }
  *this = std::move(next);
}

std::map<Key, int64_t> CellStore::nonzeros_by_time() const {
  const Labels times = labels().back();
  std::vector<std::map<Key, int64_t>> by_slot(thread_count());
  parallel_if_large(sum(&Tile::pieces), tiles_.size(), [&](size_t i, int slot) {
    for (const SlabPointer& slab : tiles_[i].slabs) {
      for (const auto& [time, count] : slab->nonzeros_by_time(times)) by_slot[slot][time] += count;
    }
    for (const ExtentPointer& extent : tiles_[i].extents) {
      for (const auto& [time, count] : extent->nonzeros_by_time()) by_slot[slot][time] += count;
    }
  });
  std::map<Key, int64_t> sums;
  for (const auto& part : by_slot) {
    for (const auto& [time, count] : part) sums[time] += count;
  }
  std::erase_if(sums, [](const auto& sum) { return sum.second == 0; });
  return sums;
}

}  // namespace tidecp::tensor

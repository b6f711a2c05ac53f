#include "tensor/cell_store.h"

#include "tensor/compaction.h"
#include "tensor/loops.h"
#include "tensor/renumbering.h"
#include "tensor/store_policy.h"

namespace tidecp::tensor {
namespace {

// Those of the ascending `ranges` that have a position in `range`.
std::span<const Range> overlapping(std::span<const Range> ranges, Range range) {
  return {std::ranges::lower_bound(ranges, range.first, {}, &Range::last),
          std::ranges::upper_bound(ranges, range.last, {}, &Range::first)};
}

// To rewrite every cell at once would hold up a round, and take twice the memory while snapshots
// last. So sealed runs, which are most, are left for compaction to rewrite one by one.
SlabPointer renumbered(const Slab& slab,
                       const std::shared_ptr<const std::vector<Renumbering>>& modes) {
  auto copy = std::make_shared<Slab>(slab);
  copy->truncate(0);
  for (const RunPointer& run : slab.runs()) {
    const bool can_wait = !run->kind().has_filter() && !run->is_renumbered();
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

Cells CellStore::cells(Times times) const {
  std::vector<Labels> labels = this->labels();
  Runs runs;
  std::vector<std::pair<size_t, const Slab*>> partial;
  for (const Tile& tile : tiles_) {
    for (const SlabPointer& slab : tile.slabs_meeting(times)) {
      if (times.contains(slab->times) && !slab->cancels()) {
        runs.insert(runs.end(), slab->runs().begin(), slab->runs().end());
      } else {
        partial.emplace_back(runs.size(), slab.get());
        runs.emplace_back();
      }
    }
  }
  parallel_if_large(
      partial.size() * kStorePolicy.least_run_pieces, partial.size(), [&](size_t i, int /*slot*/) {
        const auto [place, slab] = partial[i];
        runs[place] =
            counts_by_time(slab->runs(), {&times, 1}, labels.back(), {modes(), values_})[0];
      });
  return {values_, std::move(labels), std::move(runs)};
}

int64_t CellStore::nonzeros() const { return sum(&Slab::nonzeros); }

double CellStore::energy() const { return sum(&Slab::energy); }

uint64_t CellStore::digest() const { return sum(&Slab::digest); }

size_t CellStore::bytes() const {
  size_t bytes = sum(&Slab::bytes);
  for (const auto& dictionary : dictionaries_) bytes += dictionary->bytes();
  return bytes;
}

size_t CellStore::compact(size_t budget_cells) {
  std::vector<Tile*> all(tiles_.size());
  for (size_t i = 0; i < all.size(); ++i) all[i] = &tiles_[i];
  return tensor::compact(all, labels(), budget_cells);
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
  const size_t pieces = sum(&Slab::pieces);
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
  tiles_ = std::move(tiles);
  shed_dead_labels(pieces);
}

void CellStore::graft(const CellStore& other, std::span<const Range> ranges) {
  const auto is_within = [&](const Tile& tile) { return !overlapping(ranges, tile.range).empty(); };
  const size_t pieces = sum(&Slab::pieces);
  std::erase_if(tiles_, is_within);
  for (size_t i = 0; i < other.tiles_.size(); ++i) {
    const Tile& tile = other.tiles_[i];
    if (!is_within(tile)) continue;
    const auto place = std::ranges::lower_bound(tiles_, tile.range, {}, &Tile::range);
    if (dictionaries_ == other.dictionaries_) {
      tiles_.insert(place, tile);
    } else {
      tiles_.insert(place, {.range = tile.range});
      adopt(std::array{Part{tile.range, other.encode(i)}});
    }
  }
  shed_dead_labels(std::max(pieces, sum(&Slab::pieces)));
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
}

void CellStore::keep_times(Times kept) {
  const size_t pieces = sum(&Slab::pieces);
  const std::vector<Labels> labels = this->labels();
  parallel_if_large(pieces, tiles_.size(),
                    [&](size_t i, int /*slot*/) { tiles_[i].keep_times(kept, labels); });
  shed_dead_labels(pieces);
}

// Finding dead labels reads every cell, and shedding them rewrites every cell. So it looks only
// once the labels have doubled or the cells have halved, and sheds only if a third are dead.
void CellStore::shed_dead_labels(size_t pieces_before) {
  const size_t pieces = sum(&Slab::pieces);
  if (pieces == pieces_before) return;
  const std::vector<Labels> old = labels();
  size_t known = 0;
  for (const Labels& mode : old) known += mode.size();
  if (!last_live_) last_live_ = {known, pieces_before};
  auto& [live, most_pieces] = *last_live_;
  most_pieces = std::max(most_pieces, pieces_before);
  if (known < 2 * live && 2 * pieces > most_pieces) return;

  const auto renumberings =
      std::make_shared<const std::vector<Renumbering>>(Renumbering::of(cells().runs(), old));
  live = 0;
  most_pieces = pieces;
  for (const Renumbering& mode : *renumberings) live += mode.named().size();
  if (3 * live <= 2 * known) renumber_labels(old, renumberings);
}

void CellStore::shed_all_dead_labels() {
  const std::vector<Labels> old = labels();
  renumber_labels(
      old, std::make_shared<const std::vector<Renumbering>>(Renumbering::of(cells().runs(), old)));
  last_live_ = {label_count(), sum(&Slab::pieces)};
}

void CellStore::renumber_labels(
    std::span<const Labels> old,
    const std::shared_ptr<const std::vector<Renumbering>>& renumberings) {
  parallel_for(modes(), [&](size_t mode, int /*slot*/) {
    dictionaries_[mode] = std::make_shared<Dictionary>();
    dictionaries_[mode]->add((*renumberings)[mode].keys(old[mode]));
  });
  parallel_for(tiles_.size(), [&](size_t i, int /*slot*/) {
    for (SlabPointer& slab : tiles_[i].slabs) slab = renumbered(*slab, renumberings);
  });
}

std::map<Key, int64_t> CellStore::nonzeros_by_time() const {
  const Labels times = labels().back();
  std::vector<std::map<Key, int64_t>> by_slot(thread_count());
  parallel_if_large(sum(&Slab::pieces), tiles_.size(), [&](size_t i, int slot) {
    for (const SlabPointer& slab : tiles_[i].slabs) {
      for (const auto& [time, count] : slab->nonzeros_by_time(times)) by_slot[slot][time] += count;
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

#include "tensor/cell_store.h"

#include "tensor/digest.h"
#include "tensor/loops.h"
#include "tensor/merge.h"
#include "tensor/renumbering.h"
#include "tensor/run_builder.h"

namespace tidecp::tensor {
namespace {

// Those of the ascending `ranges` that have a position in `range`.
std::span<const Range> overlapping(std::span<const Range> ranges, Range range) {
  return {std::ranges::lower_bound(ranges, range.first, {}, &Range::last),
          std::ranges::upper_bound(ranges, range.last, {}, &Range::first)};
}

}  // namespace

CellStore::CellStore(int modes, Values values) : values_(values), dictionaries_(modes), tiles_(1) {
  check(kMinModes <= modes && modes <= kMaxModes, "a tensor has 3 to 5 modes");
  for (auto& dictionary : dictionaries_) dictionary = std::make_shared<Dictionary>();
}

std::vector<Labels> CellStore::labels() const {
  std::vector<Labels> all(modes());
  std::ranges::transform(dictionaries_, all.begin(), &Dictionary::labels);
  return all;
}

Cells CellStore::cells() const {
  Runs runs;
  for (const Tile& tile : tiles_) runs.insert(runs.end(), tile.runs.begin(), tile.runs.end());
  return {values_, labels(), std::move(runs)};
}

Cells CellStore::cells(Times times) const {
  const Cells all = cells();
  return all.filter([&](const Block& block, size_t i) {
    return times.contains(all.labels().back()[block.index[modes() - 1][i]]);
  });
}

std::vector<CellStore::SlabInfo> CellStore::slabs(size_t tile) const {
  const Labels times = labels().back();
  std::map<Key, int64_t> sums;
  for (const RunPointer& run : tiles_.at(tile).runs) {
    for (const auto& [time, nonzeros] : run->nonzeros_by_time()) sums[times[time]] += nonzeros;
  }
  std::vector<SlabInfo> found;
  for (const auto& [time, sum] : sums)
    found.push_back({{time, time}, sum, tiles_[tile].stamps.at(time)});
  return found;
}

size_t CellStore::changed(size_t tile, Times times, Stamp since) const {
  size_t sum = 0;
  for (const SlabInfo& slab : slabs(tile)) {
    if (times.meets(slab.times) && slab.stamp > since) sum += std::max<int64_t>(slab.nonzeros, 1);
  }
  return sum;
}

int64_t CellStore::nonzeros() const {
  int64_t sum = 0;
  for (const Tile& tile : tiles_) sum += tile.nonzeros();
  return sum;
}

uint64_t CellStore::digest() const {
  uint64_t sum = 0;
  for (const Tile& tile : tiles_) sum += tile.digest;
  return sum;
}

size_t CellStore::bytes() const {
  size_t sum = 0;
  for (const Tile& tile : tiles_) sum += tile.bytes();
  for (const auto& dictionary : dictionaries_) sum += dictionary->bytes();
  return sum;
}

std::vector<Position> CellStore::cuts(size_t tile, size_t pieces, Load load) const {
  return tiles_.at(tile).cuts(pieces, load, labels());
}

void CellStore::recut(std::span<const Range> ranges) {
  if (std::ranges::equal(ranges, tiles_, {}, {}, &Tile::range)) return;
  for (size_t i = 0; i < ranges.size(); ++i) {
    check(ranges[i].first <= ranges[i].last && (i == 0 || ranges[i - 1].last < ranges[i].first),
          "tiles ascend and do not overlap");
  }
  const size_t pieces = cells().pieces();
  const std::vector<Labels> labels = this->labels();
  std::vector<std::vector<Tile>> parts(tiles_.size());
  parallel_if_large(pieces, parts.size(), [&](size_t i, int /*slot*/) {
    const std::span<const Range> within = overlapping(ranges, tiles_[i].range);
    if (!within.empty()) parts[i] = tiles_[i].split(within, labels);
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
  const size_t pieces = cells().pieces();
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
  shed_dead_labels(std::max(pieces, cells().pieces()));
}

Trimmings CellStore::drop_before(Key first_kept, const Trimmings& known) {
  const size_t pieces = cells().pieces();
  const int time = modes() - 1;
  const std::vector<Labels> labels = this->labels();
  const auto is_kept = [&](Index index) { return labels[time][index] >= first_kept; };
  const auto trim = [&](const RunPointer& run) {
    if (const auto found = known.find(run); found != known.end()) return found->second;
    uint64_t lost = 0;
    RunPointer left = rewrite(*run, run->kind(), [&](const Piece& piece) {
      if (is_kept(piece.cell[time])) return true;
      lost += digest_of({&piece, 1}, labels);
      return false;
    });
    return std::pair(std::move(left), lost);
  };
  std::vector<Trimmings> trimmed(tiles_.size() + 1);
  parallel_if_large(pieces, tiles_.size(), [&](size_t i, int /*slot*/) {
    for (RunPointer& run : tiles_[i].runs) {
      if (std::ranges::all_of(run->nonzeros_by_time(), [&](auto at) { return is_kept(at.first); }))
        continue;
      tiles_[i].merges.clear();
      const auto& [left, lost] = trimmed[i][run] = trim(run);
      tiles_[i].digest -= lost;
      run = left;
    }
    std::erase(tiles_[i].runs, nullptr);
  });
  shed_dead_labels(pieces);
  for (size_t i = 0; i < tiles_.size(); ++i) trimmed.back().merge(trimmed[i]);
  return std::move(trimmed.back());
}

// Finding dead labels reads every cell, and shedding them rewrites every cell. So it looks only
// once a good share of the cells has gone, and sheds only if most labels are dead.
void CellStore::shed_dead_labels(size_t pieces_before) {
  std::vector<Renumbering> renumberings;
  const std::vector<Labels> old = labels();
  {
    const Cells all = cells();
    forgotten_ += pieces_before - all.pieces();
    if (forgotten_ <= all.pieces() / 4) return;
    forgotten_ = 0;
    renumberings = Renumbering::of(all.runs(), old);
    size_t known = 0;
    size_t live = 0;
    for (int mode = 0; mode < modes(); ++mode) {
      known += old[mode].size();
      live += renumberings[mode].named().size();
    }
    if (2 * live > known) return;
  }
  parallel_for(modes(), [&](size_t mode, int /*slot*/) {
    dictionaries_[mode] = std::make_shared<Dictionary>();
    dictionaries_[mode]->add(renumberings[mode].keys(old[mode]));
  });
  parallel_for(tiles_.size(), [&](size_t i, int /*slot*/) {
    tiles_[i].merges.clear();
    for (RunPointer& run : tiles_[i].runs) run = renumber(*run, run->kind(), renumberings);
  });
}

std::map<Key, int64_t> CellStore::nonzeros_by_time() const {
  const Cells all = cells();
  parallel_if_large(all.pieces(), all.runs().size(),
                    [&](size_t i, int /*slot*/) { all.runs()[i]->nonzeros_by_time(); });
  std::map<Key, int64_t> sums;
  for (const RunPointer& run : all.runs()) {
    for (const auto& [index, nonzeros] : run->nonzeros_by_time())
      sums[all.labels(modes() - 1)[index]] += nonzeros;
  }
  std::erase_if(sums, [](const auto& sum) { return sum.second == 0; });
  return sums;
}

}  // namespace tidecp::tensor

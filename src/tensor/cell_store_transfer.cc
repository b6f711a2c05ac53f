// How tiles leave and enter a store, in moves and checkpoints.

#include "tensor/cell_store.h"
#include "tensor/compaction.h"
#include "tensor/loops.h"
#include "tensor/merge.h"
#include "tensor/run_builder.h"
#include "tensor/store_policy.h"

namespace tidecp::tensor {
namespace {

// Decoded parts take more memory than stored ones, so each thread has only a few at a time.
constexpr size_t kPartsPerThread = 2;

// Format 1 had one layer, with no stamp.
constexpr uint8_t kFormat = 2;

// Counts to set. Its runs share no cell, and every old count is zero.
struct Layer {
  Stamp stamp;
  Cells cells;
};

struct Encoded {
  double arriving = 0;
  std::vector<Position> recent;
  std::vector<Layer> layers;  // The base and then the young runs of each slab.

  void write(wire::Writer& writer) const {
    writer.put(kFormat);
    writer.put(arriving);
    writer.put(recent);
    writer.put(layers);
  }

  static Encoded read(wire::Reader& reader) {
    const uint32_t format = reader.format("a tile", 1, kFormat);
    Encoded tile{reader.get<double>(), reader.get<std::vector<Position>>()};
    if (!(0 <= tile.arriving && tile.arriving < 0x1p64)) {
      throw Error(Code::kCorrupt, "a tile is malformed");
    }
    tile.layers =
        format == 1 ? std::vector{Layer{0, reader.get<Cells>()}} : reader.get<std::vector<Layer>>();
    return tile;
  }
};

// The cells of one layer that fall in one tile.
struct Arrival {
  size_t tile;
  Stamp stamp;
  Cells cells;  // Only the keys that are kept may enter the dictionaries, so it has no others.
  std::array<std::vector<Index>, kMaxModes> indexes;  // Of those keys in the store.
  std::vector<Slab> slabs;
};

// Cuts `keep` so that each range is within one tile, or within none.
std::vector<Range> cut_at_tiles(Range keep, std::span<const Tile> tiles) {
  std::vector<Range> ranges{keep};
  const auto cut_at = [&](Position first) {
    if (first <= ranges.back().first || first > keep.last) return;
    ranges.back().last = first - 1;
    ranges.push_back({first, keep.last});
  };
  for (const Tile& tile : tiles) {
    cut_at(tile.range.first);
    cut_at(tile.range.last + 1);
  }
  return ranges;
}

void divide(const Layer& layer, const CellStore::Part& part, std::span<const Tile> tiles,
            std::vector<Arrival>& arrivals) {
  const Cells& cells = layer.cells;
  const Labels& times = cells.labels().back();
  const auto is_wanted = [&](Key time) { return part.times.contains(time); };
  const std::vector<Key> named = times.to_vector();
  if (cells.empty() || std::ranges::none_of(named, is_wanted)) return;
  Runs runs = cells.runs();
  if (!std::ranges::all_of(named, is_wanted)) {
    runs = counts_by_time(runs, {&part.times, 1}, times, runs[0]->kind());
    std::erase(runs, nullptr);
  }
  const std::vector<Range> ranges = cut_at_tiles(part.keep, tiles);
  std::map<size_t, Runs> by_range;
  for (const RunPointer& run : runs) {
    for (auto& [i, dealt] : deal(run, ranges, cells.labels())) by_range[i].push_back(dealt);
  }
  for (const auto& [i, dealt] : by_range) {
    const Cells kept(cells.values(), cells.labels(), dealt);
    arrivals.push_back({tile_at(tiles, ranges[i].first), layer.stamp,
                        dealt == cells.runs() ? kept : kept.narrowed()});
  }
}

// The store numbers its labels in another order, so the cells are sorted again: first a table at a
// time, and then by merging those.
void make_slabs(Arrival& arrival, std::span<const Labels> labels) {
  constexpr size_t kBlocksAtOnce = 512;
  const Cells cells = std::move(arrival.cells);
  const Run::Kind kind{cells.modes(), cells.values(), Run::Role::kPassing, arrival.stamp};
  Table sorted(kind.modes);
  Runs runs;
  const auto translate = [&](Table& table) {
    if (std::ranges::count(table.before, 0) != table.size()) {
      throw Error(Code::kCorrupt, "an encoded tile holds changes");
    }
    for (int mode = 0; mode < kind.modes; ++mode) {
      gather(arrival.indexes[mode].data(), table.index[mode], table.index[mode].data());
    }
    sort_and_join(table, sorted);
    runs.push_back(build_run(kind, sorted));
  };
  for (const RunPointer& run : cells.runs()) run->for_each_table(translate, kBlocksAtOnce);

  const Labels& times = cells.labels().back();
  const size_t least = least_divided_cells(cells.pieces());
  const std::vector<Times> groups = times.size() == 1
                                        ? std::vector{Times{times[0], times[0]}}
                                        : group_times(tally_times(runs, labels.back()), least);
  arrival.slabs = slabs_by_time(runs, groups, labels);
}

}  // namespace

size_t CellStore::changed(size_t tile, Times times, Stamp since) const {
  size_t pieces = 0;
  for (const SlabPointer& slab : tiles_.at(tile).slabs_meeting(times)) {
    pieces += count_pieces(slab->since(since));
  }
  return pieces;
}

Bytes CellStore::encode(size_t tile, Times times, std::optional<Stamp> since) const {
  const Tile& from = tiles_.at(tile);
  const std::vector<Labels> labels = this->labels();
  Encoded encoded;
  if (times == Times{} && !since) encoded = {from.arriving, from.recent};
  for (const SlabPointer& slab : from.slabs_meeting(times)) {
    const size_t first = since ? slab->runs().size() - slab->since(*since).size() : 0;
    const size_t based = std::max(first, slab->base().size());
    const std::span all(slab->runs());
    for (const auto runs : {all.subspan(first, based - first), all.subspan(based)}) {
      if (runs.empty()) continue;
      const bool is_ready = runs[0]->kind().is_tight() && times.contains(slab->times);
      Cells cells(values_, labels,
                  is_ready ? Runs(runs.begin(), runs.end())
                           : counts_by_time(runs, {&times, 1}, labels.back(), {modes(), values_}));
      if (!cells.empty()) encoded.layers.push_back({newest_stamp(runs), std::move(cells)});
    }
  }
  return wire::encode(encoded);
}

void CellStore::adopt(std::span<const Part> parts) {
  std::vector<Tile> tiles = tiles_;
  const size_t at_once = kPartsPerThread * thread_count();
  for (size_t first = 0; first < parts.size(); first += at_once) {
    adopt_into(tiles, slice(parts, first, at_once));
  }
  tiles_ = std::move(tiles);
}

void CellStore::adopt_into(std::vector<Tile>& tiles, std::span<const Part> parts) {
  std::vector<Encoded> decoded(parts.size());
  std::vector<std::vector<Arrival>> divided(parts.size());
  parallel_for(parts.size(), [&](size_t i, int /*slot*/) {
    decoded[i] = wire::decode<Encoded>(parts[i].encoded);
    for (const Layer& layer : std::exchange(decoded[i].layers, {})) {
      if (layer.cells.modes() != modes() || layer.cells.values() != values_) {
        throw Error(Code::kCorrupt, "an encoded tile is of another kind of tensor");
      }
      divide(layer, parts[i], tiles, divided[i]);
    }
  });
  std::vector<Arrival> arrivals;
  for (auto& part : divided) std::ranges::move(part, std::back_inserter(arrivals));

  // A snapshot shares the dictionaries with the store that rounds use. Most keys are known, and all
  // threads find those. The others are numbered in order, whatever the threads do.
  parallel_for_locking(arrivals.size() * modes(), [&](size_t item, int /*slot*/) {
    Arrival& arrival = arrivals[item / modes()];
    const int mode = static_cast<int>(item % modes());
    arrival.indexes[mode] = indexes_of(mode, arrival.cells.labels(mode).to_vector());
  });
  parallel_for_locking(modes(), [&](size_t mode, int /*slot*/) {
    for (Arrival& arrival : arrivals) {
      const Labels& keys = arrival.cells.labels()[mode];
      dictionaries_[mode]->add_absent([&](size_t i) { return keys[i]; }, arrival.indexes[mode]);
    }
  });
  const std::vector<Labels> labels = this->labels();
  parallel_for(arrivals.size(), [&](size_t i, int /*slot*/) { make_slabs(arrivals[i], labels); });

  std::vector<Tile*> changed(tiles.size());
  parallel_for(tiles.size(), [&](size_t tile, int /*slot*/) {
    for (size_t i = 0; i < parts.size(); ++i) {
      tiles[tile].inherit_arrivals(decoded[i].arriving, decoded[i].recent, parts[i].keep);
    }
    for (Arrival& arrival : arrivals) {
      if (arrival.tile != tile) continue;
      for (Slab& slab : arrival.slabs) tiles[tile].set(std::move(slab), labels);
      changed[tile] = &tiles[tile];
    }
  });
  std::erase(changed, nullptr);
  tensor::compact(changed, labels, ~size_t{0});
}

}  // namespace tidecp::tensor

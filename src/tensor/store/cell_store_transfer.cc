// How tiles leave and enter a store, in moves and checkpoints.

#include "tensor/columns/loops.h"
#include "tensor/runs/merge.h"
#include "tensor/store/arrival.h"
#include "tensor/store/cell_store.h"
#include "tensor/store/compaction.h"

namespace tidecp::tensor {
namespace {

// Decoded parts take more memory than stored ones, so each thread has only a few at a time.
constexpr size_t kPartsPerThread = 2;

// Format 1 had one layer, with no stamp. Format 2 had no footings, and is still written for a tile
// that needs none, since a node of the last release may read it.
constexpr uint8_t kFormat = 3;

// Which files hold the sealed cells of some positions and times.
struct Footing {
  struct Part {
    uint64_t file;  // Its checksum.
    Times times;
    Range range;

    bool operator==(const Part&) const = default;
  };

  Range range;
  Times times;
  std::vector<Part> parts;

  static Footing of(const Tile& tile, Times times) {
    Footing footing{tile.range, times};
    for (const ExtentPointer& it : tile.extents_meeting(times)) {
      footing.parts.push_back({it->file()->checksum(), it->times(), it->range()});
    }
    return footing;
  }

  // The parts within the positions and times of `other`, in a form that cuts do not change.
  std::vector<Part> within(const Footing& other) const {
    std::vector<Part> clipped;
    for (const Part& it : parts) {
      const Part part{it.file, overlap(it.times, overlap(times, other.times)),
                      overlap(it.range, other.range)};
      if (part.times.first <= part.times.last && part.range.first <= part.range.last)
        clipped.push_back(part);
    }
    std::ranges::sort(clipped, {},
                      [](const Part& it) { return std::tuple(it.file, it.times.first, it.range); });
    std::vector<Part> joined;
    for (const Part& part : clipped) {
      const bool follows = !joined.empty() && joined.back().file == part.file &&
                           joined.back().times == part.times &&
                           joined.back().range.last + 1 == part.range.first;
      (follows ? joined.back() : joined.emplace_back(part)).range.last = part.range.last;
    }
    return joined;
  }
};

// Counts to set. Its runs share no cell. Their old counts are zero, or else those of a footing. A
// store that has the same files there then need not read them, which late rows make it do in full.
struct Layer {
  Stamp stamp;
  Cells cells;
  std::optional<Footing> footing;

  Arrival::OldCounts old_counts_in(const Tile& tile, Times times) const {
    using enum Arrival::OldCounts;
    if (!footing) return kZeros;
    const Footing own = Footing::of(tile, times);
    return own.within(*footing) == footing->within(own) ? kOfExtents : kUnknown;
  }
};

struct Encoded {
  double arriving = 0;
  std::vector<Position> recent;
  std::vector<Layer> layers;  // The base and then the young runs of each slab.

  Bytes encode(const SharedKeys* keys) const {
    wire::Writer writer;
    const bool has_footings =
        std::ranges::any_of(layers, [](const Layer& it) { return it.footing.has_value(); });
    writer.put(has_footings ? kFormat : uint8_t{2});
    writer.put(arriving);
    writer.put(recent);
    writer.put(layers.size());
    for (const Layer& layer : layers) {
      writer.put(layer.stamp);
      layer.cells.write(writer, keys);
      if (has_footings) writer.put(layer.footing);
    }
    return writer.take();
  }

  static Encoded decode(BytesView bytes, const SharedKeys* keys) {
    wire::Reader reader(bytes);
    const uint32_t format = reader.format("a tile", 1, kFormat);
    Encoded tile{reader.get<double>(), reader.get<std::vector<Position>>()};
    if (!(0 <= tile.arriving && tile.arriving < 0x1p64)) {
      throw Error(Code::kCorrupt, "a tile is malformed");
    }
    for (size_t left = format == 1 ? 1 : reader.count(); left > 0; --left) {
      tile.layers.push_back({format == 1 ? 0 : reader.get<Stamp>(), Cells::read(reader, keys)});
      if (format > 2) tile.layers.back().footing = reader.get<std::optional<Footing>>();
    }
    if (!reader.rest().empty()) throw Error(Code::kCorrupt, "bytes are left over");
    return tile;
  }
};

// Leaves out the tile's extents.
Bytes encode_slabs(const Tile& from, const CellStore& store, Times times,
                   std::optional<Stamp> since, const SharedKeys* keys) {
  const std::vector<Labels> labels = store.labels();
  const Run::Kind kind{store.modes(), store.values()};
  Encoded encoded;
  if (times == Times{} && !since) encoded = {from.arriving, from.recent};
  for (const SlabPointer& slab : from.slabs_meeting(times)) {
    const size_t first = since ? slab->runs().size() - slab->since(*since).size() : 0;
    const Footing footing = Footing::of(from, overlap(slab->times, times));
    const bool has_footing = !footing.parts.empty() && first == 0;
    const size_t based = has_footing ? 0 : std::max(first, slab->base().size());
    const std::span all(slab->runs());
    for (const auto runs : {all.subspan(first, based - first), all.subspan(based)}) {
      if (runs.empty()) continue;
      const bool is_ready =
          runs[0]->kind().is_tight() && times.contains(slab->times) && footing.parts.empty();
      Cells cells(kind.values, labels,
                  is_ready ? Runs(runs.begin(), runs.end())
                           : counts_by_time(runs, {&times, 1}, labels.back(), kind,
                                            has_footing ? From::kOldest : From::kZero));
      if (cells.empty()) continue;
      encoded.layers.push_back({newest_stamp(runs), std::move(cells)});
      if (has_footing) encoded.layers.back().footing = footing;
    }
  }
  return encoded.encode(keys);
}

// The extents that meet the times, and may have changes with a stamp after `since`.
Extents changed_extents(const Tile& tile, Times times, std::optional<Stamp> since) {
  Extents extents = tile.extents_meeting(times);
  std::erase_if(extents, [&](const ExtentPointer& it) { return since && it->stamp() <= *since; });
  return extents;
}

}  // namespace

size_t CellStore::changed(size_t tile, Times times, Stamp since) const {
  size_t pieces = count_cells(changed_extents(tiles_.at(tile), times, since));
  for (const SlabPointer& slab : tiles_.at(tile).slabs_meeting(times)) {
    pieces += count_pieces(slab->since(since));
  }
  return pieces;
}

Bytes CellStore::encode(size_t tile, Times times, std::optional<Stamp> since,
                        const SharedKeys* keys) const {
  Tile from = tiles_.at(tile);
  from.load(changed_extents(from, times, since));
  return encode_slabs(from, *this, times, since, keys);
}

Bytes CellStore::encode_unsealed(size_t tile, const SharedKeys* keys) const {
  return encode_slabs(tiles_.at(tile), *this, {}, std::nullopt, keys);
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
    decoded[i] = Encoded::decode(parts[i].encoded, parts[i].keys);
    for (const Layer& layer : std::exchange(decoded[i].layers, {})) {
      if (layer.cells.modes() != modes() || layer.cells.values() != values_) {
        throw Error(Code::kCorrupt, "an encoded tile is of another kind of tensor");
      }
      for (Arrival& arrival :
           Arrival::divide(layer.cells, layer.stamp, parts[i].keep, parts[i].times, tiles, atom_)) {
        arrival.set_old_counts(layer.old_counts_in(tiles[arrival.tile()], parts[i].times));
        divided[i].push_back(std::move(arrival));
      }
    }
  });
  std::vector<Arrival> arrivals;
  for (auto& part : divided) std::ranges::move(part, std::back_inserter(arrivals));

  // A snapshot shares the dictionaries with the store that rounds use. Most keys are known, and all
  // threads find those. The others are numbered in order, whatever the threads do.
  parallel_for_locking(arrivals.size() * modes(), [&](size_t item, int /*slot*/) {
    const int mode = static_cast<int>(item % modes());
    arrivals[item / modes()].find_keys(mode, *dictionaries_[mode]);
  });
  parallel_for_locking(modes(), [&](size_t mode, int /*slot*/) {
    for (Arrival& arrival : arrivals)
      arrival.add_keys(static_cast<int>(mode), *dictionaries_[mode]);
  });
  const std::vector<Labels> labels = this->labels();
  std::vector<std::vector<Slab>> slabs(arrivals.size());
  parallel_for(arrivals.size(),
               [&](size_t i, int /*slot*/) { slabs[i] = arrivals[i].take_slabs(labels.back()); });

  std::vector<Tile*> changed(tiles.size());
  parallel_for(tiles.size(), [&](size_t tile, int /*slot*/) {
    for (size_t i = 0; i < parts.size(); ++i) {
      tiles[tile].inherit_arrivals(decoded[i].arriving, decoded[i].recent, parts[i].keep);
    }
    for (size_t i = 0; i < arrivals.size(); ++i) {
      if (arrivals[i].tile() != tile) continue;
      for (Slab& slab : slabs[i]) tiles[tile].set(arrivals[i].change(), std::move(slab), labels);
      changed[tile] = &tiles[tile];
    }
  });
  std::erase(changed, nullptr);
  tensor::compact(changed, labels, ~size_t{0});
}

}  // namespace tidecp::tensor

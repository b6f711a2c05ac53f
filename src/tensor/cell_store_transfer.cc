// How tiles leave and enter a store, in moves and checkpoints.

#include "tensor/arrival.h"
#include "tensor/cell_store.h"
#include "tensor/compaction.h"
#include "tensor/loops.h"
#include "tensor/merge.h"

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

  Bytes encode(const SharedKeys* keys) const {
    wire::Writer writer;
    writer.put(kFormat);
    writer.put(arriving);
    writer.put(recent);
    writer.put(layers.size());
    for (const Layer& layer : layers) {
      writer.put(layer.stamp);
      layer.cells.write(writer, keys);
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
    }
    if (!reader.rest().empty()) throw Error(Code::kCorrupt, "bytes are left over");
    return tile;
  }
};

}  // namespace

size_t CellStore::changed(size_t tile, Times times, Stamp since) const {
  size_t pieces = 0;
  for (const SlabPointer& slab : tiles_.at(tile).slabs_meeting(times)) {
    pieces += count_pieces(slab->since(since));
  }
  return pieces;
}

Bytes CellStore::encode(size_t tile, Times times, std::optional<Stamp> since,
                        const SharedKeys* keys) const {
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
  return encoded.encode(keys);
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
      std::ranges::move(
          Arrival::divide(layer.cells, layer.stamp, parts[i].keep, parts[i].times, tiles, atom_),
          std::back_inserter(divided[i]));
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
      for (Slab& slab : slabs[i]) tiles[tile].set(std::move(slab), labels);
      changed[tile] = &tiles[tile];
    }
  });
  std::erase(changed, nullptr);
  tensor::compact(changed, labels, ~size_t{0});
}

}  // namespace tidecp::tensor

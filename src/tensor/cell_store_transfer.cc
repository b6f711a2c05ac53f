// How tiles leave and enter a store, in moves and checkpoints.

#include "tensor/cell_store.h"
#include "tensor/loops.h"
#include "tensor/merge.h"
#include "tensor/renumbering.h"
#include "tensor/run_builder.h"

namespace tidecp::tensor {
namespace {

// Decoded parts take more memory than stored ones, so each thread has only a few at a time.
constexpr size_t kPartsPerThread = 2;

constexpr uint8_t kFormat = 2;

struct Encoded {
  double arriving = 0;
  std::vector<Position> recent;
  Cells cells;  // One run, with every old count zero.
  Stamp stamp = 0;

  void write(wire::Writer& writer) const {
    writer.put(kFormat);
    writer.put(arriving);
    writer.put(recent);
    writer.put(cells);
    writer.put(stamp);
  }

  static Encoded read(wire::Reader& reader) {
    const auto format = reader.format("a tile", 1, kFormat);
    Encoded tile{reader.get<double>(), reader.get<std::vector<Position>>(), reader.get<Cells>()};
    if (format > 1) tile.stamp = reader.get<Stamp>();
    if (!(0 <= tile.arriving && tile.arriving < 0x1p64) || tile.cells.runs().size() > 1) {
      throw Error(Code::kCorrupt, "a tile is malformed");
    }
    return tile;
  }
};

// The cells of one part that fall in one tile.
struct Share {
  size_t tile;
  Cells cells;  // Narrowed, so that only the keys that are kept enter the dictionaries.
  std::vector<std::vector<Index>> indexes;
  Stamp stamp;
};

std::vector<Share> divide(const Cells& cells, Range keep, std::span<const Tile> tiles) {
  if (cells.empty()) return {};
  const Run& run = *cells.runs().front();
  run.for_each([](const Piece& piece) {
    if (piece.before != 0) throw Error(Code::kCorrupt, "an encoded tile holds changes");
  });
  // Each range is within one tile, or within none.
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
  std::vector<Share> shares;
  for (auto& [i, dealt] : deal(run, ranges, cells.labels())) {
    shares.push_back({tile_at(tiles, ranges[i].first),
                      Cells(cells.values(), cells.labels(), {std::move(dealt)}).narrowed()});
  }
  return shares;
}

}  // namespace

Bytes CellStore::encode(size_t tile, Times times, std::optional<Stamp> since) const {
  const Tile& from = tiles_.at(tile);
  const Cells all(values_, labels(), from.runs);
  Encoded encoded{.cells =
                      all.filter([&](const Block& block, size_t i) {
                           return times.contains(all.labels().back()[block.index[modes() - 1][i]]);
                         })
                          .merged()};
  for (const auto& [time, stamp] : from.stamps) {
    if (times.contains(time)) encoded.stamp = std::max(encoded.stamp, stamp);
  }
  if (times == Times{} && !since)
    std::tie(encoded.arriving, encoded.recent) = std::tie(from.arriving, from.recent);
  return wire::encode(encoded);
}

void CellStore::adopt(std::span<const Part> parts) {
  std::vector<Tile> tiles = tiles_;
  const size_t at_once = kPartsPerThread * thread_count();
  for (size_t first = 0; first < parts.size(); first += at_once) {
    const auto group = slice(parts, first, at_once);
    std::vector<Encoded> decoded(group.size());
    std::vector<std::vector<Share>> divided(group.size());
    parallel_for(group.size(), [&](size_t i, int /*slot*/) {
      decoded[i] = wire::decode<Encoded>(group[i].encoded);
      const Cells cells = std::move(decoded[i].cells);
      if (cells.modes() != modes() || cells.values() != values_) {
        throw Error(Code::kCorrupt, "an encoded tile is of another kind of tensor");
      }
      const auto is_wanted = [&](const Block& block, size_t k) {
        return group[i].times.contains(cells.labels().back()[block.index[modes() - 1][k]]);
      };
      divided[i] = divide(cells.filter(is_wanted), group[i].keep, tiles);
      for (Share& share : divided[i]) share.stamp = decoded[i].stamp;
    });

    std::vector<Share*> shares;
    for (auto& part : divided) {
      for (Share& share : part) shares.emplace_back(&share)->indexes.resize(modes());
    }
    // A snapshot shares these with the store that rounds use.
    parallel_for_locking(modes(), [&](size_t mode, int /*slot*/) {
      for (Share* share : shares) {
        share->indexes[mode] = dictionaries_[mode]->add(share->cells.labels()[mode].to_vector());
      }
    });
    const std::vector<Labels> labels = this->labels();
    parallel_for(tiles.size(), [&](size_t tile, int /*slot*/) {
      for (size_t i = 0; i < group.size(); ++i) {
        tiles[tile].inherit_arrivals(decoded[i].arriving, decoded[i].recent, group[i].keep);
      }
      for (const Share* share : shares) {
        if (share->tile != tile) continue;
        std::vector<Piece> pieces = translate(*share->cells.runs().front(), share->indexes);
        tiles[tile].add({modes(), values_, true}, pieces, labels, true);
        for (const Key time : share->cells.labels().back().to_vector())
          tiles[tile].stamps[time] = std::max(tiles[tile].stamps[time], share->stamp);
      }
    });
  }
  tiles_ = std::move(tiles);
}

}  // namespace tidecp::tensor

// The hot path of a store: entries become changes.

#include "tensor/cell_store.h"
#include "tensor/loops.h"
#include "tensor/run_builder.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kChunkEntries = 8192;

// Adjacent entries of one batch, and what is learned about them.
struct Chunk {
  const Entries* batch;
  size_t first;
  size_t size;
  std::vector<uint32_t> columns;  // The indexes in each mode, and then the tiles.
  std::vector<size_t> next;       // By tile: how many go there, and later where the next one goes.

  std::span<const Key> keys(int mode) const { return slice(batch->keys[mode], first, size); }
  std::span<uint32_t> indexes(int mode) { return slice(columns, mode * size, size); }
  std::span<uint32_t> tiles() { return indexes(batch->modes()); }
};

std::vector<Chunk> chunks_of(std::span<const Entries> batches, int modes) {
  std::vector<Chunk> chunks;
  for (const Entries& batch : batches) {
    if (!batch.empty() && batch.modes() != modes) {
      throw Error(Code::kInvalid, "entries have {} modes, and the tensor {}", batch.modes(), modes);
    }
    for (size_t first = 0; first < batch.size(); first += kChunkEntries) {
      chunks.push_back({&batch, first, std::min(kChunkEntries, batch.size() - first)});
    }
  }
  return chunks;
}

}  // namespace

// Entries as pieces, grouped by tile, and within a tile in the order given.
struct CellStore::Located {
  Buffer<Piece> pieces;
  std::vector<size_t> starts;

  std::span<Piece> in(size_t tile) {
    return slice(pieces, starts[tile], starts[tile + 1] - starts[tile]);
  }
};

CellStore::Located CellStore::locate(std::span<const Entries> batches) {
  std::vector<Chunk> chunks = chunks_of(batches, modes());
  size_t entries = 0;
  for (const Chunk& chunk : chunks) entries += chunk.size;

  parallel_if_large(entries, chunks.size(), [&](size_t item, int /*slot*/) {
    Chunk& chunk = chunks[item];
    chunk.columns.resize((modes() + 1) * chunk.size);
    chunk.next.resize(tiles_.size());
    const auto tiles = chunk.tiles();
    for (size_t i = 0; i < chunk.size; ++i)
      tiles[i] = tile_at(tiles_, chunk.batch->position(chunk.first + i));
    for (const uint32_t tile : tiles) ++chunk.next[tile];
    for (int mode = 0; mode < modes(); ++mode)
      dictionaries_[mode]->find(chunk.keys(mode), chunk.indexes(mode));
  });
  // New keys are numbered in the order of the entries, whatever the threads do.
  parallel_if_large(entries / 8, modes(), [&](size_t item, int /*slot*/) {
    const int mode = static_cast<int>(item);
    for (Chunk& chunk : chunks)
      dictionaries_[mode]->add_absent(chunk.keys(mode), chunk.indexes(mode));
  });

  Located located{Buffer<Piece>(entries), {0}};
  for (size_t tile = 0, end = 0; tile < tiles_.size(); ++tile) {
    for (Chunk& chunk : chunks) end += std::exchange(chunk.next[tile], end);
    located.starts.push_back(end);
  }
  parallel_if_large(entries, chunks.size(), [&](size_t item, int /*slot*/) {
    Chunk& chunk = chunks[item];
    const auto tiles = chunk.tiles();
    const int modes = this->modes();
    for (size_t i = 0; i < chunk.size; ++i) {
      Piece& piece = located.pieces[chunk.next[tiles[i]]++];
      piece = {{}, 0, chunk.batch->counts[chunk.first + i]};
      for (int mode = 0; mode < modes; ++mode)
        piece.cell[mode] = chunk.columns[mode * chunk.size + i];
    }
  });
  return located;
}

Cells CellStore::apply(std::span<const Entries> batches, Stamp stamp) {
  Located located = locate(batches);
  std::vector<Labels> labels = this->labels();
  Runs changes(tiles_.size());
  parallel_if_large(located.pieces.size(), tiles_.size(), [&](size_t i, int /*slot*/) {
    Tile& tile = tiles_[i];
    const std::span<Piece> pieces = located.in(i);
    tile.arriving *= arrival_decay(!pieces.empty());
    tile.note_arrivals(pieces.size(), [&](uint64_t random) {
      return position_of(pieces[random % pieces.size()].cell, labels);
    });
    changes[i] = tile.add({modes(), values_, true}, pieces, labels);
    if (!changes[i]) return;
    for (const auto& [time, nonzeros] : changes[i]->nonzeros_by_time())
      tile.stamps[labels.back()[time]] = stamp;
  });
  return {values_, std::move(labels), std::move(changes)};
}

}  // namespace tidecp::tensor

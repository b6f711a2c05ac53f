// The hot path of a store: entries become changes.

#include "tensor/columns/loops.h"
#include "tensor/store/cell_store.h"
#include "tensor/store/store_policy.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kChunkEntries = 16384;
constexpr size_t kChunksAhead = 2;

// A tile works on so many entries at a time, or up to twice as many. Each takes 150 bytes then.
constexpr size_t kPartEntries = 32768;
constexpr double kCacheExcess = 1.25;

// Divides a round's entries into *parts*: by their tiles, and in a large round by their sources
// too. The parts of a tile have adjacent numbers.
class PartFinder {
 public:
  // It borrows the tiles, and will be asked for so many positions.
  PartFinder(std::span<const Tile> tiles, size_t positions)
      : tiles_(tiles),
        parts_of_tile_(std::bit_floor(positions / kPartEntries / (tiles.size() + 1) | 1)),
        shift_(64 - std::clamp<int>(std::bit_width(positions / 16), 1, kMostBits)),
        by_prefix_(size_t{1} << (64 - shift_), kSeveral) {
    const Position rest = (Position{1} << shift_) - 1;
    for (uint32_t tile = 0; tile < tiles.size(); ++tile) {
      const Range range = tiles[tile].range;
      const size_t first = (range.first >> shift_) + ((range.first & rest) != 0);
      const size_t end = (range.last >> shift_) + ((range.last & rest) == rest);
      for (size_t prefix = first; prefix < end; ++prefix) by_prefix_[prefix] = tile;
    }
  }

  size_t size() const { return tiles_.size() * parts_of_tile_; }
  size_t first_of(size_t tile) const { return tile * parts_of_tile_; }

  // Throws as tile_at() does.
  Buffer<uint32_t> find(std::span<const Position> positions) const {
    Buffer<uint32_t> numbers(positions.size());
    Buffer<uint32_t> unsure(positions.size());
    size_t count = 0;
    const int shift = shift_;
    for (uint32_t i = 0; i < positions.size(); ++i) {
      unsure[count] = i;
      count += (numbers[i] = by_prefix_[positions[i] >> shift]) == kSeveral;
    }
    for (const uint32_t i : slice(unsure, 0, count)) numbers[i] = tile_at(tiles_, positions[i]);
    for (size_t i = 0; i < numbers.size() && parts_of_tile_ > 1; ++i)
      numbers[i] = first_of(numbers[i]) + (positions[i] >> 32 & (parts_of_tile_ - 1));
    return numbers;
  }

 private:
  static constexpr int kMostBits = 12;
  static constexpr uint32_t kSeveral = UINT32_MAX;  // No one tile has all positions of the prefix.

  const std::span<const Tile> tiles_;
  const size_t parts_of_tile_;
  const int shift_;
  std::vector<uint32_t> by_prefix_;
};

// Adjacent entries of one batch, and what is learned about them.
struct Chunk {
  const PackedEntries* batch;
  size_t first;
  size_t size;

  // The entries by part. The columns below are in this order.
  std::optional<Groups> order;
  std::array<Buffer<Index>, kMaxModes> indexes;
  Buffer<uint64_t> names;
  Buffer<double> counts;

  // The keys that a dictionary lacked, and their places in `indexes`.
  struct Absent {
    Buffer<Key> keys;
    Buffer<uint32_t> places;
  };
  std::array<Absent, kMaxModes> absent;

  KeySpan keys(int mode) const { return batch->keys[mode].all().slice(first, size); }

  void locate(const PartFinder& parts, Atom atom,
              std::span<const std::shared_ptr<Dictionary>> dictionaries);
  void note_absent(int mode);
  void add_absent(int mode, Dictionary& dictionary);

  void prefetch(size_t part, int modes) const {
    const auto fetch = [&]<class T>(const Buffer<T>& column) {
      for (size_t i = order->start(part); i < order->start(part + 1); i += 64 / sizeof(T)) {
        __builtin_prefetch(&column[i]);
      }
    };
    for (int mode = 0; mode < modes; ++mode) fetch(indexes[mode]);
    fetch(names);
    fetch(counts);
  }
};

void Chunk::locate(const PartFinder& parts, Atom atom,
                   std::span<const std::shared_ptr<Dictionary>> dictionaries) {
  const auto in_order = [&]<class T>(const T* column, Buffer<T>& out) {
    out.resize(size);
    gather(column, order->all(), out.data());
  };
  Buffer<uint64_t> sums(size);
  keys(0).hash(0, sums.data());
  Buffer<uint64_t> hashes(size);
  std::ranges::copy(sums, hashes.begin());
  batch->complete_positions(atom, first, hashes);
  order.emplace(parts.find(hashes), parts.size());
  for (int mode = 1; mode < batch->modes(); ++mode) {
    keys(mode).hash(mode, hashes.data());
    std::ranges::transform(sums, hashes, sums.begin(), std::plus());
  }
  in_order(sums.data(), names);
  in_order(&batch->counts[first], counts);
  Buffer<Index> found(size);
  for (int mode = 0; mode < batch->modes(); ++mode) {
    dictionaries[mode]->find(keys(mode), found);
    in_order(found.data(), indexes[mode]);
    note_absent(mode);
  }
}

void Chunk::note_absent(int mode) {
  const Buffer<Index>& found = indexes[mode];
  auto& [new_keys, places] = absent[mode];
  new_keys.resize(std::ranges::count(found, Dictionary::kAbsent));
  if (new_keys.empty()) return;
  places.resize(new_keys.size() + 1);
  for (uint32_t i = 0, count = 0; i < size; ++i) {
    places[count] = i;
    count += found[i] == Dictionary::kAbsent;
  }
  const KeySpan all = keys(mode);
  for (size_t k = 0; k < new_keys.size(); ++k) new_keys[k] = all[order->all()[places[k]]];
}

void Chunk::add_absent(int mode, Dictionary& dictionary) {
  const auto [new_keys, places] = std::exchange(absent[mode], {});
  Buffer<Index> added(new_keys.size());
  dictionary.add_new(new_keys, added);
  for (size_t k = 0; k < added.size(); ++k) indexes[mode][places[k]] = added[k];
}

std::vector<Chunk> chunks_of(std::span<const PackedEntries> batches, int modes) {
  std::vector<Chunk> chunks;
  for (const PackedEntries& batch : batches) {
    if (!batch.empty() && batch.modes() != modes) {
      throw Error(Code::kInvalid, "entries have {} modes, and the tensor {}", batch.modes(), modes);
    }
    for (size_t first = 0; first < batch.size(); first += kChunkEntries) {
      chunks.push_back({&batch, first, std::min(kChunkEntries, batch.size() - first)});
    }
  }
  return chunks;
}

// Fills the table with a part's entries in the order given, and returns their names.
Buffer<uint64_t> collect(std::span<const Chunk> chunks, size_t part, Table& table) {
  size_t rows = 0;
  for (const Chunk& chunk : chunks) rows += (*chunk.order)[part].size();
  table.resize(rows);
  std::ranges::fill(table.before, 0);
  Buffer<uint64_t> names(rows);
  size_t row = 0;
  for (const Chunk& chunk : chunks) {
    if (&chunk + kChunksAhead <= &chunks.back()) (&chunk)[kChunksAhead].prefetch(part, table.modes);
    const size_t size = (*chunk.order)[part].size();
    const auto copy = [&](const auto& from, auto& to) {
      std::copy_n(from.begin() + chunk.order->start(part), size, to.begin() + row);
    };
    for (int mode = 0; mode < table.modes; ++mode) copy(chunk.indexes[mode], table.index[mode]);
    copy(chunk.counts, table.after);
    copy(chunk.names, names);
    row += size;
  }
  return names;
}

}  // namespace

Cells CellStore::apply(std::span<const Entries> batches, Stamp stamp) {
  std::vector<PackedEntries> packed(batches.size());
  size_t entries = 0;
  for (const Entries& batch : batches) entries += batch.size();
  parallel_if_large(entries, batches.size(),
                    [&](size_t i, int /*slot*/) { packed[i] = PackedEntries(batches[i]); });
  return apply(packed, stamp);
}

Cells CellStore::apply(std::span<const PackedEntries> batches, Stamp stamp) {
  std::vector<Chunk> chunks = chunks_of(batches, modes());
  size_t entries = 0;
  for (const Chunk& chunk : chunks) entries += chunk.size;
  if (entries > 0 && tiles_.empty()) throw Error(Code::kInvalid, "there is no tile here");

  const PartFinder finder(tiles_, entries);
  parallel_if_large(entries, chunks.size(), [&](size_t i, int /*slot*/) {
    chunks[i].locate(finder, atom_, dictionaries_);
  });
  // New keys get the same indexes, whatever the threads do.
  parallel_if_large(entries / 64, modes(), [&](size_t mode, int /*slot*/) {
    for (Chunk& chunk : chunks) chunk.add_absent(static_cast<int>(mode), *dictionaries_[mode]);
  });

  std::vector<Labels> labels = this->labels();
  std::vector<Runs> changes(tiles_.size());
  std::vector<Tile> tiles = tiles_;  // A look-up in a file may fail.
  // Tiles share the cache by their arrivals. Those shift, so their tables may come to more.
  const double all_arriving = 1 + entries + arrival_decay(true) * sum(&Tile::arriving);
  const bool has_too_much = cached_bytes() > kCacheExcess * cache_bytes_;
  // All tiles come to need a table in the same round, so those of a large store take turns.
  const double rebuilt = unsealed() + std::min(cache_bytes_ / CountTable::kBytesPerCell,
                                               kStorePolicy.table_growth * nonzeros());
  const size_t turns =
      1 + rebuilt / (kStorePolicy.rebuilt_cells + kStorePolicy.rebuilt_cells_per_entry * entries);
  ++applies_;
  parallel_if_large(entries, tiles.size(), [&](size_t i, int /*slot*/) {
    Tile& tile = tiles[i];
    const size_t first = finder.first_of(i);
    const size_t end = finder.first_of(i + 1);
    size_t arrived = 0;
    for (const Chunk& it : chunks) arrived += it.order->start(end) - it.order->start(first);
    tile.arriving *= arrival_decay(arrived > 0);
    const size_t cache_bytes =
        cache_bytes_ * std::min(1.0, (tile.arriving + arrived) / all_arriving);
    if (has_too_much && tile.counts.bytes() > cache_bytes) tile.counts.drop();
    const Run::Kind kind{modes(), values_, Run::Role::kYoung, stamp};
    Table table(modes());
    for (size_t part = first; part < end; ++part) {
      const Buffer<uint64_t> names = collect(chunks, part, table);
      tile.note_arrivals(table.size(), [&](uint64_t random) {
        return position_of(table.cell(random % table.size()), labels, atom_);
      });
      std::ranges::move(tile.change(Tile::Change::kAdd, table, names, kind, labels, cache_bytes,
                                    (i + applies_) % turns == 0),
                        std::back_inserter(changes[i]));
    }
  });
  tiles_ = std::move(tiles);
  Runs all;
  for (Runs& runs : changes) std::ranges::move(runs, std::back_inserter(all));
  return {values_, std::move(labels), std::move(all)};
}

}  // namespace tidecp::tensor

#pragma once

#include "tensor/cells/cells.h"
#include "tensor/store/tile.h"

namespace tidecp::tensor {

// Cells from another store on their way into one tile. Their indexes mean other keys there, so they
// are numbered, sorted and packed again. Call the methods in their order.
class Arrival {
 public:
  // What the cells' old counts are: all zeros, those of the tile's extents, or of no use.
  enum class OldCounts : uint8_t { kZeros, kOfExtents, kUnknown };

  // The cells of `cells` that lie in `keep` and `times`, as an arrival for each tile that gets any.
  // Their runs share no cell. Throws kInvalid if one of those cells lies in no tile.
  static std::vector<Arrival> divide(const Cells& cells, Stamp stamp, Range keep, Times times,
                                     std::span<const Tile> tiles, Atom atom);

  size_t tile() const { return tile_; }
  void set_old_counts(OldCounts old_counts) { old_counts_ = old_counts; }

  // How its slabs are to be set.
  Tile::Change change() const {
    return old_counts_ == OldCounts::kOfExtents ? Tile::Change::kSetAbove : Tile::Change::kSet;
  }

  // Different modes may take these two steps at the same time.
  void find_keys(int mode, const Dictionary& dictionary);
  void add_keys(int mode, Dictionary& dictionary);

  // Slabs that have only a base. `times` are the store's labels in the last mode. Throws kCorrupt
  // if an old count should be zero, and is not.
  std::vector<Slab> take_slabs(const Labels& times);

 private:
  // What is known about the labels of one mode that the cells name.
  struct Mode {
    std::vector<Index> named;
    std::vector<Index> indexes;  // In the store, of each that is named.
    Buffer<uint64_t> terms;      // By the arrival's own index, as in digest_term().
  };

  struct Bin {
    int64_t pieces = 0;
    uint64_t digest = 0;
  };

  Arrival(size_t tile, Stamp stamp, Cells cells, bool names_all);

  // Adds the table's cells to the bins, which go by the arrival's own index.
  void tally(const Table& table, std::span<Bin> bins) const;

  size_t tile_;
  Stamp stamp_;
  Cells cells_;
  OldCounts old_counts_ = OldCounts::kZeros;
  std::array<Mode, kMaxModes> modes_;
};

}  // namespace tidecp::tensor

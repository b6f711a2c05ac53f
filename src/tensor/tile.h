#pragma once

#include <map>
#include <span>

#include "base/key.h"
#include "tensor/cells.h"
#include "tensor/run.h"
#include "tensor/times.h"

namespace tidecp::tensor {

enum class Load : uint8_t { kStored, kArriving };

// The cells of one range of positions. A value, whose copies share their runs. Where a method takes
// labels, they are those of each mode of the tile's store.
struct Tile {
  // A merge of the runs from `first` to before `end` that is under way. See compaction.cc.
  struct Merge {
    size_t first;
    size_t end;
    size_t segment_pieces;
    std::vector<Tuple> bounds;  // Where each segment starts, and where the last ends.
    Runs made;                  // The segments so far. One that came out empty is null.

    size_t segments_left() const { return bounds.size() - 1 - made.size(); }
  };

  Range range;
  Runs runs;            // Oldest first.
  double arriving = 0;  // Entries applied, each weighing less with every later CellStore::apply.
  std::vector<Position> recent;  // A sample of their positions, drawn by that weight.
  uint64_t digest = 0;           // The sum of cell_digest() over the cells.
  std::vector<Merge> merges;     // In the order of their runs. Whoever rewrites runs must clear it.
  std::map<Key, Stamp> stamps;   // Of the newest change to each time.

  int64_t nonzeros() const;
  size_t bytes() const;

  // Adds pieces that each go from zero to an amount, in any order, and uses them as scratch space.
  // Returns the new run, or null if nothing changed.
  RunPointer add(Run::Kind kind, std::span<Piece> pieces, std::span<const Labels> labels,
                 bool sets = false);

  // Adds to `arriving`. draw(n) gives the position of one of the entries, for a random number n.
  void note_arrivals(double entries, absl::FunctionRef<Position(uint64_t)> draw);

  // Adds those of another tile's arrivals that fell both in this tile and in `part`.
  void inherit_arrivals(double entries, std::span<const Position> sample, Range part);

  // Takes on the cells and arrivals of a tile within this range. It has none of those cells yet.
  void join(const Tile& part);

  // A tile for each of these ascending ranges, which overlap this one, with what lies in both. It
  // reads the cells once, however many ranges there are.
  std::vector<Tile> split(std::span<const Range> ranges, std::span<const Labels> labels) const;

  // See CellStore::cuts.
  std::vector<Position> cuts(size_t pieces, Load load, std::span<const Labels> labels) const;
};

// Which of these ascending tiles holds the position. Throws kInvalid if none does.
size_t tile_at(std::span<const Tile> tiles, Position position);

Position position_of(const Tuple& cell, std::span<const Labels> labels);

// The run's pieces that lie in each of these ascending ranges, for the ranges that have any.
std::map<size_t, RunPointer> deal(const Run& run, std::span<const Range> ranges,
                                  std::span<const Labels> labels);

}  // namespace tidecp::tensor

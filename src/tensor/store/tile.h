#pragma once

#include <map>
#include <span>

#include "base/key.h"
#include "tensor/cells/cells.h"
#include "tensor/files/extent.h"
#include "tensor/runs/digest.h"
#include "tensor/store/count_cache.h"
#include "tensor/store/slab.h"
#include "tensor/store/store_policy.h"

namespace tidecp::tensor {

enum class Load : uint8_t { kStored, kArriving };

// The cells of one range of positions: the sum of its extents, which lie in files, and of its
// slabs, which lie in memory. A value, whose copies share both. Where a method takes labels or an
// atom, they are those of the tile's store.
struct Tile {
  // With kSetAbove the old counts that are given are those of the extents. Otherwise they are zero.
  enum class Change : uint8_t { kAdd, kSet, kSetAbove };

  Range range;
  std::vector<SlabPointer> slabs;  // By their times, which do not overlap.
  uint64_t rounds = 0;             // How often entries were added.
  double arriving = 0;  // Entries applied, each weighing less with every later CellStore::apply.
  std::vector<Position> recent;  // A sample of their positions, drawn by that weight.
  Extents extents;               // They share no cell.
  CountCache counts;

  // Those of the slabs. Where runs share a cell, the older comes first.
  Runs unsealed_runs() const;
  Extents extents_meeting(Times times) const;
  std::span<const SlabPointer> slabs_meeting(Times times) const;

  // Adds up something that each slab knows, as in sum(&Slab::bytes).
  template <class Figure>
  auto sum(Figure figure) const {
    std::decay_t<std::invoke_result_t<Figure, const Slab&>> total = 0;
    for (const SlabPointer& slab : slabs) total += std::invoke(figure, *slab);
    return total;
  }

  // The extents' totals, and then sums over both the extents and the slabs.
  Totals sealed() const;
  int64_t nonzeros() const {
    return static_cast<int64_t>(sealed().nonzeros) + sum(&Slab::nonzeros);
  }
  uint64_t digest() const { return sealed().digest + sum(&Slab::digest); }
  double energy() const { return sealed().energy + sum(&Slab::energy); }
  size_t pieces() const { return sealed().nonzeros + sum(&Slab::pieces); }

  // See StorePolicy::busy_share.
  bool is_busy(const Slab& slab) const {
    return rounds - slab.busy_at <= kStorePolicy.quiet_rounds;
  }

  // See Slab::cancels.
  bool cancels(const Slab& slab) const;

  // Moves the cells of some of the extents into the slabs.
  void load(const Extents& some);

  // Loads the extents under the slabs that cancel, since only a merge makes those exact again.
  void load_cancelled();

  // Puts extents in the place of all cells in `times`, and keeps the changes after their stamp.
  void seal(const Extents& fresh, Times times, Stamp stamp, std::span<const Labels> labels);

  // The last time of an extent that only one of two tiles has.
  std::optional<Key> last_time_filed_unlike(const Tile& other) const;

  // See CellStore::take_files_of. Returns false, with no effect, if that would change the cells.
  bool take_files_of(const Tile& copy, std::span<const RunPointer> changes,
                     std::span<const Labels> labels);

  // Adds to or sets the counts of a table's cells, whose order is
  // any. `names` are theirs, as in cell_digest(). Returns the new runs, of which some may be null.
  // A new CountTable may take `cache_bytes`. Unless it `may_rebuild`, it makes none and merges no
  // runs, either of which takes as long as the bin is large.
  Runs change(Change how, const Table& table, std::span<const uint64_t> names, Run::Kind kind,
              std::span<const Labels> labels, size_t cache_bytes = 0, bool may_rebuild = true);

  // Sets the counts of the cells of a slab that has only a base.
  void set(Change how, Slab slab, std::span<const Labels> labels);

  // Puts these, which lie within its times, in the place of a slab.
  void replace(size_t slab, std::vector<Slab> others);

  // See CellStore::keep_times.
  void keep_times(Times kept, std::span<const Labels> labels);

  // Adds to `arriving`. draw(n) gives the position of one of the entries, for a random number n.
  void note_arrivals(double entries, absl::FunctionRef<Position(uint64_t)> draw);

  // Adds those of another tile's arrivals that fell both in this tile and in `part`.
  void inherit_arrivals(double entries, std::span<const Position> sample, Range part);

  // Takes on the cells and arrivals of a tile within this range. It has none of those cells yet.
  void join(const Tile& part);

  // A tile for each of these ascending ranges, which overlap this one, with what lies in both. It
  // reads the cells once, however many ranges there are.
  std::vector<Tile> split(std::span<const Range> ranges, std::span<const Labels> labels,
                          Atom atom) const;

  // See CellStore::cuts.
  std::vector<Position> cuts(size_t pieces, Load load, std::span<const Labels> labels,
                             Atom atom) const;
};

// Which of these ascending tiles holds the position. Throws kInvalid if none does.
size_t tile_at(std::span<const Tile> tiles, Position position);

// Cuts `whole` where any of these ascending ranges starts or ends.
std::vector<Range> cut_at(Range whole, std::span<const Range> ranges);

// The run's pieces that lie in each of these ascending ranges, for the ranges that have any.
// If one has them all, it gets the run itself.
std::map<size_t, RunPointer> deal(const RunPointer& run, std::span<const Range> ranges,
                                  std::span<const Labels> labels, Atom atom);

}  // namespace tidecp::tensor

#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "tensor/cells/cells.h"
#include "tensor/entries/packed_entries.h"
#include "tensor/store/tile.h"

namespace tidecp::tensor {

class Renumbering;

// The cells of one node's tiles. It is a value: a copy is a cheap snapshot, which another thread
// may read while the original changes, and which may itself be changed, as after a rollback.
// Methods that take long run on all threads.
//
// Its *sealed* cells stay in files, which it keeps open. A method that cannot read one throws that
// Error, and has no effect on the cells.
class CellStore {
 public:
  // The cells of an encoded tile whose positions lie in `keep`.
  struct Part {
    Range keep;
    BytesView encoded;
    Times times{};
    const SharedKeys* keys = nullptr;  // If it was encoded with them.
  };

  struct Found {
    std::vector<Key> keys;
    double count = 0;

    bool operator==(const Found&) const = default;
  };

  // Starts with one tile, which covers all positions.
  CellStore(int modes, Values values, Atom atom = Atom::kFibre);

  int modes() const { return static_cast<int>(dictionaries_.size()); }
  Values values() const { return values_; }
  Atom atom() const { return atom_; }

  // Adds the entries, and returns what changed, each cell once. Throws kInvalid, with no effect on
  // the cells, if an entry lies in no tile or has the wrong number of modes.
  Cells apply(std::span<const PackedEntries> batches, Stamp stamp = 0);
  Cells apply(std::span<const Entries> batches, Stamp stamp = 0);
  Cells apply(const Entries& batch, Stamp stamp = 0) { return apply(std::span(&batch, 1), stamp); }

  // Lets apply() keep about this much memory for the counts of the open bin. At first
  // there is none, which suits a store that gets few entries.
  void set_cache_bytes(double bytes) { cache_bytes_ = bytes; }
  size_t cached_bytes() const;

  // Merges the runs that most need it, and starts no merge once it has rewritten `budget_cells`.
  // Returns how many it rewrote. Call it after each apply(), with some ten times the entries.
  size_t compact(size_t budget_cells);

  // Has compact() keep later changes apart from those up to `stamp`, except in a slab's base. A
  // merged run has the newest stamp, so a save would write all of its cells again.
  void note_saved(Stamp stamp) { saved_ = stamp; }

  // Holds exactly these tiles from now on, and forgets the cells outside them. The ranges are
  // ascending and do not overlap. A tile whose range stays the same costs nothing.
  void recut(std::span<const Range> ranges);

  // Forgets the cells of other times, and frees their memory. Large bins cost nothing to drop.
  void keep_times(Times kept);
  void drop_before(Key first_kept) { keep_times({.first = first_kept}); }

  // Forgets the labels that no cell names, which otherwise happens only once they are many.
  // It reads every cell, except those of the files that it has whole.
  void shed_all_dead_labels();

  // Takes on the cells of a file that lie in the tiles, in these ascending ranges and in `times`.
  // It has no cell there yet. The file holds the changes up to `stamp`. Throws kCorrupt if the file
  // is of another kind of tensor. It takes on all of the file's labels. It reads only those, and
  // the pages that a range's end cuts, unless the file has other times too.
  void attach(std::shared_ptr<const CellFile> file, std::span<const Range> ranges, Times times,
              Stamp stamp);

  // The same, but the cells go into memory, with only the labels that their pages name. That is far
  // cheaper for a small part of a file.
  void read_in(const std::shared_ptr<const CellFile>& file, std::span<const Range> ranges,
               Times times, Stamp stamp);

  // Frees the cells that a file has, and uses the file in their place. It was written from a copy
  // of this store that had the changes up to `stamp`, and `window` are the times that were kept
  // since. Throws kConflict, with no effect, if the swap would change the cells' digest. It leaves
  // alone what lies outside the file's tiles, and the tiles that use the file already.
  void seal(std::shared_ptr<const CellFile> file, Stamp stamp, Times window = {});

  // Lets a copy of this store do the work of seal() and load(), and then takes over the outcome.
  // `changes` are the runs that apply() has returned since the copy was made, oldest first. It
  // reads no file, and its cost follows those changes. A tile that has changed in any other way is
  // left.
  struct Taken {
    size_t swapped = 0;  // Both count tiles.
    size_t left = 0;
  };
  Taken take_files_of(const CellStore& copy, std::span<const RunPointer> changes);

  // These read some extents into memory, and drop them. The first takes those that meet the times.
  void load(Times times);
  void load_if(absl::FunctionRef<bool(const Extent&)> is_due);

  // Each file that holds some of the cells, once.
  std::vector<std::shared_ptr<const CellFile>> files() const;

  // The pieces in memory, in the slabs that meet these times.
  size_t unsealed(Times times = {}) const;

  // About how many cells encode() would write. Zero only if none changed after `since`.
  size_t changed(size_t tile, Times times, Stamp since) const;

  // A tile's cells with their keys, which any node can adopt. Given `since`, it is an *overlay*:
  // the present counts of at least those cells that changed under a later stamp. Only the whole of
  // a tile carries its arriving load. `keys` must be of at least cells_of(tile, times).
  Bytes encode(size_t tile, Times times = {}, std::optional<Stamp> since = {},
               const SharedKeys* keys = nullptr) const;

  // The same for a tile without its extents, which whoever adopts it must attach first.
  Bytes encode_unsealed(size_t tile, const SharedKeys* keys = nullptr) const;

  // Sets the counts of the cells of encoded tiles, one part after another, and adds their arriving
  // load. Throws, with no effect on the cells,
  // kCorrupt for bad bytes, and kInvalid if a kept cell lies in no tile.
  void adopt(std::span<const Part> parts);

  // Within `ranges`, holds the tiles of `other` in place of its own. The ranges ascend, and cut no
  // tile of either. It copies no cells if one store is a copy of the other, with the same labels.
  void graft(const CellStore& other, std::span<const Range> ranges);

  // A store with the same tiles and labels, and no cells. Once it has adopted some, join() adds
  // them to this one without a copy. This one has none of them yet, and has been neither recut nor
  // grafted, nor has it dropped cells.
  CellStore blank() const;
  void join(const CellStore& other);

  // In the order of their ranges.
  const std::vector<Tile>& tiles() const { return tiles_; }

  // Ascending positions, each to be the first of a new tile, that split a tile into `pieces` of
  // about equal load. They fall between slices unless a slice is heavy. There may be fewer.
  std::vector<Position> cuts(size_t tile, size_t pieces, Load load) const;

  // It shares the runs, except those of small bins that lie beside others outside `times`.
  Cells cells(Times times = {}) const { return cells_of(tiles_, times); }
  Cells cells_of(size_t tile, Times times = {}) const {
    return cells_of({&tiles_.at(tile), 1}, times);
  }
  Cells cells_of(std::span<const Tile> tiles, Times times = {}) const;

  // The `limit` cells with the largest counts, largest first, among those whose key in every mode
  // is one of wanted[mode]. A list that is empty or missing allows any key; for mode 0 that means
  // reading every cell.
  //
  // Given `after`, it is instead the first such cells whose keys come after those, in that order.
  // Given `admits`, which any thread may call, it takes only the cells whose keys pass that too.
  using Admits = std::function<bool(std::span<const Key>)>;
  std::vector<Found> find(std::span<const std::vector<Key>> wanted, size_t limit,
                          const std::optional<std::vector<Key>>& after = {},
                          const Admits& admits = {}) const;

  // The keys of each mode by index, and the indexes of some keys, or Dictionary::kAbsent.
  std::vector<Labels> labels() const;
  size_t label_count() const;  // In all modes.
  std::vector<Index> indexes_of(int mode, std::span<const Key> keys) const;

  int64_t nonzeros() const;
  double energy() const;
  size_t bytes() const;  // Of memory, with the dictionaries and the cache.

  // While counts are whole, the sum of the digests of all that was applied.
  uint64_t digest() const;

  // For each key of the last mode that has any.
  std::map<Key, int64_t> nonzeros_by_time() const;

 private:
  template <class Figure>
  auto sum(Figure figure) const {
    std::decay_t<std::invoke_result_t<Figure, const Tile&>> total = 0;
    for (const Tile& tile : tiles_) total += std::invoke(figure, tile);
    return total;
  }

  Extents extents() const;
  Runs unsealed_runs() const;

  // The parts of the ranges that each lie in a tile, and in which the file has pages.
  std::vector<Range> parts_to_attach(const CellFile& file, std::span<const Range> ranges) const;
  BindingPointer bind(std::shared_ptr<const CellFile> file, Stamp stamp);
  void attach_parts(const BindingPointer& binding, std::span<const Range> parts, Times times);

  // Takes on extents that have other labels, and that each lie within a tile.
  void add_extents(const Extents& foreign, const std::vector<Labels>& their_labels);

  // Gives the extents of one file one binding, since each costs memory, and time in every pass.
  static void share_bindings(std::span<Tile> tiles);

  void adopt_into(std::vector<Tile>& tiles, std::span<const Part> parts);
  // Holds these tiles from now on, and sheds the dead labels if that is due.
  void replace_tiles(std::vector<Tile> tiles);
  void shed_dead_labels(size_t pieces_before);
  void renumber_labels(std::span<const Labels> old,
                       const std::shared_ptr<const std::vector<Renumbering>>& renumberings);

  Values values_;
  Atom atom_;
  std::vector<std::shared_ptr<Dictionary>> dictionaries_;
  std::vector<Tile> tiles_;
  double cache_bytes_ = 0;
  size_t applies_ = 0;
  Stamp saved_ = 0;

  // When every label was last known to be live: how many there were, and how many pieces.
  std::optional<std::pair<size_t, size_t>> last_live_;
};

}  // namespace tidecp::tensor

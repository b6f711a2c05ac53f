#pragma once

#include "tensor/labels/labels.h"
#include "tensor/runs/run.h"

namespace tidecp::tensor {

// What a tile holds in memory of one large time bin, or of some adjacent small ones. That is the
// sum of a *base* of tight runs, which share no cell, and of the *young* runs that changed it
// since. A cell's oldest piece starts from its count in the tile's extents, which is zero if they
// lack it.
class Slab {
 public:
  explicit Slab(Times times) : times(times) {}

  Times times;           // No cell lies outside them.
  uint64_t digest = 0;   // The sum of cell_digest() over the cells.
  uint64_t busy_at = 0;  // The last of its tile's rounds in which it was busy.
  uint64_t ticket = 0;   // See CountCache.

  const Runs& runs() const { return runs_; }  // Oldest first.
  std::span<const RunPointer> base() const { return std::span(runs_).first(based_); }
  std::span<const RunPointer> young() const { return std::span(runs_).subspan(based_); }

  // The newest of the young runs, as far back as all are fresh.
  std::span<const RunPointer> fresh() const;

  // The newest of the young runs, as far back as they are next to nothing of the slab. A merge of
  // the whole slab leaves them apart, since a merged run has the stamp of its newest change. After
  // a save, all of its cells would then be saved again, or looked up in the new file.
  std::span<const RunPointer> late() const;

  // The first run that has a later stamp, and all after it.
  std::span<const RunPointer> since(Stamp stamp) const;

  int64_t nonzeros() const { return totals_.nonzeros; }
  double energy() const { return totals_.energy; }
  size_t bytes() const { return totals_.bytes; }
  size_t pieces() const { return totals_.pieces; }

  // Whether later runs have taken back so much that the rest is lost in their rounding.
  // `beneath` is the energy of the extents under the slab.
  bool cancels(double beneath = 0) const;

  // Adds a run as the newest, unless it is null. A tight one goes before any young one.
  void add(RunPointer run);

  // Leaves only the oldest runs.
  void truncate(size_t runs);

  // Merges all runs from the oldest fresh one on into one with a filter, and the late into another.
  void merge_fresh();

  // Takes on the cells of another slab. It has none of them yet.
  void join(const Slab& other);

  // For each time that has pieces.
  std::map<Key, int64_t> nonzeros_by_time(const Labels& labels) const;

 private:
  struct Totals {
    int64_t nonzeros = 0;
    double energy = 0;
    double withdrawn = 0;  // By the runs whose energy is negative.
    size_t bytes = 0;
    size_t pieces = 0;

    void add(const Run& run);
  };

  Runs runs_;
  size_t based_ = 0;
  Totals totals_;
};

using SlabPointer = std::shared_ptr<const Slab>;

Stamp newest_stamp(std::span<const RunPointer> runs);

// What the runs add to the nonzeros of each time that they name. `labels` are those of that mode.
std::map<Key, int64_t> tally_times(std::span<const RunPointer> runs, const Labels& labels);

// Groups adjacent times so that a group has `least_cells`, or is followed by a time that has.
std::vector<Times> group_times(const std::map<Key, int64_t>& cells, size_t least_cells);

// For each of the ascending groups, a run of the cells that lie in it, or null. Each piece goes
// to the cell's newest count, even if that changes nothing.
enum class From : uint8_t { kZero, kOldest };
Runs counts_by_time(std::span<const RunPointer> runs, std::span<const Times> groups,
                    const Labels& labels, Run::Kind kind, From from = From::kOldest);

// The same as slabs with only a base, for the groups that have any cells.
std::vector<Slab> slabs_by_time(std::span<const RunPointer> runs, std::span<const Times> groups,
                                std::span<const Labels> labels);

}  // namespace tidecp::tensor

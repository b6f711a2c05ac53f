#pragma once

#include <absl/functional/function_ref.h>

#include <cmath>
#include <memory>
#include <span>
#include <vector>

#include "base/wire.h"
#include "tensor/columns/block.h"
#include "tensor/columns/values.h"
#include "tensor/entries/entries.h"
#include "tensor/labels/dictionary.h"

namespace tidecp::tensor {

struct LabelSet;
class SharedKeys;
class Subset;
using Subsets = std::array<const Subset*, kMaxModes>;  // By mode. Null stands for all labels.

class Run;
using Runs = std::vector<std::shared_ptr<const Run>>;

class Extent;
using Extents = std::vector<std::shared_ptr<const Extent>>;

// A sparse tensor, or changes to one: the sum of some runs and extents, with the labels that their
// indexes stand for. It is the input of the kernels. Cheap to copy, and any thread may read a copy.
//
// A cell that changed several times may have a *piece* in several runs, and its value is their
// sum. That is all that linear kernels need. Use merged() to see each cell once.
//
// The cells of extents are *sealed*: they lie in files, so whatever reads them may throw an Error.
class Cells {
 public:
  using Visitor = absl::FunctionRef<void(const Block& block, int slot)>;

  Cells() : Cells(kMinModes, Values::kLog1p) {}
  Cells(int modes, Values values) : values_(values), labels_(modes) {}
  // Where runs share a cell, the older comes first. Extents are older still, and share none.
  Cells(Values values, std::vector<Labels> labels, Runs runs, Extents extents = {});

  // The tensor that holds just these entries.
  static Cells of(const Entries& entries, Values values);

  // The sum of `parts`, oldest first; there must be at least one. Parts from one store share their
  // runs with the result. Any others, such as those from other nodes or from before the store shed
  // its dead labels, are indexed anew, which reads them all.
  static Cells concat(std::span<const Cells> parts);
  void append(const Cells& later);

  int modes() const { return static_cast<int>(labels_.size()); }
  Values values() const { return values_; }
  bool empty() const { return runs_.empty() && extents_.empty(); }

  const Extents& extents() const { return extents_; }
  const Runs& unsealed_runs() const { return runs_; }
  const Runs& runs() const {
    check(extents_.empty(), "the runs are all of the cells");
    return runs_;
  }

  // With the same labels: the extents alone, the runs alone, and everything as runs.
  Cells sealed() const { return {values_, labels_, {}, extents_}; }
  Cells unsealed() const { return {values_, labels_, runs_}; }
  Cells loaded() const;

  // A *part* is an extent or a run. This calls the visitor with a part's pieces, as runs that last
  // only for the call and need not be sorted.
  size_t parts() const { return extents_.size() + runs_.size(); }
  void read_part(size_t part, absl::FunctionRef<void(const Run&)> visitor) const;

  // Keys by index, in no particular order. Unless narrowed, it has keys that no cell names.
  const Labels& labels(int mode) const { return labels_[mode]; }
  const std::vector<Labels>& labels() const { return labels_; }

  size_t label_count() const;  // In all modes.

  // The indexes that some cell names, ascending.
  std::vector<Index> named(int mode) const;
  std::vector<std::vector<Index>> named() const;  // For each mode, in one pass.

  size_t pieces() const;     // What a kernel's time follows.
  int64_t nonzeros() const;  // What these cells add to the number of nonzeros,
  double energy() const;     // to the squared norm,
  uint64_t digest() const;   // and to the digest. This one reads every cell.

  // The size of these changes, with no netting: over the pieces, the rise or fall of the value's
  // square, or the square of the change if that is more. On raw counts it reads every piece.
  double turnover() const;

  // A copy with only the labels that it names: index i of a mode was named(mode)[i]. The cost
  // follows pieces(), however many labels there were.
  Cells narrowed() const;

  // The first `runs` runs, and the others, with the same labels.
  std::pair<Cells, Cells> split_at(size_t runs) const;

  // The cells whose labels are all in the subsets. A mode that has a subset is left with only those
  // labels, numbered as it says.
  Cells among(const Subsets& kept) const;

  // The same cells, with every label counted as named.
  Cells naming_all() const;

  // One run, in which each cell comes once. It works on one thread.
  Cells merged() const;

  // The same cells, with each count multiplied by `factor`.
  Cells scaled(double factor) const;

  // The pieces for which keep(block, i) holds, with the same labels. Calls come from all threads.
  Cells filter(absl::FunctionRef<bool(const Block& block, size_t i)> keep) const;

  // About `share` of the cells, each with all of its pieces, merged, with the same labels.
  // A piece with over `large` times the mean energy also comes by itself, the likelier the larger.
  Cells sample(double share, uint64_t seed, double large = HUGE_VAL) const;

  // Calls visitor(block, slot) for every block, inside a parallel_for. Which blocks a slot gets,
  // and in what order, does not depend on timing.
  void visit(Visitor visitor) const;

  // Each piece with its keys, and its new count less its old.
  Entries entries() const;

  // Portable: it carries the keys that it names, or says which of the `shared` ones they are.
  void write(wire::Writer& writer, const SharedKeys* shared = nullptr) const;
  static Cells read(wire::Reader& reader, const SharedKeys* shared = nullptr);

 private:
  // Appends `later` if its indexes mean the same as these, and returns whether it did.
  bool share_runs(const Cells& later);

  Values values_;
  std::vector<Labels> labels_;
  Runs runs_;  // None is empty.
  Extents extents_;
  bool narrow_ = false;  // Every label is known to be named.
};

}  // namespace tidecp::tensor

#pragma once

#include <memory>
#include <span>
#include <vector>

#include "cp/solve/copies.h"
#include "tensor/label_set.h"

namespace tidecp::cp {

// Those of a member's labels whose changes may wait. Each is known to have a row, wherever that
// lies. A source must also have so many cells that those between two flushes hardly move its row.
// Other modes' cells are spread over the members, so none can tell that of them.
//
// Immutable. Leaving a label out is always safe, and only costs time.
class Settled {
 public:
  using Pointer = std::shared_ptr<const Settled>;

  // Once rows were solved from all the cells, which name these indexes.
  static Pointer after_sweep(const tensor::Cells& all, std::span<const tensor::LabelSet> named);

  // Once rows were solved for these cells too. They are `recent` if they are all the changes since
  // the last flush. `earlier` may be null.
  static Pointer with(const Pointer& earlier, const tensor::Cells& cells, bool recent);

  // Once time was solved for these changes, to which `earlier` was fitted.
  static Pointer with_times(const Settled& earlier, const tensor::Cells& changes);

  // The same labels, with a bit for every index in `labels`. That is free while a store only gains
  // labels, and takes a pass over them once it has numbered them anew.
  static Pointer fitted(const Pointer& settled, std::span<const tensor::Labels> labels);

  // The cells whose label in a mode is settled. It must have been fitted to them.
  tensor::Marks cells_in(const tensor::Block& block, int mode) const;
  bool contains(int mode, tensor::Index index) const { return sets_[mode].contains(index); }

  // The share of the pieces that are *late*: in the newest time bin of the last sweep, or newer.
  double late_share() const;

  // Of the first `labels` sources, the `most` newest that have at least such a share, or have had
  // no pieces counted yet. They descend.
  Indexes young(size_t labels, size_t most, double least) const;
  size_t pieces_of(tensor::Index source) const {
    return source < absorbed_.size() ? absorbed_[source].all : 0;
  }

 private:
  // Up to the most that fit.
  struct Pieces {
    uint16_t all = 0;
    uint16_t late = 0;
  };

  Settled(const Settled* earlier, std::span<const tensor::Labels> labels);

  void translate(const Settled& earlier, size_t mode);
  void add(const tensor::Cells& cells, std::span<const Indexes> named, bool recent);

  std::vector<tensor::Labels> labels_;
  std::vector<tensor::LabelSet> sets_;
  std::vector<Pieces> absorbed_;  // By source.
};

}  // namespace tidecp::cp

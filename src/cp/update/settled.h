#pragma once

#include <memory>
#include <span>
#include <vector>

#include "cp/algebra.h"
#include "cp/solve/layout.h"

namespace tidecp::cp {

// What the last flush that named a label on this member found of its row, in each mode but time.
struct Verdicts {
  tensor::LabelSet restless;  // The usual changes may move it much before the next flush.
  tensor::LabelSet strong;    // No single cell can move it much.
  tensor::LabelSet loud;      // It is much of some column, so one of its cells pulls hard.

  static constexpr std::array kSets{&Verdicts::restless, &Verdicts::strong, &Verdicts::loud};
};

// Collective. The owners judge their `rows`, of which those `restless` are, and tell the members.
// The result is by mode, and about the labels of the layout's cells.
std::vector<Verdicts> share_verdicts(const Layout& layout, const Shards& rows, const PerMode& grams,
                                     double unit, std::span<const tensor::LabelSet> restless);

// Tells which changes may wait for a flush. A cell is *settled* in a mode if its label there is
// known to have a row that is not restless, and that row is strong or another label is not loud.
//
// Immutable. Leaving a label out is always safe, and only costs time.
class Settled {
 public:
  using Pointer = std::shared_ptr<const Settled>;

  // What a flush has found. Verdict i of a mode is about label named[mode][i] if `is_narrowed`, and
  // otherwise about label i.
  struct News {
    std::span<const tensor::Labels> labels;
    std::vector<Indexes> named;
    bool is_narrowed;
    std::vector<Verdicts> verdicts;
    bool settles;  // Otherwise it only unsettles the restless labels.
  };
  static Pointer with(const Pointer& earlier, const News& news);  // `earlier` may be null.

  // After a full refresh, which keeps only the rows of the labels that `all` name.
  static Pointer within(const Pointer& earlier, const tensor::Cells& all);

  // The same labels, with a bit for every index in `labels`. That is free while a store only gains
  // labels, and takes a pass over them once it has numbered them anew.
  static Pointer fitted(const Pointer& settled, std::span<const tensor::Labels> labels);

  // For each mode but time, the cells that are not settled. It must have been fitted to them.
  std::array<tensor::Marks, kMaxModes> unsettled_in(const tensor::Block& block) const;

  bool contains(int mode, tensor::Index index) const {
    return !modes_[mode].restless.contains(index);
  }

 private:
  Settled(const Settled* earlier, std::span<const tensor::Labels> labels);

  void translate(const Settled& earlier, size_t mode);

  std::vector<tensor::Labels> labels_;
  std::vector<Verdicts> modes_;  // A label that was never judged counts as restless.
};

}  // namespace tidecp::cp

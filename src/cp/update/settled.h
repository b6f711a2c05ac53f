#pragma once

#include <memory>
#include <span>
#include <vector>

#include "cp/solve/layout.h"

namespace tidecp::cp {

// What a flush finds of a label's row. A verdict is a sum of these flags.
using Verdict = uint8_t;
using Verdicts = std::vector<Verdict>;  // By label.
inline constexpr Verdict kRestless =
    1;                                 // The usual changes may move it much before the next flush.
inline constexpr Verdict kStrong = 2;  // No single cell can move it much.
inline constexpr Verdict kLoud = 4;    // It is much of some column, so one of its cells pulls hard.
inline constexpr Verdict kAudible = 8;  // It is not so faint that it counts as zeros.
inline constexpr Verdict kUnjudged = 16 | kRestless | kAudible;  // It may not even exist.
// The upper bits are the logarithm of how many typical cells make a *burst*, which moves the row
// much.
// That is for a source. For a destination they are that of how many cells each of its own counts
// as.
inline constexpr int kBurstShift = 5;
inline constexpr int kNoBurst = 7;  // A block would show only a part of so large a one.

// Collective. Turns the owners' verdicts, on each mode but time, into those on the labels of the
// layout's cells.
std::vector<Verdicts> share_verdicts(const Layout& layout, std::vector<Verdicts> own);

// For each of a member's labels, in each mode but time, the verdict of the last flush that named it
// here. A cell is *settled* in a mode, and may wait for a flush, if its label there is not
// restless, and is strong or one of the cell's other labels is not loud. Nor are the cells of a
// source's burst settled in mode 0.
//
// Immutable. Leaving a label unjudged is always safe, and only costs time.
class Settled {
 public:
  using Pointer = std::shared_ptr<const Settled>;

  // What a flush has found. Verdict i of a mode is on label named[mode][i] if `is_narrowed`, and
  // otherwise on label i.
  struct News {
    std::span<const tensor::Labels> labels;
    std::vector<Indexes> named;
    bool is_narrowed;
    std::vector<Verdicts> verdicts;
    bool settles;  // Otherwise a restless label stays so.
  };
  static Pointer with(const Pointer& earlier, const News& news);  // `earlier` may be null.

  // After rows were solved from all cells, which the layout has, and whose labels then have these
  // verdicts `by_size`. No other label need have a row.
  static Pointer within(const Pointer& earlier, const Layout& layout,
                        std::span<const Verdicts> by_size);

  // The same verdicts, for every index in `labels`. That is free while a store only gains labels,
  // and takes a pass over them once it has numbered them anew.
  static Pointer fitted(const Pointer& settled, std::span<const tensor::Labels> labels);

  // It must have been fitted to the block's labels.
  void look_up(const tensor::Block& block, int mode, Verdict* out) const;
  Verdict at(int mode, tensor::Index index) const { return modes_[mode][index]; }

 private:
  Settled(const Settled* earlier, std::span<const tensor::Labels> labels);

  void translate(const Settled& earlier, size_t mode);

  std::vector<tensor::Labels> labels_;
  std::vector<Verdicts> modes_;
};

}  // namespace tidecp::cp

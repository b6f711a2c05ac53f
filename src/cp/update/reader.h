#pragma once

#include <optional>

#include "cp/solve/layout.h"
#include "cp/update/open_bins.h"

namespace tidecp::cp {

// The time factor of sums that lack it.
inline tensor::Matrix all_ones(size_t rows, size_t cols) {
  tensor::Matrix ones(rows, cols);
  for (size_t i = 0; i < rows; ++i) std::ranges::fill(ones.row(i), 1.0F);
  return ones;
}

// For a layout's own labels.
struct ModeSums {
  struct OfBin {
    Sums changes;             // Without the time factor.
    std::optional<Sums> all;  // The same for all of the bin's cells, if they were read.
  };

  std::vector<OfBin> open;  // For each open bin. The time mode has none.
  Sums rest;                // Of the other changes.

  // In the time mode: for each open bin, the energy of this member's cells that are read, if any.
  std::vector<double> read_energies;
};

// What all members learn of the open bins while the sums travel, with the same bits on each. Every
// matrix has a column for each of those bins.
struct Preview {
  Small rows;  // The sum of what the members gave.

  // By mode, the sums of time over just the changes that the mode's own sums have.
  PerMode time_sums;
};

// How a round reads its changes. Making one is collective.
class Reader {
 public:
  virtual ~Reader() = default;

  const Layout& layout() const { return layout_; }

  // This member's part of the batch, and the team's. The energies of the team's may differ between
  // the members by rounding.
  const Batch& own_batch() const { return own_batch_; }
  const Batch& batch() const { return batch_; }

  // Whether each mode's sums are of all the changes, and of the rows as the modes before it left
  // them. Otherwise all modes' sums are made at once, from the rows before the round.
  virtual bool is_exact() const = 0;

  // Collective, and before any sum(). `limits` bounds each column of a member's time sums. Only one
  // member may give a nonzero for each entry of `rows`. There is none if the reader is exact.
  virtual std::optional<Preview> preview(const Shards& /*shared*/,
                                         std::span<const OpenBin> /*bins*/, const Small& /*rows*/,
                                         const Eigen::VectorXd& /*limits*/) {
    return std::nullopt;
  }

  // Collective. A round asks for time first, and then for some of the other modes.
  virtual ModeSums sum(int mode, Shards& rows, std::span<const OpenBin> bins,
                       const PerMode& grams) = 0;

 protected:
  // The members' parts of the batch travel with the keys.
  Reader(Context context, tensor::Cells cells, Batch own_batch)
      : own_batch_(std::move(own_batch)),
        rider_{wire::encode(own_batch_), Batch::add},
        layout_(context, std::move(cells), Layout::kSlabBytes, &rider_),
        batch_(wire::decode<Batch>(rider_.value)) {}

 private:
  Batch own_batch_;
  Rider rider_;
  Layout layout_;
  Batch batch_;
};

}  // namespace tidecp::cp

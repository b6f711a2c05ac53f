#pragma once

// How a round moves one member's rows of one mode, from P to A. With N = * A_k'A_k over the other
// modes:
//
//     A = P + (the changes' MTTKRP + P shortfall + what aligns it with the open bins) N^-1
//
// Nonnegative rows are the nearest to those in the norm that N gives. All of this is local.

#include <optional>

#include "cp/solve/layout.h"
#include "cp/update/cache.h"
#include "cp/update/open_bins.h"

namespace tidecp::cp {

// The MTTKRPs for the layout's own rows. A matrix that has no rows stands for zeros.
struct ModeSums {
  struct OfBin {
    tensor::Matrix changes;             // Without the time factor.
    std::optional<tensor::Matrix> all;  // The same for all of its cells, if they were read.
  };

  std::vector<OfBin> open;  // For each open bin. The time mode has none.
  tensor::Matrix rest;      // Of the other changes.
};

// What a round does besides solving the rows that its changes pull at.
struct StepOptions {
  bool aligns = false;      // It aligns the active rows, or in a flush all rows.
  bool is_complete = true;  // It has all the changes, and so can tell how the rows pull at time.
  bool solves_all_named = false;  // Also those rows that the changes do not pull at.
  // In a flush, the energy that may change before the next one. It then finds the restless rows.
  std::optional<double> period;
};

// The sums over the rows that have moved.
struct StepTotals {
  Cache::Move move;
  // Each column has the column sums of an elementwise product: the changes' MTTKRP with P and with
  // A, and then each open bin's U with P and with A.
  Small products;

  // In a flush, how many rows analysts read, and how many of those:
  enum Count : uint8_t {
    kRead,
    kSurprises,  // have moved much, though they were not restless,
    kCorrected,  // were off by what their open sums had missed,
    kSuspect,    // or would be, if their closed bins had missed as much.
    kCounts,
  };
  Small counts;

  StepTotals(Eigen::Index rank, size_t open_bins);
  std::vector<Small*> parts();
};

struct Stepped {
  StepTotals totals;
  Small unsummed;  // Rows with no open sums lack P times this, since they were not aligned.
  tensor::LabelSet restless;  // Of the layout's own rows.
};

// Moves the rows in `own` and in the model, which stores them with the scales that they get from
// `rescale`, and adds the changes to the open bins. A distrusted model only gains rows of zeros.
struct StepTarget {
  Model& model;
  OpenSums& open;
  tensor::Matrix& own;
  absl::FunctionRef<void(Stepped& stepped)> rescale;
};
void step_rows(Context context, const Layout& layout, int mode, const Cache& cache,
               const ModeSums& sums, StepOptions options, StepTarget target);

}  // namespace tidecp::cp

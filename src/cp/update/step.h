#pragma once

// How a round moves one member's rows of one mode, from P to A. With N = * A_k'A_k over the other
// modes:
//
//     A = P + (the changes' MTTKRP + P shortfall + what aligns it with the open bins) N^-1
//
// Nonnegative rows are the nearest to those in the norm that N gives. All of this is local.

#include <optional>

#include "cp/update/cache.h"
#include "cp/update/own_rows.h"
#include "cp/update/reader.h"
#include "cp/update/settled.h"
#include "factors/layer.h"

namespace tidecp::cp {

// What a round does besides solving the rows that its changes pull at.
struct StepOptions {
  bool aligns = false;      // It aligns the active rows, or in a flush all rows.
  bool is_complete = true;  // It has all the changes, and so can tell how the rows pull at time.
  bool solves_all_named = false;  // Also those rows that the changes do not pull at.
  double least_pull = 0;  // The energy that the changes must add to a row, or it is left alone.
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
  Small loud;  // Over the loud sources and ports: the column sums of P * P, P * A and A * A.
  Small led;   // For each component, how many of the read rows it is a fair part of.

  StepTotals(Eigen::Index rank, size_t open_bins);
  std::vector<Small*> parts();
};

using Blocks = std::vector<factors::Block>;

struct Stepped {
  StepTotals totals;
  Small unsummed;     // Rows with no open sums lack P times this, as they were not aligned.
  Blocks rows;        // Those that have moved.
  Verdicts verdicts;  // In a flush, on the layout's own labels.
};

// It borrows all of these.
struct StepInput {
  const Model& model;  // Before the round. A distrusted one only gains rows of zeros.
  const Cache& cache;
  int mode;
  const OwnRows& own;
  const ModeSums& sums;
};

// It also adds the changes to the sums of the open `bins`, of which the time mode has none, and
// writes the new rows of the layout's own labels to `dense`, unless that is null.
Stepped step_rows(Context context, const StepInput& input, StepOptions options,
                  std::span<OpenBin> bins, Shards* dense);

}  // namespace tidecp::cp

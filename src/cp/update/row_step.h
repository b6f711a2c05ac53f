#pragma once

// The arithmetic of a step (step.h), for one row after another. A row has few nonzeros, and all
// that is known of it stays in the first cache from its unpacking to its packing. For one thread.

#include <optional>

#include "cp/update/judge.h"
#include "cp/update/step.h"

namespace tidecp::cp {

// What all rows of a step share. With x the changes' MTTKRP and y what the open sums add to it:
//
//     A = P + x by_news + P by_previous + y by_alignment
//
// For nonnegative rows the right side lacks its first term, and gives the sums that A is solved
// for.
struct RowRule {
  struct OfBin {
    bool is_summed = false;
    bool is_reread = false;
    Weights row, aligned, drift;
    Weights scales, inverse_scales;  // Of the stored sums.
    tensor::Matrix crosstalk;
  };

  int mode = 0;
  int rank = 0;
  StepOptions options;
  bool is_trusted = false;  // Otherwise rows stay as they are.
  bool rebuilds = false;    // All open sums are stored anew, as active or as resting ones.
  Weights scales;           // Of the stored rows.
  tensor::Matrix by_news, by_previous, by_alignment;
  std::optional<Small> nonnegative_normal;
  tensor::Negligible negligible;

  std::vector<OfBin> open;
  tensor::Negligible negligible_sums;
  float least_sums = 0;  // An energy, as are the next two limits.

  // A row that nothing pulls at is stored only if it differs from P * if_left by these limits.
  bool stores_unpulled = false;
  Weights if_left, norms;
  float tolerance = 0;
  float least_move = 0;

  std::optional<Weights> loudness;  // If loud rows are counted.
  float least_loud = 0;
  float least_read = 0;  // These two are for StepTotals::led.
  float least_led = 0;
  std::optional<Judge> judge;  // Only a flush has one.
};

// Rows to be stepped, in the order of a layer.
struct RowList {
  static constexpr tensor::Index kNotNamed = tensor::Dictionary::kAbsent;

  struct Row {
    factors::Place place;
    tensor::Index label = kNotNamed;        // Among the layout's own.
    bool is_forced = false;                 // It is stored even if it does not move.
    const factors::Word* packed = nullptr;  // Null if the row does not exist yet.
  };
  // Each is empty, or has every row's packed sums, which may be null.
  struct OfBin {
    std::vector<const factors::Word*> active, resting;
  };

  std::vector<Row> rows;
  std::vector<OfBin> open;
};

struct SteppedRows {
  StepTotals totals;
  Blocks rows;
  std::vector<Blocks> active, resting;  // For each open bin.
};

// For the rows that have a label, it adds to `verdicts` in a flush, and writes to `dense` unless
// that is null.
SteppedRows step_listed(const RowRule& rule, const ModeSums& sums, const RowList& list,
                        Verdicts& verdicts, Shards* dense);

}  // namespace tidecp::cp

#pragma once

// The factored cache (cache.h) takes a row's old cells to be spread over time as the model is. That
// does no harm while the time bins keep their proportions. But the row of a bin that is filling
// grows, and with it the weight of just those cells that lie in it. A host that is new, or came
// before its peers, or has left, would then get a wrong row.
//
// So the cache also has an explicit part. For each such *open* bin t and each label i, it keeps the
// MTTKRP of that bin's cells without the time factor:
//
//     U(i) = the sum over i's cells in t of the value times the rows of the other modes but time
//
// When the bin's row c has drifted by d against the other bins, row i is *aligned*: its sums get
//
//     (U(i) - what the model has for U(i)) * d
//
// Rounds add their changes to U as they read them. U follows the other modes' rows only as the
// model's does, which is too little for a host whose peers are new as well. So now and then a flush
// reads the bin again, and corrects the rows by what U had missed. It does so ever more rarely
// while that is nothing, and no step gives cause to expect otherwise.

#include "cp/algebra.h"
#include "cp/model.h"
#include "cp/update/batch.h"

namespace tidecp::cp {

// All but the sums is the same on every member.
struct OpenBin {
  enum class State : uint8_t {
    kOpening,  // Only within a round. It becomes one of the next two, by whether it had a row.
    kSummed,   // The sums are of all its cells.
    kUnread,   // It has cells from before it was opened, and no sums.
    kReread,   // Only within a round: it was kSummed, and its cells are read again.
    kWanted,   // It was kUnread, and has drifted. It becomes kSummed once its cells are read.
  };

  Key key;
  State state = State::kOpening;
  double energy = 0;     // Of its cells, as far as they were seen.
  double read_at = 0;    // That energy when they were last read,
  bool was_off = false;  // and whether that moved many rows.
  double idle = 0;       // The pieces that have come since it last had a fair share of them.

  Eigen::VectorXd row;      // In the time mode.
  Eigen::VectorXd aligned;  // The row for which the other modes' rows were last aligned.
  Eigen::VectorXd pull;     // What the moves of those rows have added to the sums of `row`.

  // U = (resting + active) * scales + P crosstalk. The first two lie with the owners of the rows.
  // Rounds add to the active part, and align only its labels. A flush leaves only the restless ones
  // there. The last term is how the model's own U has changed beyond the scales.
  factors::Rows resting;
  factors::Rows active;
  bool is_sorted = false;  // The last flush has left only restless rows active.
  std::vector<Eigen::VectorXd> scales;
  PerMode crosstalk;

  OpenBin(Key key, Settings settings);

  bool is_summed() const { return state == State::kSummed || state == State::kReread; }
  Eigen::VectorXd drift() const { return row - aligned; }

  // Whether the drift is large enough to align the rows for.
  bool has_drifted(const UpdatePolicy& policy, const PerMode& grams, double unit) const;
};

struct OpenSums {
  std::vector<OpenBin> bins;
  std::shared_ptr<const partition::Placement> placement;  // Of the sums, unless they have strayed.

  // Local. Opens the bins that a round's batch is filling, and those `kept`, and closes idle ones.
  void choose(Settings settings, const Batch& batch, double nonzeros, std::span<const Key> kept);

  // Collective. Brings the sums to the owners of their rows, if tiles have moved.
  void redeal(Context context);
};

// Whether some of the batch lies outside these bins.
bool has_other_bins(const Batch& batch, std::span<const OpenBin> bins);

// The bins whose cells must be read before the rows can be aligned.
std::vector<Key> wanted_bins(const Model& model);

// Those, and the ones that are due to be read again and have at least this energy.
std::vector<Key> bins_to_read(const UpdatePolicy& policy, const Model& model, double least_energy);

std::vector<Key> busy_bins(const Model& model);  // Those that had a fair share of the last round.

}  // namespace tidecp::cp

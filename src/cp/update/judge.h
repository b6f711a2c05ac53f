#pragma once

#include "cp/update/chunk.h"
#include "cp/update/step.h"

namespace tidecp::cp {

// What a flush finds out about the rows of one mode as it steps them. Local, and any thread may use
// it. It borrows its arguments.
class Judge {
 public:
  // `period` is the energy that may change before the next flush.
  Judge(const UpdatePolicy& policy, const StepInput& input, std::span<const OpenBin> bins,
        double period);

  // The verdicts on the layout's own labels that the sizes of their rows give, before the step.
  Verdicts by_size() const;

  // What a chunk's step adds to the verdicts on its rows. It also adds to the last two totals.
  Verdicts by_step(const Chunk& chunk, StepTotals& totals) const;

 private:
  Eigen::ArrayXf awaited_moves(const Chunk& chunk) const;
  void add_loud(const Chunk& chunk, Small& loud) const;
  void count_surprises(const Chunk& chunk, Small& counts) const;
  void count_missed(const Chunk& chunk, size_t bin, const Eigen::ArrayXf& sizes,
                    Small& counts) const;
  float size_of(double energy) const { return static_cast<float>(std::sqrt(energy * unit_)); }

  const UpdatePolicy& policy_;
  const StepInput& input_;
  const std::span<const OpenBin> bins_;
  const double period_;
  const double unit_;
  const Eigen::VectorXd norms_;          // They turn a row's entries into roots of their energies,
  const Eigen::VectorXd inverse_norms_;  // and these do so for the entries of its sums.
  const Eigen::VectorXd time_norms_;     // Of the columns of the time mode.
};

// The peers of a loud source depend on its very entry, where the cache takes them to follow the
// whole column. This is the most that a step has moved some column's loud entries against it, as a
// share of its norm. `cache` has recorded the step.
double loud_drift(const StepTotals& totals, const Small& gram_before, const Cache& cache);

}  // namespace tidecp::cp

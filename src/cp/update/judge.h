#pragma once

#include "cp/update/step.h"
#include "cp/update_policy.h"

namespace tidecp::cp {

// The verdicts on a layout's own labels that the sizes of their rows give. Local.
Verdicts judge_by_size(const UpdatePolicy& policy, const Summary& summary, const OwnRows& own,
                       int mode);

// A cell moves its source's row by the root of its share of that row's energy, times the share of
// the time column that its bin has. So this adds to the verdicts on strong destinations how much
// more their cells count for a burst, if their components lie mostly in an open bin. Local.
void weigh_bursts(const UpdatePolicy& policy, const StepInput& input, std::span<const OpenBin> bins,
                  Verdicts& verdicts);

// A number for each column, as a padded row.
struct Weights : tensor::Matrix {
  Weights() = default;
  explicit Weights(const Eigen::VectorXd& weights);
};

// What a flush finds out about the rows of one mode as it steps them. Local, and any thread may use
// it. A *size* is the root of the energy that a row, or a move of it, puts into the model.
class Judge {
 public:
  // `period` is the energy that may change before the next flush.
  Judge(const UpdatePolicy& policy, const StepInput& input, std::span<const OpenBin> bins,
        double period);

  struct Sizes {
    float before = 0;
    float now = 0;
    float step = 0;
    float awaited = 0;  // How far the changes until the next flush may move the row.
    bool was_restless = false;
  };

  // What its step adds to the verdict on a row. Both of these also add to StepTotals::counts.
  Verdict by_step(const Sizes& sizes, Small& counts) const;

  // For a bin that was read again: the sizes of a row, of what its sums had missed, and of those.
  void count_missed(float size, float missed, float open, Small& counts) const;

  // These turn a row's sums in a bin into sizes: that of their part of the row, and for a bin that
  // is filling those of the awaited move, judging by the last changes or by all of its cells.
  struct OfBin {
    Weights row;
    bool is_filling = false;
    Weights more, growth;
  };

  Weights norms;          // They turn a row into its size,
  Weights inverse_norms;  // and these do so for its MTTKRP.
  std::vector<OfBin> open;

 private:
  float size_of(double energy) const { return static_cast<float>(std::sqrt(energy * unit_)); }

  const UpdatePolicy& policy_;
  const double unit_;
  const float most_frail_;
  const float least_audible_ = size_of(policy_.least_peer);
  const float least_restless_ = size_of(policy_.least_restless);
  const float least_read_ = size_of(policy_.least_read);
  const float least_strong_ = size_of(policy_.least_strong);
};

// The peers of a loud label depend on its very entry, where the cache takes them to follow the
// whole column. This is how far a step has moved each column's loud entries against it, as a share
// of its norm. `shared` is P'A.
Eigen::ArrayXd loud_drifts(const Small& loud, const Small& gram_before, const Small& shared);

}  // namespace tidecp::cp

#include "cp/update/judge.h"

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "cp/update_policy.h"

namespace tidecp::cp {

using Eigen::ArrayXd;
using Eigen::ArrayXf;

namespace {

// The energy is in those of a typical cell.
bool is_frail(const UpdatePolicy& policy, int mode, double energy) {
  return mode == 1 && energy > policy.least_restless && energy < policy.most_frail;
}

}  // namespace

Verdicts judge_by_size(const UpdatePolicy& policy, const Summary& summary, const OwnRows& own,
                       int mode) {
  const double unit = unit_energy(summary.energy, summary.nonzeros);
  const double cell = mean_energy(summary);
  Verdicts verdicts(own.keys().size());
  for_each_row(verdicts.size(), [&](size_t place) {
    const double energy = own.energy(place);
    if (energy <= policy.least_peer * unit) return;
    Verdict& verdict = verdicts[place] = kAudible;
    if (is_frail(policy, mode, energy / unit)) verdict |= kRestless;
    if (energy >= policy.least_strong * unit) verdict |= kStrong;
    if (energy >= policy.least_read * unit && own.loudness(place) >= policy.least_loud)
      verdict |= kLoud;
    const double burst = policy.burst * energy / cell;
    if (mode == 0 && burst >= 1) verdict |= std::min(std::ilogb(burst), kNoBurst) << kBurstShift;
  });
  return verdicts;
}

Judge::Judge(const UpdatePolicy& policy, const StepInput& input, std::span<const OpenBin> bins,
             double period)
    : policy_(policy),
      input_(input),
      bins_(bins),
      period_(period),
      unit_(unit_energy(input.model.summary.energy, input.model.summary.nonzeros)),
      norms_(hadamard(input.cache.grams(), input.mode).diagonal().cwiseAbs().cwiseSqrt()),
      inverse_norms_(inverse_norms(hadamard(input.cache.grams(), input.mode))),
      time_norms_(input.cache.grams().back().diagonal().cwiseAbs().cwiseSqrt()) {}

Verdicts Judge::by_step(const Chunk& chunk, Small& counts) const {
  const ArrayXf sizes = row_norms(chunk.now, norms_);
  count_surprises(chunk, counts);
  for (size_t b = 0; b < bins_.size(); ++b) {
    if (bins_[b].state == OpenBin::State::kReread) count_missed(chunk, b, sizes, counts);
  }
  const ArrayXf moves = awaited_moves(chunk);
  const float least_restless = size_of(policy_.least_restless);
  const float least_audible = size_of(policy_.least_peer);
  Verdicts verdicts(sizes.size());
  for (size_t i = 0; i < verdicts.size(); ++i) {
    if ((moves[i] > policy_.restless_move * sizes[i] && sizes[i] + moves[i] > least_restless) ||
        is_frail(policy_, input_.mode, sizes[i] * sizes[i] / unit_)) {
      verdicts[i] = kRestless | kAudible;
    } else if (sizes[i] >= least_audible) {
      verdicts[i] = kAudible;
    }
  }
  return verdicts;
}

// How far the changes until the next flush may move each row. Those are taken to be like the last
// ones, or like the open bins' cells. They move a row twice over, since the bin's row grows too.
ArrayXf Judge::awaited_moves(const Chunk& chunk) const {
  ArrayXf moves = ArrayXf::Zero(chunk.rows.size());
  for (size_t b = 0; b < bins_.size(); ++b) {
    const OpenBin& bin = bins_[b];
    if (!bin.is_summed() || bin.idle > 0 || bin.energy <= 0) continue;
    const double growth = std::min(period_ / bin.energy, 1 / policy_.least_fill);
    const ArrayXd row = bin.row.cwiseAbs();
    const ArrayXd twice =
        2 * ((1 + growth / 2) * row).max(policy_.least_fill * time_norms_.array());
    // A component that has yet to begin the bin may fill it at any time.
    const ArrayXd leap = policy_.leap * time_norms_.array() - row;
    moves +=
        row_norms(chunk.open[b].changes, twice * inverse_norms_.array())
            .max(row_norms(chunk.open[b].all, leap.max(growth * twice) * inverse_norms_.array()));
  }
  return moves.max(row_norms(chunk.news, inverse_norms_));
}

void add_loud(const Chunk& chunk, const Small& gram, double least_loud, Small& loud) {
  const ArrayXf loudness = row_norms(chunk.previous, inverse_norms(gram)).square();
  for (size_t i = 0; i < chunk.keys.size(); ++i) {
    for (size_t r = 0; loudness[i] >= least_loud && r < chunk.now.cols(); ++r) {
      const double previous = chunk.previous(i, r);
      const double now = chunk.now(i, r);
      loud.row(r) += Eigen::RowVector3d(previous * previous, previous * now, now * now);
    }
  }
}

void Judge::count_surprises(const Chunk& chunk, Small& counts) const {
  const ArrayXf sizes = row_norms(chunk.previous, norms_);
  counts(StepTotals::kRead) += (sizes >= size_of(policy_.least_read)).count();
  const auto was_restless = [&](Key key) {
    return std::ranges::any_of(
        bins_, [&](const OpenBin& bin) { return bin.active.contains(input_.mode, key); });
  };
  const float least_strong = size_of(policy_.least_strong);
  if (!(sizes >= least_strong).any()) return;
  tensor::Matrix step = chunk.now;
  subtract(step, chunk.previous, step);
  const ArrayXf moves = row_norms(step, norms_);
  for (size_t i = 0; i < chunk.keys.size(); ++i) {
    counts(StepTotals::kSurprises) += sizes[i] >= least_strong &&
                                      moves[i] > policy_.surprising_move * sizes[i] &&
                                      !was_restless(chunk.keys[i]);
  }
}

void Judge::count_missed(const Chunk& chunk, size_t bin, const ArrayXf& sizes,
                         Small& counts) const {
  const ArrayXf missed = row_norms(chunk.missed, inverse_norms_) / sizes;
  const ArrayXf open =
      row_norms(chunk.open[bin].all, bins_[bin].row.cwiseProduct(inverse_norms_)) / sizes;
  const float least_read = size_of(policy_.least_read);
  for (size_t i = 0; i < chunk.keys.size(); ++i) {
    if (sizes[i] < least_read) continue;
    counts(StepTotals::kCorrected) += missed[i] > policy_.missed;
    counts(StepTotals::kSuspect) +=
        open[i] > policy_.least_open_share && missed[i] * (1 - open[i]) > policy_.missed * open[i];
  }
}

double loud_drift(const Small& loud, const Small& gram_before, const Small& shared) {
  const ArrayXd inverse = inverse_diagonal(gram_before);
  const ArrayXd ratio = shared.diagonal().array() * inverse;
  const auto sums = loud.array();
  return std::sqrt(
      ((sums.col(2) - 2 * ratio * sums.col(1) + ratio.square() * sums.col(0)) * inverse)
          .abs()
          .maxCoeff());
}

}  // namespace tidecp::cp

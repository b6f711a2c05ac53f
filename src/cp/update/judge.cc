#include "cp/update/judge.h"

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "cp/update_policy.h"

namespace tidecp::cp {

using Eigen::ArrayXd;

Verdicts judge_by_size(const UpdatePolicy& policy, const Summary& summary, const OwnRows& own,
                       int mode) {
  const double unit = unit_energy(summary.energy, summary.nonzeros);
  const double cell = mean_energy(summary);
  const double frail = mode == 1 ? policy.most_frail : 0;
  Verdicts verdicts(own.keys().size());
  for_each_row(verdicts.size(), [&](size_t place) {
    const double energy = own.energy(place);
    if (energy <= policy.least_peer * unit) return;
    Verdict& verdict = verdicts[place] = kAudible;
    if (energy > policy.least_restless * unit && energy < frail * unit) verdict |= kRestless;
    if (energy >= policy.least_strong * unit) verdict |= kStrong;
    if (energy >= policy.least_read * unit && own.loudness(place) >= policy.least_loud)
      verdict |= kLoud;
    const double burst = policy.burst * energy / cell;
    if (mode == 0 && burst >= 1) verdict |= std::min(std::ilogb(burst), kNoBurst) << kBurstShift;
  });
  return verdicts;
}

void weigh_bursts(const UpdatePolicy& policy, const StepInput& input, std::span<const OpenBin> bins,
                  Verdicts& verdicts) {
  const PerMode& grams = input.cache.grams();
  const ArrayXd shares = inverse_diagonal(grams[1]).array() *
                         as_vector(input.model.summary.scales[1]).array().square();
  ArrayXd in_bin = ArrayXd::Zero(shares.size());
  for (const OpenBin& bin : bins)
    in_bin = in_bin.max(bin.row.array().square() * inverse_diagonal(grams.back()).array());
  for_each_row(verdicts.size(), [&](size_t place) {
    if ((verdicts[place] & kStrong) == 0) return;
    double most = 0;
    double open = 0;
    factors::for_each_entry(
        input.own.packed(place), shares.size(), [&](size_t r, factors::Word word) {
          const double share = std::pow(std::bit_cast<float>(word), 2) * shares[r];
          most = std::max(most, share);
          open = std::max(open, share * in_bin[r]);
        });
    const double times = open / (most * policy.usual_bin_share);
    if (times >= 2) verdicts[place] |= std::min(std::ilogb(times), kNoBurst) << kBurstShift;
  });
}

Weights::Weights(const Eigen::VectorXd& weights) : Matrix(1, weights.size()) {
  Eigen::VectorXf::Map(data(), weights.size()) = weights.cast<float>();
}

// The changes until the next flush are taken to be like the last ones, or like the open bins'
// cells. They move a row twice over, since the bin's row grows too.
Judge::Judge(const UpdatePolicy& policy, const StepInput& input, std::span<const OpenBin> bins,
             double period)
    : policy_(policy),
      unit_(unit_energy(input.model.summary.energy, input.model.summary.nonzeros)),
      most_frail_(size_of(input.mode == 1 ? policy.most_frail : 0)) {
  const Small normal = hadamard(input.cache.grams(), input.mode);
  const ArrayXd inverse = cp::inverse_norms(normal);
  const ArrayXd time_norms = input.cache.grams().back().diagonal().cwiseAbs().cwiseSqrt();
  norms = Weights(normal.diagonal().cwiseAbs().cwiseSqrt());
  inverse_norms = Weights(inverse);
  for (const OpenBin& bin : bins) {
    const ArrayXd row = bin.row.cwiseAbs();
    OfBin& weights = open.emplace_back(OfBin{Weights(row * inverse)});
    weights.is_filling = bin.is_summed() && bin.idle == 0 && bin.energy > 0;
    if (!weights.is_filling) continue;
    const double growth = std::min(period / bin.energy, 1 / policy.least_fill);
    const ArrayXd twice = 2 * ((1 + growth / 2) * row).max(policy.least_fill * time_norms);
    // A component that has yet to begin the bin may fill it at any time.
    const ArrayXd leap = policy.leap * time_norms - row;
    weights.more = Weights(twice * inverse);
    weights.growth = Weights(leap.max(growth * twice) * inverse);
  }
}

Verdict Judge::by_step(const Sizes& sizes, Small& counts) const {
  counts(StepTotals::kRead) += sizes.before >= least_read_;
  counts(StepTotals::kSurprises) += sizes.before >= least_strong_ && !sizes.was_restless &&
                                    sizes.step > policy_.surprising_move * sizes.before;
  const bool will_move = sizes.awaited > policy_.restless_move * sizes.now &&
                         sizes.now + sizes.awaited > least_restless_;
  if (will_move || (sizes.now > least_restless_ && sizes.now < most_frail_))
    return kRestless | kAudible;
  return sizes.now >= least_audible_ ? kAudible : 0;
}

void Judge::count_missed(float size, float missed, float open, Small& counts) const {
  if (size < least_read_) return;
  missed /= size;
  open /= size;
  counts(StepTotals::kCorrected) += missed > policy_.missed;
  counts(StepTotals::kSuspect) +=
      open > policy_.least_open_share && missed * (1 - open) > policy_.missed * open;
}

ArrayXd loud_drifts(const Small& loud, const Small& gram_before, const Small& shared) {
  const ArrayXd inverse = inverse_diagonal(gram_before);
  const ArrayXd ratio = shared.diagonal().array() * inverse;
  const auto sums = loud.array();
  return ((sums.col(2) - 2 * ratio * sums.col(1) + ratio.square() * sums.col(0)) * inverse)
      .abs()
      .sqrt();
}

}  // namespace tidecp::cp

#include "cp/update/open_bins.h"

#include <algorithm>
#include <ranges>

#include "cp/update/policy.h"
#include "factors/redeal.h"

namespace tidecp::cp {

OpenBin::OpenBin(Key key, Settings settings)
    : key(key),
      row(Eigen::VectorXd::Zero(settings.rank)),
      aligned(row),
      pull(row),
      resting(settings.modes, settings.rank),
      active(resting),
      scales(settings.modes - 1, Eigen::VectorXd::Ones(settings.rank)),
      crosstalk(settings.modes - 1, Small::Zero(settings.rank, settings.rank)) {}

bool OpenBin::has_drifted(const PerMode& grams, double unit) const {
  const UpdatePolicy& policy = kUpdatePolicy;
  const Eigen::ArrayXd moved = drift().array().abs();
  const Eigen::ArrayXd weights = hadamard(grams, grams.size() - 1).diagonal();
  return (moved > policy.drift_to_align * row.array().abs() &&
          moved > policy.least_drift * grams.back().diagonal().array().abs().sqrt() &&
          moved.square() * weights > policy.least_drift_energy * unit)
      .any();
}

void OpenSums::choose(Settings settings, const Batch& batch, double tensor_energy,
                      std::span<const Key> kept) {
  const UpdatePolicy& policy = kUpdatePolicy;
  const auto share_of = [&](Key key) { return batch.pieces_in(key) / std::max(batch.pieces, 1.0); };
  const auto is_kept = [&](Key key) { return std::ranges::count(kept, key) > 0; };
  for (OpenBin& bin : bins) {
    const bool is_busy = share_of(bin.key) >= policy.idle_share || is_kept(bin.key);
    bin.idle = is_busy ? 0 : bin.idle + batch.size();
  }
  std::erase_if(bins,
                [&](const OpenBin& it) { return it.idle > policy.most_idle * tensor_energy; });

  std::vector<Key> keys(kept.begin(), kept.end());
  for (const Key key : batch.bins | std::views::keys) {
    if (share_of(key) >= policy.opening_share) keys.push_back(key);
  }
  // A bin that has just begun has few of the changes, and will soon have most.
  if (!keys.empty() && !batch.bins.empty()) keys.push_back(batch.bins.back().first);
  for (const Key key : keys) {
    if (std::ranges::count(bins, key, &OpenBin::key) == 0) bins.emplace_back(key, settings);
  }
  std::ranges::sort(bins, std::greater(), [&](const OpenBin& bin) {
    return std::tuple(is_kept(bin.key), -bin.idle, bin.key);
  });
  while (bins.size() > policy.most_open_bins) bins.pop_back();
  for (OpenBin& bin : bins) bin.energy += share_of(bin.key) * batch.size();
}

void OpenSums::redeal(Context context) {
  if (context.team.size() == 1 || (placement && *placement == context.placement)) return;
  placement = std::make_shared<const partition::Placement>(context.placement);
  for (OpenBin& bin : bins) {
    if (!bin.is_summed()) continue;
    bin.resting = factors::redeal(context.team, bin.resting, *placement);
    bin.active = factors::redeal(context.team, bin.active, *placement);
  }
}

std::vector<Key> wanted_bins(const Model& model) { return bins_to_read(model, HUGE_VAL); }

std::vector<Key> bins_to_read(const Model& model, double least_energy) {
  std::vector<Key> keys;
  if (!model.open) return keys;
  for (const OpenBin& bin : model.open->bins) {
    const bool is_due = bin.is_summed() && bin.energy >= std::max(bin.read_at, least_energy);
    if (bin.state == OpenBin::State::kWanted || is_due) keys.push_back(bin.key);
  }
  return keys;
}

}  // namespace tidecp::cp

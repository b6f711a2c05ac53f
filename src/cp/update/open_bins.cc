#include "cp/update/open_bins.h"

#include <algorithm>
#include <ranges>

#include "cp/update_policy.h"
#include "factors/redeal.h"

namespace tidecp::cp {
namespace {

std::vector<Key> keys_where(const Model& model, absl::FunctionRef<bool(const OpenBin&)> holds) {
  std::vector<Key> keys;
  if (!model.open) return keys;
  for (const OpenBin& bin : model.open->bins) {
    if (holds(bin)) keys.push_back(bin.key);
  }
  return keys;
}

}  // namespace

OpenBin::OpenBin(Key key, Settings settings)
    : key(key),
      row(Eigen::VectorXd::Zero(settings.rank)),
      aligned(row),
      pull(row),
      resting(settings.modes, settings.rank),
      active(resting),
      scales(settings.modes - 1, Eigen::VectorXd::Ones(settings.rank)),
      crosstalk(settings.modes - 1, Small::Zero(settings.rank, settings.rank)) {}

bool OpenBin::has_drifted(const UpdatePolicy& policy, const PerMode& grams, double unit) const {
  const Eigen::ArrayXd moved = drift().array().abs();
  const Eigen::ArrayXd weights = hadamard(grams, grams.size() - 1).diagonal();
  return (moved > policy.drift_to_align * row.array().abs() &&
          moved > policy.least_drift * grams.back().diagonal().array().abs().sqrt() &&
          moved.square() * weights > policy.least_drift_energy * unit)
      .any();
}

void OpenSums::choose(Settings settings, const Batch& batch, double nonzeros,
                      std::span<const Key> kept) {
  const UpdatePolicy& policy = *settings.update;
  const auto share_of = [&](Key key) { return batch.pieces_in(key) / std::max(batch.pieces, 1.0); };
  const auto is_kept = [&](Key key) { return std::ranges::count(kept, key) > 0; };
  for (OpenBin& bin : bins) {
    const bool is_busy = share_of(bin.key) >= policy.idle_share || is_kept(bin.key);
    bin.idle = is_busy ? 0 : bin.idle + batch.pieces;
  }
  std::erase_if(bins, [&](const OpenBin& it) { return it.idle > policy.most_idle * nonzeros; });

  // The team cannot tell whether a bin has changes if the list of those was cut above it.
  double listed = 0;
  for (const double pieces : batch.bins | std::views::values) listed += pieces;
  const Key oldest = listed < batch.pieces && !batch.bins.empty() ? batch.bins[0].first : Key();

  std::vector<Key> keys(kept.begin(), kept.end());
  for (const Key key : batch.bins | std::views::keys) {
    if (share_of(key) >= policy.opening_share) keys.push_back(key);
  }
  // A bin that has just begun has few of the changes, and will soon have most.
  if (!keys.empty() && !batch.bins.empty()) keys.push_back(batch.bins.back().first);
  for (const Key key : keys) {
    if (std::ranges::count(bins, key, &OpenBin::key) == 0) bins.emplace_back(key, settings);
  }
  std::erase_if(bins, [&](const OpenBin& bin) { return bin.key < oldest; });
  std::ranges::sort(bins, std::greater(), [&](const OpenBin& bin) {
    return std::tuple(is_kept(bin.key), -bin.idle, bin.key);
  });
  while (bins.size() > policy.most_open_bins) bins.pop_back();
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

bool has_other_bins(const Batch& batch, std::span<const OpenBin> bins) {
  double pieces = 0;
  for (const OpenBin& bin : bins) pieces += batch.pieces_in(bin.key);
  return pieces < batch.pieces;
}

std::vector<Key> wanted_bins(const Model& model) {
  return keys_where(model, [](const OpenBin& bin) { return bin.state == OpenBin::State::kWanted; });
}

std::vector<Key> bins_to_read(const UpdatePolicy& policy, const Model& model, double least_energy) {
  const RowUpkeep& upkeep = model.upkeep;
  const bool has_waited =
      upkeep.calm >= policy.calm_back_off * upkeep.calm_when_read ||
      upkeep.calm >= upkeep.calm_when_read + policy.longest_calm_wait * model.summary.energy;
  return keys_where(model, [&](const OpenBin& bin) {
    const double growth =
        bin.was_off ? policy.restless_growth : policy.calm_growth * model.patience;
    return bin.is_summed()
               ? has_waited && bin.energy >= std::max((1 + growth) * bin.read_at, least_energy)
               : bin.state == OpenBin::State::kWanted;
  });
}

std::vector<Key> busy_bins(const Model& model) {
  return keys_where(model, [](const OpenBin& bin) { return bin.idle == 0; });
}

}  // namespace tidecp::cp

#include "cp/update/exact_reader.h"

#include <algorithm>

#include "cp/update_policy.h"

namespace tidecp::cp {

using tensor::Cells;
using tensor::Matrix;

ExactReader::Given ExactReader::given(Team& team, const Cells& changes, const BinsToRead& reading) {
  Cells cells = changes;
  if (!reading.bins.empty()) cells.append(cells_in_bins(*reading.all, reading.bins));
  return {cells, Layout::pays_to_narrow(team, cells)};
}

ExactReader::ExactReader(Context context, const Cells& changes, const BinsToRead& reading,
                         double least)
    : ExactReader(context, changes, given(context.team, changes, reading)) {
  read_bins_ = reading.bins;
  least_ = least;
  leap_ = context.settings.update->leap;
}

ExactReader::ExactReader(Context context, const Cells& changes, Given given)
    : Reader(context, given.is_narrowed ? given.cells.narrowed() : given.cells, Batch::of(changes)),
      given_(std::move(given)) {
  std::tie(changes_, read_) = layout().cells().split_at(changes.runs().size());
}

std::vector<Indexes> ExactReader::given_named() const {
  if (given_.is_narrowed) return given_.cells.named();
  std::vector<Indexes> named;
  for (const tensor::LabelSet& labels : layout().named()) named.push_back(labels.indexes());
  return named;
}

Sums ExactReader::mttkrp(const Cells& cells, int mode, Shards& rows, const Floor* floor) {
  const Cells all = layout().cells();
  changeable_layout().replace_cells(cells);
  Sums sums;
  if (rows.core[mode]) {
    PackedRows packed(layout().keys(mode).size(), rows.own[mode].cols());
    layout().mttkrp(rows, mode, floor,
                    [&](Matrix& some, const tensor::Subset* slab) { packed.add(some, slab); });
    packed.unpack(&sums.labels.emplace(packed.named()), sums.rows);
  } else {
    layout().mttkrp(rows, mode, sums.rows);
  }
  changeable_layout().replace_cells(all);
  return sums;
}

ModeSums ExactReader::sum(int mode, Shards& rows, std::span<const OpenBin> bins,
                          const PerMode& grams) {
  const int time = layout().modes() - 1;
  if (mode == time) {
    std::vector<Key> keys(bins.size());
    std::ranges::transform(bins, keys.begin(), &OpenBin::key);
    changes_by_bin_ = split_by_bin(changes_, keys);
    read_by_bin_ = split_by_bin(read_, keys);
    ModeSums sums{.rest = mttkrp(changes_, time, rows)};
    for (size_t b = 0; b < bins.size(); ++b) sums.read_energies.push_back(read_by_bin_[b].energy());
    return sums;
  }
  // The parts that all members leave out may belong to one row.
  const double members = layout().team().size();
  Floor floor{.energy = least_ / (members * members)};
  std::ranges::transform(grams, std::back_inserter(floor.scales), inverse_norms);
  ModeSums sums{std::vector<ModeSums::OfBin>(bins.size())};
  if (has_other_bins(batch(), bins)) sums.rest = mttkrp(changes_by_bin_.back(), mode, rows, &floor);

  Matrix& times = members == 1 ? rows.own[time] : rows.copies.dense()[time];
  Matrix ones(times.rows(), times.cols());
  for (size_t i = 0; i < ones.rows(); ++i) std::ranges::fill(ones.row(i), 1.0F);
  std::swap(times, ones);
  for (size_t b = 0; b < bins.size(); ++b) {
    floor.scales[time] =
        bins[b].row.cwiseAbs().cwiseProduct(inverse_norms(grams[time])).cwiseMax(leap_);
    if (batch().pieces_in(bins[b].key) > 0)
      sums.open[b].changes = mttkrp(changes_by_bin_[b], mode, rows, &floor);
    // Only hosts have peers that are new with them.
    if (std::ranges::count(read_bins_, bins[b].key) > 0 &&
        (mode <= 1 || bins[b].state != OpenBin::State::kReread))
      sums.open[b].all = mttkrp(read_by_bin_[b], mode, rows, &floor);
  }
  std::swap(times, ones);
  return sums;
}

}  // namespace tidecp::cp

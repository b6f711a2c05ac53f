#include "cp/update/exact_reader.h"

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "cp/update_policy.h"

namespace tidecp::cp {

using tensor::Cells;
using tensor::Matrix;

namespace {

// Each round has left a run for each tile. With a tile's runs side by side, a pass finds the rows
// of their sources in the cache.
Cells by_tile(const Cells& cells) {
  tensor::Runs runs = cells.runs();
  std::ranges::stable_sort(runs, {}, [&](const tensor::RunPointer& run) {
    return row_position(0, cells.labels(0)[run->first_cell()[0]]);
  });
  return {cells.values(), cells.labels(), std::move(runs)};
}

}  // namespace

ExactReader::Given ExactReader::given(const Cells& changes, const BinsToRead& reading) {
  Cells cells = changes;
  if (!reading.bins.empty()) cells.append(cells_in_bins(*reading.all, reading.bins));
  return {cells, Layout::pays_to_narrow(cells)};
}

ExactReader::ExactReader(Context context, const Cells& changes, const BinsToRead& reading,
                         double least)
    : ExactReader(context, changes, given(changes, reading)) {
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

void ExactReader::without_time(Shards& rows, absl::FunctionRef<void()> body) const {
  const int time = layout().modes() - 1;
  Matrix& times = layout().team().size() == 1 ? rows.own[time] : rows.copies.dense()[time];
  Matrix ones = all_ones(times.rows(), times.cols());
  std::swap(times, ones);
  body();
  std::swap(times, ones);
}

// The sources' sums in an open bin lack the time factor. So they are made before time is solved,
// and its sums follow from them with no pass of their own.
ModeSums ExactReader::sum_time(Shards& rows, std::span<const OpenBin> bins) {
  const int time = layout().modes() - 1;
  std::vector<Key> keys(bins.size());
  std::ranges::transform(bins, keys.begin(), &OpenBin::key);
  changes_by_bin_ = split_by_bin(by_tile(changes_), keys);
  read_by_bin_ = split_by_bin(read_, keys);

  Sums own = layout().own_mttkrp(rows, changes_by_bin_.back(), time);
  const std::vector<Key> times = layout().cells().labels(time).to_vector();
  without_time(rows, [&] {
    for (size_t b = 0; b < bins.size(); ++b) {
      Sums& sources = of_sources_.emplace_back();
      if (batch().pieces_in(keys[b]) == 0 && changes_by_bin_[b].empty()) continue;
      sources = layout().own_mttkrp(rows, changes_by_bin_[b], 0);
      if (changes_by_bin_[b].empty()) continue;
      const size_t label = std::ranges::find(times, keys[b]) - times.begin();
      Eigen::VectorXf::Map(own.rows.row(label).data(), own.rows.cols()) =
          column_dots(sources.rows, sources.subset(), layout().for_cells(rows, 0),
                      rows.core[0].get())
              .cast<float>();
    }
  });
  std::vector<Layout::Addend> addends;
  addends.push_back(layout().addend(time, std::move(own)));
  ModeSums sums{.rest = std::move(layout().sum(std::move(addends))[0])};
  for (size_t b = 0; b < bins.size(); ++b) sums.read_energies.push_back(read_by_bin_[b].energy());
  return sums;
}

ModeSums ExactReader::sum(int mode, Shards& rows, std::span<const OpenBin> bins,
                          const PerMode& grams) {
  const int time = layout().modes() - 1;
  if (mode == time) return sum_time(rows, bins);
  // The parts that all members leave out may belong to one row.
  const double members = layout().team().size();
  Floor floor = Floor::of(grams, least_ / (members * members));

  ModeSums sums{std::vector<ModeSums::OfBin>(bins.size())};
  std::vector<Layout::Addend> addends;
  std::vector<Sums*> totals;
  const auto add = [&](const Cells& cells, Sums& total) {
    addends.push_back(mode == 1 && time > 2
                          ? layout().addend_above(floor, rows, cells, mode)
                          : layout().addend(mode, layout().own_mttkrp(rows, cells, mode)));
    totals.push_back(&total);
  };
  if (has_other_bins(batch(), bins)) add(changes_by_bin_.back(), sums.rest);
  without_time(rows, [&] {
    for (size_t b = 0; b < bins.size(); ++b) {
      floor.scales[time] =
          bins[b].row.cwiseAbs().cwiseProduct(inverse_norms(grams[time])).cwiseMax(leap_);
      if (batch().pieces_in(bins[b].key) > 0 && mode == 0) {
        addends.push_back(layout().addend(mode, std::move(of_sources_[b])));
        totals.push_back(&sums.open[b].changes);
      } else if (batch().pieces_in(bins[b].key) > 0) {
        add(changes_by_bin_[b], sums.open[b].changes);
      }
      // Only hosts have peers that are new with them.
      if (std::ranges::count(read_bins_, bins[b].key) > 0 &&
          (mode <= 1 || bins[b].state != OpenBin::State::kReread))
        add(read_by_bin_[b], sums.open[b].all.emplace());
    }
  });
  if (addends.empty()) return sums;
  std::vector<Sums> summed = layout().sum(std::move(addends));
  for (size_t i = 0; i < totals.size(); ++i) *totals[i] = std::move(summed[i]);
  return sums;
}

}  // namespace tidecp::cp

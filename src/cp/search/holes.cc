#include "cp/search/holes.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "cp/solve/row_ops.h"

namespace tidecp::cp {
namespace {

// Holes with under this share of a pattern's energy cannot be told from rounding.
constexpr double kLeastShare = 1e-3;

// The powers of all finds would take twice the memory of the scouts.
constexpr size_t kFindsAtOnce = tensor::Matrix::kPadding / 2;

// Holes of energy e gain at most sqrt(2 e lead). That is under slope * lead + e / (2 slope).
double beyond_slope(double energy, double slope) { return energy / (2 * slope); }

// What the holes gain beyond `slope` times the booked lead. A refit has room for `rank` patterns.
double offset(double slope, std::span<const Holes> holes, size_t rank) {
  std::vector<double> gains;
  for (const auto& [energy, steepness, lacking] : holes) {
    if (steepness > slope) gains.push_back(std::max(beyond_slope(energy, slope) - lacking, 0.0));
  }
  std::ranges::sort(gains, std::greater());
  return std::reduce(gains.begin(), gains.begin() + std::min(rank, gains.size()));
}

// Every slope from 1 up gives a bound. These are the ones at which it steps.
std::vector<double> slopes(std::span<const Holes> holes) {
  std::vector<double> all{1};
  for (const Holes& some : holes) all.push_back(some.steepness);
  return all;
}

using Finds = std::span<const Scouts::Find>;

// For these finds at unit norm, the entries' squares beside their fourth powers.
tensor::Matrix powers(const Scouts& scouts, Finds finds, int mode, const Weights& weights) {
  const size_t count = finds.size();
  const tensor::Matrix& own = scouts.rows.own[mode];
  const Eigen::VectorXd scales = inverse_norms(scouts.grams[mode]);
  tensor::Matrix both(own.rows(), 2 * count);
  for_each_row(own.rows(), [&](size_t i) {
    const double weight = weights.empty() ? 1 : weights[mode][i];
    for (size_t k = 0; k < count; ++k) {
      const size_t column = finds[k].column;
      const double entry = own(i, column) * scales[column];
      both(i, k) = entry * entry;
      both(i, count + k) = both(i, k) * entry * entry / weight;
    }
  });
  return both;
}

std::vector<Holes> holes_of(const Layout& layout, const Scouts& scouts, Finds finds, double weakest,
                            double mean_energy, const Weights& weights) {
  const size_t count = finds.size();
  Shards rows;
  Small sums(2 * count, layout.modes());
  for (int mode = 0; mode < layout.modes(); ++mode) {
    sums.col(mode) = totals(rows.own.emplace_back(powers(scouts, finds, mode, weights)));
  }
  const Small on_cells = tensor::sums_on_nonzeros(layout.cells(), layout.for_cells(rows));
  const Eigen::VectorXd whole = sums.rowwise().prod();
  const Eigen::VectorXd empty = whole - on_cells;

  std::vector<Holes> found;
  for (size_t k = 0; k < count; ++k) {
    if (!(empty[k] > kLeastShare * whole[k])) continue;
    const double energy = finds[k].energy;
    const double steepness = std::sqrt(energy * empty[count + k] / empty[k] / mean_energy);
    if (steepness > 1) {
      found.push_back({energy * empty[k] / whole[k], steepness, gap(energy, weakest)});
    }
  }
  return found;
}

}  // namespace

std::vector<Holes> find_holes(const Residual& residual, const Scouts& scouts, double weakest,
                              double mean_energy) {
  const auto may_lead = [&](const Scouts::Find& find) {
    return beyond_slope(find.energy, 1) > gap(find.energy, weakest);
  };
  const size_t count = std::ranges::count_if(scouts.finds, may_lead);
  std::vector<Holes> found;
  for (size_t first = 0; first < count; first += kFindsAtOnce) {
    const Finds finds = Finds(scouts.finds).subspan(first, std::min(kFindsAtOnce, count - first));
    std::ranges::copy(
        holes_of(residual.layout, scouts, finds, weakest, mean_energy, residual.weights),
        std::back_inserter(found));
  }
  return found;
}

double gain_from(double lead, std::span<const Holes> holes, size_t rank) {
  double least = std::numeric_limits<double>::infinity();
  for (const double slope : slopes(holes))
    least = std::min(least, slope * lead + offset(slope, holes, rank));
  return least;
}

double lead_for(double gain, std::span<const Holes> holes, size_t rank) {
  double most = 0;
  for (const double slope : slopes(holes))
    most = std::max(most, (gain - offset(slope, holes, rank)) / slope);
  return most;
}

}  // namespace tidecp::cp

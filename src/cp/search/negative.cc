#include "cp/search/negative.h"

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "cp/solve/sums.h"

namespace tidecp::cp {
namespace {

// A smaller negative part than this share of a find's energy is only the noise beside a pattern.
constexpr double kLeastNegative = 0.1;

// For each scout and mode, the column's positive energy less its negative, over their sum.
Small leanings_of(Team& team, const std::vector<tensor::Matrix>& rows) {
  Small signed_sums(rows[0].cols(), rows.size());
  Small sums = signed_sums;
  for (size_t mode = 0; mode < rows.size(); ++mode) {
    signed_sums.col(mode) = leanings(rows[mode]);
    sums.col(mode) = squares(rows[mode]);
  }
  sum_over(team, {&signed_sums, &sums});
  return (sums.array() > 0).select(signed_sums.cwiseQuotient(sums), 0);
}

// An even number of flips leaves a scout what it is.
Small flips_for(const Small& leanings) {
  Small flips = leanings.unaryExpr([](double leaning) { return leaning < 0 ? -1.0 : 1.0; });
  for (Eigen::Index scout = 0; scout < flips.rows(); ++scout) {
    Eigen::Index evenest = 0;
    leanings.row(scout).cwiseAbs().minCoeff(&evenest);
    flips(scout, evenest) *= flips.row(scout).prod();
  }
  return flips;
}

}  // namespace

Shards feasible(const Als& als, Shards rows) {
  if (!als.settings().nonnegative()) return rows;
  const Small flips = flips_for(leanings_of(als.layout().team(), rows.own));
  for (size_t mode = 0; mode < rows.own.size(); ++mode) {
    scale_columns(rows.own[mode], flips.col(mode));
    drop_negative(rows.own[mode]);
  }
  return rows;
}

void discount_negative(Scouts& scouts, double futile) {
  if (scouts.finds.empty()) return;
  SoloTeam team;
  const Small leanings = leanings_of(team, scouts.rows.own);
  const Small flips = flips_for(leanings);
  for (Eigen::Index mode = 0; mode < flips.cols(); ++mode) scouts.scale(mode, flips.col(mode));
  const Eigen::ArrayXd positive = ((1 + leanings.array() * flips.array()) / 2).rowwise().prod();
  for (Scouts::Find& find : scouts.finds) {
    const double share = 1 - positive[find.column];
    find.negative = share < kLeastNegative ? 0 : share * find.energy;
    find.energy -= std::min(find.negative, futile);
  }
  std::ranges::stable_sort(scouts.finds, std::greater(), &Scouts::Find::energy);
}

double negative_lead(const Scouts& scouts, size_t count, double bar) {
  if (count == 0) return 0;
  const Eigen::VectorXd own = hadamard(scouts.grams).diagonal();
  double most = 0;
  for (const Scouts::Find& find : std::span(scouts.finds).first(count))
    most = std::max(most, std::min(find.negative, own[find.column] - bar));
  return most;
}

}  // namespace tidecp::cp

#include "cp/search/succession.h"

#include <algorithm>

#include "cp/solve/row_ops.h"
#include "cp/solve/sums.h"

namespace tidecp::cp {
namespace {

// The least product of the modes' cosines at which two components are the same one.
constexpr double kSameCongruence = 0.25;

struct Resemblance {
  PerMode cosines;  // Per mode, previous columns by new ones.
  Small leanings;   // New columns by mode.
};

// Where each new column goes: a matrix per mode that permutes, flips and balances.
struct Plan {
  std::vector<std::vector<double>> mix;
  std::vector<ComponentId> ids;
  ComponentId next_id;
};

Resemblance compare(std::span<const PackedRows> start, const Layout& layout,
                    const Factors& factors) {
  const int modes = layout.modes();
  Resemblance found{PerMode(modes), Small(factors.width(), modes)};
  PerMode grams(modes);
  std::vector<Small*> sums{&found.leanings};
  for (int mode = 0; mode < modes; ++mode) {
    const tensor::Subset had(start[mode].named());
    grams[mode] = tensor::gram(start[mode].unpacked(&had));
    found.cosines[mode] =
        tensor::cross(start[mode].unpacked(factors.rows.core[mode].get()), factors.rows.own[mode]);
    found.leanings.col(mode) = leanings(factors.rows.own[mode]);
    sums.insert(sums.end(), {&grams[mode], &found.cosines[mode]});
  }
  sum_over(layout.team(), sums);
  for (int mode = 0; mode < modes; ++mode) {
    found.cosines[mode] = inverse_norms(grams[mode]).asDiagonal() * found.cosines[mode] *
                          inverse_norms(factors.grams[mode]).asDiagonal();
  }
  return found;
}

Plan make_plan(const Summary& previous, const PerMode& grams, const Resemblance& resemblance) {
  const int modes = grams.size();
  const Eigen::Index rank = grams[0].cols();
  const std::vector<Eigen::VectorXd> scales = balancing_scales(grams);
  Plan plan{{}, std::vector<ComponentId>(rank, kNoComponent), previous.next_id};
  PerMode mix(modes, Small::Zero(rank, rank));
  Eigen::VectorXd unplaced = hadamard(grams).diagonal();
  const auto place = [&](Eigen::Index r, Eigen::Index column, ComponentId id, auto leaning_in) {
    double parity = 1;
    for (int mode = 0; mode < modes; ++mode) {
      const double sign = mode == modes - 1 ? parity : leaning_in(mode) < 0 ? -1 : 1;
      mix[mode](r, column) = sign * scales[mode][r];
      parity *= sign;
    }
    plan.ids[column] = id;
    unplaced[r] = 0;
  };

  Small congruence = hadamard(resemblance.cosines);
  for (Eigen::Index column = 0, r = 0; congruence.maxCoeff(&column, &r) > kSameCongruence;) {
    congruence.row(column).setZero();
    if (previous.ids[column] == kNoComponent) continue;
    congruence.col(r).setZero();
    place(r, column, previous.ids[column],
          [&](int m) { return resemblance.cosines[m](column, r); });
  }
  for (Eigen::Index r = 0; unplaced.maxCoeff(&r) > 0;) {
    const Eigen::Index column = std::ranges::find(plan.ids, kNoComponent) - plan.ids.begin();
    place(r, column, plan.next_id++, [&](int mode) { return resemblance.leanings(r, mode); });
  }
  plan.mix = flattened(mix);
  return plan;
}

// The row of the stronger of the two newest time bins, since the newest may have only begun.
// `normal` turns a row into its energy.
std::vector<double> usual_row(const Layout& layout, const tensor::Matrix& rows,
                              const Small& normal) {
  using Bin = std::pair<Key, std::vector<double>>;
  const auto keep_newest = [](std::vector<Bin>& bins) {
    std::ranges::sort(bins, std::greater());
    bins.resize(std::min<size_t>(bins.size(), 2));
  };
  const std::span<const Key> keys = layout.keys(layout.modes() - 1);
  std::vector<Bin> bins;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (std::ranges::count(rows.row(i), 0) == rows.cols()) continue;
    bins.push_back({keys[i], {rows.row(i).begin(), rows.row(i).end()}});
    keep_newest(bins);
  }
  for (const auto& theirs : layout.team().gather(std::exchange(bins, {}))) {
    for (const Bin& bin : theirs) expect_shape({&bin.second, 1}, 1, rows.cols());
    bins.insert(bins.end(), theirs.begin(), theirs.end());
  }
  keep_newest(bins);
  const auto energy = [&](const Bin& bin) {
    return as_vector(bin.second).dot(normal * as_vector(bin.second));
  };
  return layout.team().agree(bins.empty() ? std::vector<double>(rows.cols())
                                          : std::ranges::max(bins, {}, energy).second);
}

}  // namespace

Model succeed(const Summary& previous, std::span<const PackedRows> start, const Als& als,
              Factors factors) {
  const Layout& layout = als.layout();
  factors.rows.copies.clear();
  const Resemblance resemblance = compare(start, layout, factors);
  Plan plan = layout.team().agree(make_plan(previous, factors.grams, resemblance));
  expect_shape(plan.mix, layout.modes(), factors.width() * factors.width());
  const PerMode mix = unflattened(plan.mix, factors.width());

  for (int mode = 0; mode < layout.modes(); ++mode) {
    const std::optional<Faint>& faint = factors.faint[mode];
    if (!faint) continue;
    factors.grams[mode] += faint->gram;
    factors.inner += faint->energy(factors.grams, mode);
  }

  std::vector<double> usual_bin;
  factors::Rows rows(layout.modes(), factors.width());
  for (int mode = 0; mode < layout.modes(); ++mode) {
    tensor::Matrix& own = factors.rows.own[mode];
    tensor::multiply(own, mix[mode], own);
    if (mode == layout.modes() - 1)
      usual_bin = usual_row(layout, own, hadamard(factors.grams, mode));
    PackedRows all = packed(layout, factors.rows, mode);
    own = {};
    if (std::optional<Faint>& faint = factors.faint[mode]) {
      faint->rows.multiply(mix[mode]);
      all.add(std::move(faint->rows));
    }
    rows = layout.written(rows, mode, all);
    factors.grams[mode] = mix[mode].transpose() * factors.grams[mode] * mix[mode];
  }
  Accounts accounts = previous.accounts;
  accounts.swept.doubts |= Accounts::kSearched;
  return {{.grams = flattened(factors.grams),
           .scales = empty_model({layout.modes(), int(factors.width())}).summary.scales,
           .ids = std::move(plan.ids),
           .next_id = plan.next_id,
           .energy = als.energy(),
           .inner = factors.inner,
           .nonzeros = als.nonzeros(),
           .exact = true,
           .usual_bin = std::move(usual_bin),
           .accounts = accounts},
          std::move(rows)};
}

}  // namespace tidecp::cp

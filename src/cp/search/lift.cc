#include "cp/search/lift.h"

#include <algorithm>

#include "cp/search/gather.h"
#include "cp/solve/row_ops.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

// Components that share a column, as services share a port, leave a regression on them singular.
constexpr double kLiftRidge = 1e-3;

// The root's value for this member.
template <class T>
T sent_from_root(Team& team, std::vector<T> by_member) {
  if (team.size() == 1) return std::move(by_member[0]);
  std::vector<Bytes> outgoing(team.size());
  for (size_t seat = 0; seat < by_member.size(); ++seat)
    outgoing[seat] = wire::encode(by_member[seat]);
  return wire::decode_message<T>(team.scatter(std::move(outgoing), std::array{size_t{0}})[0]);
}

Matrix picked(const Matrix& rows, const tensor::Subset* subset, const Indexes& labels) {
  Matrix some(labels.size(), rows.cols());
  for_each_row(labels.size(), [&](size_t i) {
    std::ranges::copy(rows.row(subset != nullptr ? (*subset)[labels[i]] : labels[i]),
                      some.row(i).begin());
  });
  return some;
}

void add_rows(const Matrix& some, const Indexes& labels, const tensor::Subset* subset,
              Matrix& rows) {
  if (some.rows() != labels.size() || some.cols() != rows.cols())
    throw Error(Code::kCorrupt, "a peer's rows have the wrong shape");
  for_each_row(labels.size(), [&](size_t i) {
    const std::span<float> row = rows.row(subset != nullptr ? (*subset)[labels[i]] : labels[i]);
    std::ranges::transform(row, some.row(i), row.begin(), std::plus());
  });
}

}  // namespace

Lift::Lift(const Als& whole, CoreSize size, uint64_t seed)
    : whole_(whole),
      core_(whole.layout().team(), whole.layout().modes(), whole.layout().cells(), size, seed) {
  const Layout& layout = whole.layout();
  std::vector<std::vector<Key>> own_keys(layout.modes());
  for (int mode = 0; mode < layout.modes(); ++mode) {
    const std::span<const Key> keys = layout.keys(mode);
    const auto is_kept = [&](size_t i) { return core_.labels().weight(mode, keys[i]) > 0; };
    own_rows_.push_back(tensor::LabelSet::where(keys.size(), is_kept).indexes());
    for (const tensor::Index row : own_rows_[mode]) own_keys[mode].push_back(keys[row]);
  }
  for (const auto& keys : sent_to_root(layout.team(), own_keys)) {
    std::vector<Indexes>& places = places_.emplace_back();
    for (int mode = 0; mode < layout.modes(); ++mode)
      places.push_back(core_.places(mode, keys.at(mode)));
  }
}

Factors Lift::shrunk(const Factors& model) {
  const Layout& layout = whole_.layout();
  std::vector<Matrix> own(layout.modes());
  for (int mode = 0; mode < layout.modes(); ++mode)
    own[mode] = picked(model.rows.own[mode], model.rows.core[mode].get(), own_rows_[mode]);
  const auto by_member = sent_to_root(layout.team(), own);
  if (!layout.team().is_root()) return {};

  Shards rows;
  for (int mode = 0; mode < layout.modes(); ++mode) {
    Matrix& all = rows.own.emplace_back(weights()[mode].size(), model.width());
    for (size_t seat = 0; seat < by_member.size(); ++seat)
      add_rows(by_member[seat].at(mode), places_[seat][mode], nullptr, all);
  }
  rows = core_.shrunk(std::move(rows), &model.grams);
  als_.emplace(whole_, core_.cells());
  return als_->factors(std::move(rows));
}

// In each mode, found = base T + D by least squares. The whole gets model T + D, with the rows of D
// weighted so that their products with the cells are unbiased.
Factors Lift::lifted(const Factors& model, const Factors& base, const Factors& found) const {
  struct Plan {
    std::vector<std::vector<double>> mix;
    std::vector<std::vector<double>> grams;
    size_t width = 0;
  };
  const Layout& layout = whole_.layout();
  Team& team = layout.team();
  PerMode mix;
  PerMode grams;
  std::vector<std::vector<Matrix>> by_member(places_.size());
  for (int mode = 0; team.is_root() && mode < layout.modes(); ++mode) {
    Small shared = ridge_inverse(base.grams[mode], kLiftRidge) *
                   tensor::cross(base.rows.own[mode], found.rows.own[mode]);
    if (mode + 1 == layout.modes()) shared.setZero();
    Matrix rest = found.rows.own[mode];
    tensor::multiply_add(base.rows.own[mode], -shared, rest);
    const Eigen::VectorXd scales =
        base.grams[mode].diagonal().cwiseSqrt().cwiseProduct(inverse_norms(model.grams[mode]));
    mix.emplace_back(scales.asDiagonal() * shared);
    grams.emplace_back(mix[mode].transpose() * model.grams[mode] * mix[mode] + tensor::gram(rest));
    if (whole_.settings().nonnegative()) grams[mode] = grams[mode].cwiseMax(0);
    core_.scale(mode, rest);
    for (size_t seat = 0; seat < places_.size(); ++seat)
      by_member[seat].push_back(picked(rest, nullptr, places_[seat][mode]));
  }
  const Plan lift =
      team.agree(Plan{flattened(mix), flattened(grams), grams.empty() ? 0UL : grams[0].cols()});
  if (lift.width == 0 || lift.width > Matrix::kMaxColumns)
    throw Error(Code::kCorrupt, "a lift has the wrong width");
  expect_shape(lift.mix, layout.modes(), model.width() * lift.width);
  expect_shape(lift.grams, layout.modes(), lift.width * lift.width);
  mix = unflattened(lift.mix, model.width());
  const std::vector<Matrix> rest = sent_from_root(team, std::move(by_member));

  Factors start{.grams = unflattened(lift.grams, lift.width)};
  for (int mode = 0; mode < layout.modes(); ++mode) {
    Matrix& own = start.rows.own.emplace_back();
    if (model.rows.core[mode]) {
      tensor::LabelSet labels = model.rows.core[mode]->labels();
      for (const tensor::Index label : own_rows_[mode]) labels.insert(label);
      start.rows.core.set(mode, std::move(labels));
      const tensor::Subset* subset = start.rows.core[mode].get();
      tensor::multiply(packed(layout, model.rows, mode).unpacked(subset), mix[mode], own);
    } else {
      tensor::multiply(model.rows.own[mode], mix[mode], own);
    }
    add_rows(rest.at(mode), own_rows_[mode], start.rows.core[mode].get(), own);
    sparsify(own, hadamard(start.grams, mode).diagonal(), whole_.unit());
  }
  layout.share(start.rows);
  return start;
}

}  // namespace tidecp::cp

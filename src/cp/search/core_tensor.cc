#include "cp/search/core_tensor.h"

#include <algorithm>

#include "base/parallel.h"
#include "cp/solve/row_ops.h"
#include "tensor/run_builder.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

constexpr int kCalibrationSteps = 12;
constexpr float kMostAdjustment = 4;  // Of a label's weight.

// Components that share a column, as services share a port, leave a regression on them singular.
constexpr double kLiftRidge = 1e-3;

// Each member's value, straight to the root. The others get an empty list.
template <class T>
std::vector<T> sent_to_root(Team& team, const T& mine) {
  if (team.size() == 1) return {mine};
  std::vector<Bytes> outgoing(team.size());
  outgoing[0] = wire::encode(mine);
  std::vector<T> all;
  for (const Bytes& part : team.exchange(std::move(outgoing))) {
    if (team.is_root()) all.push_back(wire::decode_message<T>(part));
  }
  return all;
}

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

void scale_by_roots(Matrix& rows, std::span<const float> weights) {
  for_each_row(rows.rows(), [&](size_t i) {
    const float root = std::sqrt(weights[i]);
    for (float& entry : rows.row(i)) entry *= root;
  });
}

}  // namespace

CoreTensor::CoreTensor(const Als& whole, CoreSize size, uint64_t seed)
    : whole_(whole),
      labels_(CoreLabels::draw(whole.layout().team(), whole.layout().cells(), size, seed, cells_)) {
  const Layout& layout = whole.layout();
  std::vector<std::vector<Key>> own_keys(layout.modes());
  for (int mode = 0; mode < layout.modes(); ++mode) {
    const std::span<const Key> keys = layout.keys(mode);
    const auto is_kept = [&](size_t i) { return labels_.weight(mode, keys[i]) > 0; };
    own_rows_.push_back(tensor::LabelSet::where(keys.size(), is_kept).indexes());
    for (const tensor::Index row : own_rows_[mode]) own_keys[mode].push_back(keys[row]);
  }
  const auto keys = sent_to_root(layout.team(), own_keys);
  auto parts = sent_to_root(layout.team(), std::exchange(cells_, {}));
  if (!layout.team().is_root()) return;

  std::erase_if(parts, [](const tensor::Cells& part) { return part.empty(); });
  for (const tensor::Cells& part : parts) {
    if (part.modes() != layout.modes() || part.values() != parts[0].values())
      throw Error(Code::kCorrupt, "a peer's cells are of another kind");
  }
  cells_ = parts.empty() ? tensor::Cells(layout.modes(), whole.values())
                         : tensor::Cells::concat(parts).merged();
  // A kept label needs its row even if none of its cells is kept: a model may expect one.
  std::vector<tensor::Labels> labels;
  places_.resize(keys.size());
  for (int mode = 0; mode < layout.modes(); ++mode) {
    tensor::Dictionary dictionary;
    dictionary.add(cells_.labels(mode).to_vector());
    for (size_t seat = 0; seat < keys.size(); ++seat)
      places_[seat].push_back(dictionary.add(keys[seat].at(mode)));
    std::vector<float>& weights = weights_.emplace_back();
    for (const Key key : labels.emplace_back(dictionary.labels()).to_vector())
      weights.push_back(std::max(labels_.weight(mode, key), 1.0));
  }
  cells_ = {cells_.values(), std::move(labels), cells_.runs()};
}

// A cell that is light in two modes may stand for more than any label does. It would pass for a
// pattern, and a real one that has such cells is under the grain. So it is left out.
tensor::Cells CoreTensor::weighted_cells() const {
  const int modes = cells_.modes();
  const tensor::ValueTable& value = tensor::ValueTable::of(cells_.values());
  const double most = grain();
  const auto weigh = [&](tensor::Piece& piece) {
    double weight = 1;
    double largest = 1;
    for (int mode = 0; mode + 1 < modes; ++mode) {
      weight *= weights_[mode][piece.cell[mode]];
      largest = std::max<double>(largest, weights_[mode][piece.cell[mode]]);
    }
    piece.after = std::sqrt(weight) * (value(piece.after) - value(piece.before));
    piece.before = 0;
    return weight < 2 * largest || piece.after * piece.after < most;
  };
  tensor::Runs runs;
  for (const tensor::RunPointer& run : cells_.runs())
    runs.push_back(tensor::rewrite(*run, {modes, tensor::Values::kCount}, weigh));
  return tensor::Cells(tensor::Values::kCount, cells_.labels(), std::move(runs)).naming_all();
}

// Raking: each light label's weight moves with the error in the norms of the components that hold
// its slice. Those that cancel say little about the cells, and do not count.
void CoreTensor::calibrate(int mode, const Matrix& rows, const PerMode& grams) {
  const Small overlap = hadamard(grams);
  const Eigen::ArrayXd own = overlap.diagonal();
  const Eigen::VectorXf counted = (2 * overlap.rowwise().sum().array() > own).cast<float>();
  std::vector<float>& weights = weights_[mode];
  Eigen::MatrixXf parts(rows.cols(), rows.rows());  // Of each column's squared norm.
  const Eigen::ArrayXf scales = inverse_norms(grams[mode]).cast<float>();
  Eigen::MatrixXf shares = parts;  // Of each label's slice.
  Eigen::ArrayXf drawn(rows.rows());
  for_each_row(rows.rows(), [&](size_t i) {
    const Key key = cells_.labels(mode)[i];
    drawn[i] = std::max(labels_.weight(mode, key), 1.0);
    parts.col(i) = (Eigen::ArrayXf::Map(rows.row(i).data(), rows.cols()) * scales).square();
    const Eigen::ArrayXd held = parts.col(i).cwiseProduct(counted).cast<double>().array() * own;
    const double slice = std::max({held.sum(), labels_.energy(mode, key), 1e-300});
    shares.col(i) = (held / slice).cast<float>();
  });
  auto adjusted = Eigen::VectorXf::Map(weights.data(), std::ssize(weights));
  for (int step = 0; step < kCalibrationSteps; ++step) {
    const Eigen::VectorXf errors = (parts * adjusted).array().max(0.5F).min(2.0F).log();
    adjusted = (adjusted.array() * (-shares.transpose() * errors).array().exp())
                   .max(1 + (drawn - 1) / kMostAdjustment)
                   .min(1 + (drawn - 1) * kMostAdjustment);
  }
}

Factors CoreTensor::shrunk(const Factors& model) {
  const Layout& layout = whole_.layout();
  std::vector<Matrix> own(layout.modes());
  for (int mode = 0; mode < layout.modes(); ++mode)
    own[mode] = picked(model.rows.own[mode], model.rows.core[mode].get(), own_rows_[mode]);
  const auto by_member = sent_to_root(layout.team(), own);
  if (!layout.team().is_root()) return {};

  Shards rows;
  for (int mode = 0; mode < layout.modes(); ++mode) {
    Matrix& all = rows.own.emplace_back(weights_[mode].size(), model.width());
    for (size_t seat = 0; seat < by_member.size(); ++seat)
      add_rows(by_member[seat].at(mode), places_[seat][mode], nullptr, all);
    if (mode + 1 < layout.modes()) calibrate(mode, all, model.grams);
    scale_by_roots(all, weights_[mode]);
  }
  als_.emplace(whole_, weighted_cells());
  return als_->factors(std::move(rows));
}

// In each mode, found = base T + D by least squares. The whole gets model T + D, with the rows of D
// weighted so that their products with the cells are unbiased.
Factors CoreTensor::lifted(const Factors& model, const Factors& base, const Factors& found) const {
  struct Lift {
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
    scale_by_roots(rest, weights_[mode]);
    for (size_t seat = 0; seat < places_.size(); ++seat)
      by_member[seat].push_back(picked(rest, nullptr, places_[seat][mode]));
  }
  const Lift lift =
      team.agree(Lift{flattened(mix), flattened(grams), grams.empty() ? 0UL : grams[0].cols()});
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

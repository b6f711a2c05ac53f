#include "cp/update/chunk.h"

#include "cp/solve/row_ops.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;
using Line = Eigen::Array<float, Matrix::kPadding, 1>;

Matrix padded(const Eigen::VectorXd& weights) {
  Matrix row(1, weights.size());
  Eigen::VectorXf::Map(row.data(), weights.size()) = weights.cast<float>();
  return row;
}

auto line_of(const Matrix& a, size_t i, size_t first) { return Line::Map(a.row(i).data() + first); }

}  // namespace

void Chunk::start(std::span<const Chosen> chosen, const Eigen::VectorXd& scales) {
  rows = chosen;
  keys.resize(rows.size());
  for (const Chosen& row : rows) __builtin_prefetch(row.packed);
  previous.reset(rows.size(), scales.size());
  for (size_t i = 0; i < rows.size(); ++i) {
    keys[i] = rows[i].key;
    if (rows[i].packed != nullptr)
      factors::unpack_row(rows[i].packed, previous.cols(), previous.row(i).data());
  }
  scale_columns(previous, scales);
}

void Chunk::pick(const Sums& from, Matrix& to) const {
  to.reset(rows.size(), previous.cols());
  for (size_t i = 0; from.rows.rows() > 0 && i < rows.size(); ++i) {
    const tensor::Index place = rows[i].place;
    if (place == Chosen::kNotNamed || (from.labels && !from.labels->labels().contains(place)))
      continue;
    const size_t row = from.labels ? from.labels->before(place) : place;
    for (size_t r = 0; r < to.stride(); r += Matrix::kPadding)
      Line::Map(to.row(i).data() + r) = line_of(from.rows, row, r);
  }
}

void add_scaled(const Matrix& from, const Eigen::VectorXd& weights, Matrix& to) {
  const Matrix all = padded(weights);
  for (size_t r = 0; r < to.stride(); r += Matrix::kPadding) {
    const Line some = line_of(all, 0, r);
    for (size_t i = 0; i < to.rows(); ++i)
      Line::Map(to.row(i).data() + r) += line_of(from, i, r) * some;
  }
}

Eigen::ArrayXf row_norms(const Matrix& rows, const Eigen::VectorXd& weights) {
  const Matrix all = padded(weights);
  Eigen::ArrayXf squares = Eigen::ArrayXf::Zero(rows.rows());
  for (size_t r = 0; r < rows.stride(); r += Matrix::kPadding) {
    const Line some = line_of(all, 0, r);
    for (size_t i = 0; i < rows.rows(); ++i)
      squares[i] += (line_of(rows, i, r) * some).square().sum();
  }
  return squares.sqrt();
}

}  // namespace tidecp::cp

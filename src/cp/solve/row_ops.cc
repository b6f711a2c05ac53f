#include "cp/solve/row_ops.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/parallel.h"

namespace tidecp::cp {
namespace {

using tensor::Matrix;

constexpr size_t kChunkRows = 2048;
constexpr double kAlways = 1e-8;

size_t chunks(size_t rows) { return (rows + kChunkRows - 1) / kChunkRows; }

template <class Body>
void in_chunks(size_t rows, Body body) {
  parallel_for(chunks(rows), [&](size_t chunk, int /*slot*/) {
    const size_t end = std::min(rows, (chunk + 1) * kChunkRows);
    for (size_t i = chunk * kChunkRows; i < end; ++i) body(i, chunk);
  });
}

auto row_of(const Matrix& a, size_t i) {
  return Eigen::Map<const Eigen::ArrayXf>(a.row(i).data(), a.cols());
}

auto row_of(Matrix& a, size_t i) { return Eigen::Map<Eigen::ArrayXf>(a.row(i).data(), a.cols()); }

// Sums term(i) over the rows, in an order that does not depend on the threads.
template <class Term>
Eigen::VectorXd column_sums(const Matrix& shape, Term term) {
  std::vector<Eigen::ArrayXd> sums(chunks(shape.rows()), Eigen::ArrayXd::Zero(shape.cols()));
  in_chunks(shape.rows(), [&](size_t i, size_t chunk) { sums[chunk] += term(i); });
  Eigen::ArrayXd total = Eigen::ArrayXd::Zero(shape.cols());
  for (const auto& sum : sums) total += sum;
  return total;
}

}  // namespace

void for_each_row(size_t rows, absl::FunctionRef<void(size_t i)> body) {
  in_chunks(rows, [&](size_t i, size_t /*chunk*/) { body(i); });
}

double dot(const Matrix& a, const Matrix& b) { return column_dots(a, b).sum(); }

Eigen::VectorXd column_dots(const Matrix& a, const Matrix& b) {
  return column_dots(a, nullptr, b, nullptr);
}

Eigen::VectorXd column_dots(const Matrix& a, const tensor::Subset* in_a, const Matrix& b,
                            const tensor::Subset* in_b) {
  const auto labels = in_a != nullptr ? in_a->labels().indexes() : std::vector<tensor::Index>();
  std::vector<Eigen::ArrayXd> sums(chunks(a.rows()), Eigen::ArrayXd::Zero(a.cols()));
  in_chunks(in_a != nullptr ? labels.size() : a.rows(), [&](size_t i, size_t chunk) {
    const tensor::Index label = in_a != nullptr ? labels[i] : i;
    if (in_b != nullptr && !in_b->labels().contains(label)) return;
    const auto other = row_of(b, in_b != nullptr ? (*in_b)[label] : label);
    sums[chunk] += row_of(a, i).cast<double>() * other.cast<double>();
  });
  Eigen::ArrayXd total = Eigen::ArrayXd::Zero(a.cols());
  for (const auto& sum : sums) total += sum;
  return total;
}

double dot(const Matrix& a, const tensor::Subset* in_a, const Matrix& b,
           const tensor::Subset* in_b) {
  return column_dots(a, in_a, b, in_b).sum();
}

Eigen::VectorXd leanings(const Matrix& a) {
  return column_sums(a,
                     [&](size_t i) { return (row_of(a, i) * row_of(a, i).abs()).cast<double>(); });
}

Eigen::VectorXd squares(const Matrix& a) {
  return column_sums(a, [&](size_t i) { return row_of(a, i).square().cast<double>(); });
}

Eigen::VectorXd totals(const Matrix& a) {
  return column_sums(a, [&](size_t i) { return row_of(a, i).cast<double>(); });
}

void scale_columns(Matrix& a, const Eigen::VectorXd& factors) {
  if (!factors.isOnes(0)) scale_columns(a, factors, a);
}

// Adding zero turns -0 into 0, which a packed row need not hold.
void scale_columns(const Matrix& a, const Eigen::VectorXd& factors, Matrix& out) {
  const Eigen::ArrayXf narrow = factors.cast<float>();
  in_chunks(a.rows(), [&](size_t i, size_t) { row_of(out, i) = row_of(a, i) * narrow + 0.0F; });
}

void drop_negative(Matrix& a) {
  in_chunks(a.rows(), [&](size_t i, size_t) { row_of(a, i) = row_of(a, i).max(0.0F) + 0.0F; });
}

void subtract(const Matrix& a, const Matrix& b, Matrix& out) {
  in_chunks(a.rows(), [&](size_t i, size_t) { row_of(out, i) = row_of(a, i) - row_of(b, i); });
}

void extrapolate(Matrix& from, const Matrix& through, float further) {
  in_chunks(from.rows(), [&](size_t i, size_t) {
    row_of(from, i) = row_of(through, i) + further * (row_of(through, i) - row_of(from, i));
  });
}

Matrix side_by_side(const Matrix& left, const Matrix& right) {
  Matrix both(left.rows(), left.cols() + right.cols());
  in_chunks(left.rows(),
            [&](size_t i, size_t) { row_of(both, i) << row_of(left, i), row_of(right, i); });
  return both;
}

tensor::Negligible negligible(const Eigen::VectorXd& weights, double unit) {
  // In amplitudes, the square roots of energies, which cannot overflow a float.
  Matrix norms(1, weights.size());
  row_of(norms, 0) = weights.array().max(0).sqrt().cast<float>();
  return {.norms = std::move(norms),
          .share = 1e-2F,
          .always = static_cast<float>(std::sqrt(kAlways * unit)),
          .never = static_cast<float>(std::sqrt(1e-2 * unit))};
}

void sparsify(Matrix& rows, const Eigen::VectorXd& weights, double unit) {
  tensor::sparsify(rows, negligible(weights, unit));
}

void drop_faint(Matrix& rows, const Eigen::VectorXd& weights, double least) {
  const tensor::LabelSet strong = strong_rows(rows, weights, least);
  in_chunks(rows.rows(), [&](size_t i, size_t) {
    if (!strong.contains(i)) row_of(rows, i) = 0;
  });
}

}  // namespace tidecp::cp

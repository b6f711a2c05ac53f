#pragma once

// Elementwise work on factor rows, on all threads. Products are in tensor/kernels/kernels.h.

#include <absl/functional/function_ref.h>

#include <Eigen/Core>

#include "tensor/kernels/kernels.h"

namespace tidecp::cp {

// Calls body(i) for each i below `rows`.
void for_each_row(size_t rows, absl::FunctionRef<void(size_t i)> body);

// The sum of the elementwise product.
double dot(const tensor::Matrix& a, const tensor::Matrix& b);

// The same for each column.
Eigen::VectorXd column_dots(const tensor::Matrix& a, const tensor::Matrix& b);

// Both for rows that go with subsets of one mode's labels, as in tensor::Factors.
Eigen::VectorXd column_dots(const tensor::Matrix& a, const tensor::Subset* in_a,
                            const tensor::Matrix& b, const tensor::Subset* in_b);
double dot(const tensor::Matrix& a, const tensor::Subset* in_a, const tensor::Matrix& b,
           const tensor::Subset* in_b);

// For each column, the sum of x |x|. Its sign is that of the column's strong entries.
Eigen::VectorXd leanings(const tensor::Matrix& a);

// For each column, the sum of x^2.
Eigen::VectorXd squares(const tensor::Matrix& a);

// For each column, the sum of x.
Eigen::VectorXd totals(const tensor::Matrix& a);

// Multiplies each column by its factor.
void scale_columns(tensor::Matrix& a, const Eigen::VectorXd& factors);
void scale_columns(const tensor::Matrix& a, const Eigen::VectorXd& factors,
                   tensor::Matrix& out);  // `out` has the same shape.

// Zeroes the negative entries.
void drop_negative(tensor::Matrix& a);

// out = a - b. `out` has the same shape, and may be either.
void subtract(const tensor::Matrix& a, const tensor::Matrix& b, tensor::Matrix& out);

// Moves `from` to `through`, and on by `further` times that step.
void extrapolate(tensor::Matrix& from, const tensor::Matrix& through, float further);

// The columns of `left`, then those of `right`.
tensor::Matrix side_by_side(const tensor::Matrix& left, const tensor::Matrix& right);

// Zeroes negligible entries, so that rows are small to send and store. Entry r of a row puts
// energy row[r]^2 weights[r] into the model. It goes if that is below 1e-8 `unit`, or below both
// 1e-4 of the row's largest and 1e-2 `unit`. So even a faint new row keeps its strong entries.
void sparsify(tensor::Matrix& rows, const Eigen::VectorXd& weights, double unit);
tensor::Negligible negligible(const Eigen::VectorXd& weights, double unit);  // What it zeroes.

// The nonzero rows whose energy, as in sparsify(), is at least `least`.
tensor::LabelSet strong_rows(const tensor::Matrix& rows, const Eigen::VectorXd& weights,
                             double least);

// Zeroes the other rows.
void drop_faint(tensor::Matrix& rows, const Eigen::VectorXd& weights, double least);

}  // namespace tidecp::cp

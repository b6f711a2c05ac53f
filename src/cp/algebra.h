#pragma once

// The small dense algebra of CP, on matrices with a row and a column for each component.

#include <Eigen/Core>
#include <vector>

namespace tidecp::cp {

using Small = Eigen::MatrixXd;
using PerMode = std::vector<Small>;

// Added to the unit diagonal of a normal matrix. Without it, components grow and cancel.
inline constexpr double kRidge = 4e-5;

// The elementwise product of every mode's matrix but that of `skip`.
Small hadamard(const PerMode& parts, int skip = -1);

// 1 / sqrt of the diagonal, and 0 for a component of zeros.
Eigen::VectorXd inverse_norms(const Small& gram);

// 1 / the diagonal, and 0 where that would not fit in a float.
Eigen::VectorXd inverse_diagonal(const Small& normal);

// `normal` with a ridge relative to its diagonal, which is 0 where inverse_diagonal() is.
Small with_ridge(Small normal, double ridge);

// The inverse of that matrix. Components of zeros stay zero.
Small ridge_inverse(const Small& normal, double ridge);

// Per mode, the factor for each column that gives a component the same norm in every mode.
std::vector<Eigen::VectorXd> balancing_scales(const PerMode& grams);

// The modes with time first, so that a new time bin has a row before the others are solved.
std::vector<int> solving_order(int modes);

inline auto as_vector(std::vector<double>& v) { return Eigen::VectorXd::Map(v.data(), v.size()); }
inline auto as_vector(const std::vector<double>& v) {
  return Eigen::VectorXd::Map(v.data(), v.size());
}

// Matrices to and from their stored form.
std::vector<std::vector<double>> flattened(const PerMode& parts);
PerMode unflattened(const std::vector<std::vector<double>>& parts, Eigen::Index rows);

}  // namespace tidecp::cp

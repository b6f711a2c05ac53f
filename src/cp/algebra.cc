#include "cp/algebra.h"

#include <Eigen/Cholesky>
#include <algorithm>
#include <cmath>

namespace tidecp::cp {

Small hadamard(const PerMode& parts, int skip) {
  Small product = Small::Ones(parts[0].rows(), parts[0].cols());
  for (int mode = 0; mode < parts.size(); ++mode) {
    if (mode != skip) product.array() *= parts[mode].array();
  }
  return product;
}

Eigen::VectorXd inverse_norms(const Small& gram) {
  constexpr double kLeast = 1e-70;  // Below this, the inverse would not fit in a float.
  return gram.diagonal().unaryExpr([](double x) { return x > kLeast ? 1 / std::sqrt(x) : 0; });
}

Eigen::VectorXd inverse_diagonal(const Small& normal) {
  constexpr double kLeast = 1e-33;  // This leaves room for a normal matrix that is nearly singular.
  return normal.diagonal().unaryExpr([](double x) { return x > kLeast ? 1 / x : 0; });
}

Small with_ridge(Small normal, double ridge) {
  normal.diagonal() =
      (inverse_diagonal(normal).array() > 0).select((1 + ridge) * normal.diagonal(), 0);
  return normal;
}

Small ridge_inverse(const Small& normal, double ridge) {
  const Eigen::VectorXd scale = inverse_diagonal(normal).cwiseSqrt();
  Small unit = scale.asDiagonal() * normal * scale.asDiagonal();
  // Rounding can leave a Gram matrix slightly indefinite. A larger ridge always mends that.
  for (; ridge < 1; ridge *= 100) {
    unit.diagonal().setConstant(1 + ridge);
    const Eigen::LLT<Small> factored(unit);
    if (factored.info() != Eigen::Success) continue;
    return scale.asDiagonal() * factored.solve(Small(scale.asDiagonal()));
  }
  return Small::Zero(normal.rows(), normal.cols());
}

std::vector<Eigen::VectorXd> balancing_scales(const PerMode& grams) {
  const Eigen::ArrayXd norm = hadamard(grams).diagonal().array().max(0).pow(0.5 / grams.size());
  std::vector<Eigen::VectorXd> scales;
  for (const Small& gram : grams) scales.emplace_back(norm * inverse_norms(gram).array());
  return scales;
}

std::vector<int> solving_order(int modes) {
  std::vector<int> order{modes - 1};
  for (int mode = 0; mode < modes - 1; ++mode) order.push_back(mode);
  return order;
}

std::vector<std::vector<double>> flattened(const PerMode& parts) {
  std::vector<std::vector<double>> flat;
  for (const Small& part : parts) flat.emplace_back(part.data(), part.data() + part.size());
  return flat;
}

PerMode unflattened(const std::vector<std::vector<double>>& parts, Eigen::Index rows) {
  PerMode matrices;
  for (const auto& part : parts) {
    matrices.emplace_back(Eigen::Map<const Small>(part.data(), rows, part.size() / rows));
  }
  return matrices;
}

}  // namespace tidecp::cp

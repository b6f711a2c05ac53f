#include "cp/solve/row_solver.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace tidecp::cp {
namespace {

using factors::Kind;
using tensor::Matrix;
using testing::ElementsAre;
using testing::FloatNear;

Matrix matrix_of(const Small& small) {
  Matrix matrix(small.rows(), small.cols());
  for (Eigen::Index i = 0; i < small.rows(); ++i) {
    for (Eigen::Index j = 0; j < small.cols(); ++j) matrix(i, j) = static_cast<float>(small(i, j));
  }
  return matrix;
}

Small small_of(const Matrix& matrix) {
  return Small::NullaryExpr(matrix.rows(), matrix.cols(),
                            [&](Eigen::Index i, Eigen::Index j) { return matrix(i, j); });
}

std::vector<float> solved(Kind kind, const Small& normal, const Small& sums) {
  Matrix rows = matrix_of(sums);
  RowSolver(kind, normal, std::nullopt, 1e-9).solve(rows, rows);
  return {rows.row(0).begin(), rows.row(0).end()};
}

// Entries are zero but for a `share` of them, which are uniform in [0, 1).
Small random_matrix(Eigen::Index rows, Eigen::Index cols, double share, std::mt19937_64& random) {
  std::uniform_real_distribution<double> uniform;
  return Small::NullaryExpr(rows, cols,
                            [&] { return uniform(random) < share ? uniform(random) : 0; });
}

TEST(RowSolver, ANonnegativeRowIsNotTheSignedOneWithZerosForItsNegativeEntries) {
  const Small normal{{1, 0.8}, {0.8, 1}};
  const Small sums{{1, 0.44}};
  EXPECT_THAT(solved(Kind::kSigned, normal, sums),
              ElementsAre(FloatNear(1.8, 1e-5), FloatNear(-1, 1e-5)));
  EXPECT_THAT(solved(Kind::kNonnegative, normal, sums), ElementsAre(FloatNear(1, 1e-5), 0));
}

// The conditions of Karush, Kuhn and Tucker: no entry can gain by rising, nor by falling unless it
// is zero. With more columns than cells the normal matrix is singular.
TEST(RowSolver, NonnegativeRowsAreOptimal) {
  std::mt19937_64 random(1);
  for (const int width : {1, 5, 32, 100}) {
    for (const double share : {0.1, 0.5, 1.0}) {
      const Small others = random_matrix(60, width, share, random);
      const Small normal = others.transpose() * others;
      const Small mixed = random_matrix(70, width, 0.3, random) * others.transpose();
      const Small noise = random_matrix(70, 60, 0.5, random) - random_matrix(70, 60, 0.5, random);
      const Matrix sums = matrix_of((mixed + noise) * others);
      Matrix rows(sums.rows(), width);
      const tensor::Solved totals =
          RowSolver(Kind::kNonnegative, normal, std::nullopt).solve(sums, rows);

      const Small x = small_of(rows);
      const Small gradient = small_of(sums) - x * with_ridge(normal, kRidge);
      const double slack = 1e-5 * small_of(sums).cwiseAbs().maxCoeff();
      SCOPED_TRACE(testing::Message() << width << " columns, share " << share);
      EXPECT_GE(x.minCoeff(), 0);
      EXPECT_LE(gradient.maxCoeff(), slack);
      EXPECT_GE((x.array() > 0).select(gradient, 0).minCoeff(), -slack);
      EXPECT_TRUE(totals.gram.isApprox(x.transpose() * x, 1e-9));
    }
  }
}

TEST(RowSolver, AnUnusedColumnStaysZero) {
  for (const Kind kind : {Kind::kSigned, Kind::kNonnegative}) {
    EXPECT_THAT(solved(kind, Small{{4, 0}, {0, 0}}, Small{{2, 1}}),
                ElementsAre(FloatNear(0.5, 1e-6), 0));
  }
}

TEST(RowSolver, RowsThatNothingPullsAtDoNotShrink) {
  const Small start{{3, 0, 1}};
  for (const Kind kind : {Kind::kSigned, Kind::kNonnegative}) {
    const RowSolver solver(kind, Small{{2, 1, 0.5}, {1, 3, 1}, {0.5, 1, 1}}, 1);
    Matrix rows = matrix_of(start);
    for (int round = 0; round < 1000; ++round) {
      Matrix pull(1, 3);
      solver.step(pull, rows);
    }
    EXPECT_TRUE(small_of(rows).isApprox(start, 1e-3));
  }
}

}  // namespace
}  // namespace tidecp::cp

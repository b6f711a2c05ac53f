#include "cp/solve/row_ops.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tidecp::cp {
namespace {

using testing::ElementsAre;

std::vector<float> sparsified(std::vector<float> row) {
  tensor::Matrix matrix(1, row.size());
  std::ranges::copy(row, matrix.data());
  sparsify(matrix, Eigen::VectorXd::Ones(row.size()), 1);
  return {matrix.row(0).begin(), matrix.row(0).end()};
}

TEST(Sparsify, DropsWhatIsNegligibleBesideTheRowsLargest) {
  EXPECT_THAT(sparsified({1, -0.02, 0.005}), ElementsAre(1, -0.02F, 0));
}

TEST(Sparsify, KeepsAFaintRowButNotAVanishingOne) {
  EXPECT_THAT(sparsified({1e-3, 1e-6}), ElementsAre(1e-3F, 0));
  EXPECT_THAT(sparsified({1e-5, 1e-6}), ElementsAre(0, 0));
}

TEST(Sparsify, AHugeEntryDoesNotWipeOutOrdinaryOnes) {
  EXPECT_THAT(sparsified({1e15, 1}), ElementsAre(1e15F, 1));
}

}  // namespace
}  // namespace tidecp::cp

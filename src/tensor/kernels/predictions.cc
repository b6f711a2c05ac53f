// What a model says of some cells.

#include "tensor/columns/loops.h"
#include "tensor/kernels/block_kernels.h"
#include "tensor/kernels/kernels.h"

namespace tidecp::tensor {

void predict(const Cells& cells, Factors factors, PredictionVisitor visitor) {
  const Operands operands = operands_of(cells, factors);
  cells.visit([&](const Block& block, int slot) {
    std::array<float, kBlockCells> predicted;
    if (factors.subsets == Subsets{}) {
      predict_block(block, operands, predicted.data());
    } else {
      Block renumbered = block;
      renumber_block(renumbered, factors.subsets);
      predict_block(renumbered, operands, predicted.data());
    }
    visitor(block, slice(predicted, 0, block.size), slot);
  });
}

Eigen::VectorXd inner_products(const Cells& cells, Factors factors) {
  const auto smallest = std::ranges::min_element(factors, {}, &Matrix::rows);
  Matrix products;
  mttkrp(cells, factors, static_cast<int>(smallest - factors.begin()), products);
  return cross(products, *smallest).diagonal();
}

}  // namespace tidecp::tensor

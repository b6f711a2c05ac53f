#pragma once

// The arithmetic of CP. Each kernel runs on all threads, with the widest vector instructions that
// the processor has. For given inputs, processor and thread count, the result is always the same.

#include <absl/functional/function_ref.h>

#include <Eigen/Core>
#include <span>

#include "tensor/cells/cells.h"
#include "tensor/kernels/matrix.h"
#include "tensor/labels/label_set.h"

namespace tidecp::tensor {

// One matrix for each mode, all of one rank, with at least a row for each of the cells' labels in
// that mode. It borrows them.
struct Factors : std::span<const Matrix> {
  Factors(const std::vector<Matrix>& matrices, const Subsets& subsets = {})
      : span(matrices), subsets(subsets) {}

  // A mode before the last two may have rows only for these labels, and then one of zeros for all
  // the rest. So has an MTTKRP for that mode.
  Subsets subsets;
};

// Sets out(i, r) to the sum, over the cells whose index in `mode` is i, of the cell's value times
// its rows of the other modes' factors at r. `out` gets a row for each label, or as many as
// factors[mode] if that has more. Only the shape of factors[mode] is read: it may be empty, or be
// `out`.
void mttkrp(const Cells& cells, Factors factors, int mode, Matrix& out);

// The MTTKRPs of one sweep: the cells stay the same, and between two calls only the factor of the
// first call's mode changes. If the last mode is followed by the one before it, as it should be,
// the two cost little more than one. For one thread.
class Sweep {
 public:
  Sweep();
  ~Sweep();

  void mttkrp(const Cells& cells, Factors factors, int mode, Matrix& out);

 private:
  struct Pairs;
  struct Files;

  void of_runs(const Cells& cells, Factors factors, int mode, Matrix& out);

  std::unique_ptr<Pairs> pairs_;
  std::unique_ptr<Files> files_;
};

// The labels of `mode` at which the sum over the cells of |value| times the other modes' sizes may
// be above `least`. sizes[k] has a number for each row of factors[k]. If they bound the rows, no
// other label has an MTTKRP above `least`. It takes one byte for each label and thread.
using Sizes = std::array<std::vector<float>, kMaxModes>;
LabelSet reached(const Cells& cells, Factors factors, int mode, const Sizes& sizes, double least);

// Calls visitor(block, predicted, slot) for every block, inside a parallel_for. predicted[i] is the
// model's value at cell i, so in merged cells the residual is block.value[i] - predicted[i].
using PredictionVisitor =
    absl::FunctionRef<void(const Block& block, std::span<const float> predicted, int slot)>;
void predict(const Cells& cells, Factors factors, PredictionVisitor visitor);

// For each component, the inner product of the cells with it. Their sum is <X, M>.
Eigen::VectorXd inner_products(const Cells& cells, Factors factors);

// The same as if each nonzero were 1. It is slow, but skips the cells that have a row of zeros.
Eigen::VectorXd sums_on_nonzeros(const Cells& cells, Factors factors);

// <X, M> and A'A in doubles throughout, and so several times slower. Floats may lose 5e-5 of each.
double exact_inner(const Cells& cells, Factors factors);
Eigen::MatrixXd exact_gram(const Matrix& a);

// A'B, for matrices with the same number of rows. This and the products below skip the zeros of A.
Eigen::MatrixXd cross(const Matrix& a, const Matrix& b);

// A'A.
Eigen::MatrixXd gram(const Matrix& a);

// out = A B, reshaped to fit. With B an inverse, this solves every row. `out` may be `a`.
void multiply(const Matrix& a, const Eigen::MatrixXd& b, Matrix& out);

// out += A B. `out` may be `a`.
void multiply_add(const Matrix& a, const Eigen::MatrixXd& b, Matrix& out);

// The size of entry r of a row is |row[r]| norms(0, r). It is negligible if that is at most `share`
// of the row's largest, with the bound kept between `always` and `never`.
struct Negligible {
  Matrix norms;
  float share;
  float always;
  float never;
};

// Zeroes the negligible entries.
void sparsify(Matrix& a, const Negligible& negligible);

struct Solved {
  Eigen::MatrixXd gram;     // Of the new rows.
  double inner = 0;         // The sum of the elementwise product of `sums` and the new rows,
  double inner_before = 0;  // and of the old. This is 0 if `out` is `sums`.
};

// multiply(), sparsify() unless `negligible` is null, and gram(), in one pass over the rows. `out`
// has the shape of `sums`, and may be it.
Solved solve(const Matrix& sums, const Eigen::MatrixXd& inverse, const Negligible* negligible,
             Matrix& out);

// The same with the nonnegative rows of nonnegative.h, for which it takes the normal matrix itself.
Solved solve_nonnegative(const Matrix& sums, const Eigen::MatrixXd& normal,
                         const Negligible* negligible, Matrix& out);

}  // namespace tidecp::tensor

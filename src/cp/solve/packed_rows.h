#pragma once

#include <absl/functional/function_ref.h>

#include <Eigen/Core>
#include <vector>

#include "factors/packing.h"
#include "tensor/labels/label_set.h"

namespace tidecp::cp {

using Indexes = std::vector<tensor::Index>;

// A parallel_for over parcels or links that have so many rows together. A round's rows are mostly
// packed sooner than another thread wakes.
void for_each_part(size_t rows, size_t parts, absl::FunctionRef<void(size_t part)> body);

// Some nonzero rows, packed end to end.
struct Parcel {
  Indexes labels;
  tensor::Buffer<factors::Word> rows;
};

// The nonzero rows of one mode, in memory that follows their nonzero entries. A matrix that goes
// with a subset has a row for each of its labels and then one of zeros. With a null subset it has a
// row for every label.
class PackedRows {
 public:
  PackedRows() = default;
  // If the parcels `overlap`, a label's row is the sum of those that they have for it.
  PackedRows(size_t labels, size_t cols, std::vector<Parcel> parcels = {}, bool overlap = false)
      : labels_(labels), cols_(cols), overlap_(overlap), parcels_(std::move(parcels)) {}

  size_t cols() const { return cols_; }
  tensor::LabelSet named() const;  // The labels that have a row.

  // Adds the nonzero rows of a matrix, for labels that have none yet. It leaves out row i unless
  // wanted(i).
  void add(
      const tensor::Matrix& rows, const tensor::Subset* subset,
      absl::FunctionRef<bool(size_t i)> wanted = [](size_t) { return true; });
  void add(PackedRows other);

  // The energy of each row, as in sparsify(), in no order.
  std::vector<float> energies(const Eigen::VectorXd& weights) const;
  // Moves out the rows that have more than `least`.
  PackedRows take_above(const Eigen::VectorXd& weights, double least);

  Eigen::MatrixXd gram() const;  // No parcels may overlap, here and in the two above.

  // Multiplies each row by a square matrix.
  void multiply(const Eigen::MatrixXd& mix);

  // It reuses the matrix's memory if it can.
  void unpack(const tensor::Subset* subset, tensor::Matrix& out) const;
  tensor::Matrix unpacked(const tensor::Subset* subset) const;

  // Sets rows[label] for the labels that have one. They stay valid until this changes.
  void point_at(std::span<const factors::Word*> rows) const;

 private:
  size_t labels_ = 0;
  size_t cols_ = 0;
  bool overlap_ = false;
  std::vector<Parcel> parcels_;
};

}  // namespace tidecp::cp

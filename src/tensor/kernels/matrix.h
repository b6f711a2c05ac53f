#pragma once

#include <span>

#include "base/wire.h"
#include "tensor/columns/buffer.h"

namespace tidecp::tensor {

// A row for each label and a column for each component. Rows are padded with zeros to whole cache
// lines, so kernels need no code for odd ranks. Copies are deep.
class Matrix {
 public:
  static constexpr size_t kPadding = 16;
  static constexpr size_t kMaxColumns = 256;

  Matrix() = default;
  Matrix(size_t rows, size_t cols) { reset(rows, cols); }

  // All zeros in the given shape, reusing the memory if it can.
  void reset(size_t rows, size_t cols);

  // Drops the rows from this one on.
  void keep_rows(size_t rows) {
    rows_ = rows;
    data_.resize(rows * stride_);
  }

  size_t rows() const { return rows_; }
  size_t cols() const { return cols_; }
  size_t stride() const { return stride_; }  // In floats.

  std::span<float> row(size_t i) { return {data() + i * stride_, cols_}; }
  std::span<const float> row(size_t i) const { return {data() + i * stride_, cols_}; }
  float& operator()(size_t i, size_t col) { return data_[i * stride_ + col]; }
  float operator()(size_t i, size_t col) const { return data_[i * stride_ + col]; }

  // The padding must stay zero.
  float* data() { return data_.data(); }
  const float* data() const { return data_.data(); }

  void write(wire::Writer& writer) const;
  static Matrix read(wire::Reader& reader);

  bool operator==(const Matrix&) const = default;

 private:
  size_t rows_ = 0;
  size_t cols_ = 0;
  size_t stride_ = 0;
  Buffer<float> data_;
};

}  // namespace tidecp::tensor

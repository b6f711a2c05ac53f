#include "tensor/kernels/matrix.h"

#include <algorithm>

#include "base/parallel.h"

namespace tidecp::tensor {

void Matrix::reset(size_t rows, size_t cols) {
  check(cols <= kMaxColumns, "a matrix has at most kMaxColumns columns");
  rows_ = rows;
  cols_ = cols;
  stride_ = (cols + kPadding - 1) / kPadding * kPadding;
  data_.clear();
  data_.resize(rows * stride_);

  constexpr size_t kChunk = size_t{1} << 19;
  parallel_for((data_.size() + kChunk - 1) / kChunk, [&](size_t chunk, int /*slot*/) {
    std::fill_n(data() + chunk * kChunk, std::min(kChunk, data_.size() - chunk * kChunk), 0.0F);
  });
}

void Matrix::write(wire::Writer& writer) const {
  writer.put(cols_);
  writer.put(rows_);
  for (size_t i = 0; i < rows_ && cols_ > 0; ++i) writer.raw(row(i).data(), row(i).size_bytes());
}

Matrix Matrix::read(wire::Reader& reader) {
  const auto cols = reader.get<size_t>();
  if (cols > kMaxColumns) throw Error(Code::kCorrupt, "a matrix has {} columns", cols);
  if (cols == 0) return {reader.get<uint32_t>(), 0};
  const size_t row_bytes = cols * sizeof(float);
  Matrix matrix(reader.count(row_bytes), cols);
  for (size_t i = 0; i < matrix.rows(); ++i) {
    std::memcpy(matrix.row(i).data(), reader.raw(row_bytes).data(), row_bytes);
  }
  return matrix;
}

}  // namespace tidecp::tensor

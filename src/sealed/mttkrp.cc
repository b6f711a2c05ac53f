#include "sealed/mttkrp.h"

#include "sealed/search.h"
#include "tensor/adder.h"

namespace tidecp::sealed {
namespace {

void multiply_each_row(tensor::Matrix& matrix, std::span<const float> by) {
  for (size_t i = 0; i < matrix.rows(); ++i) {
    std::ranges::transform(matrix.row(i), by, matrix.row(i).begin(), std::multiplies());
  }
}

}  // namespace

void Mttkrp::add(const Reader& reader, const Binding& binding, Range range,
                 std::span<const tensor::Matrix> factors, int mode, tensor::Matrix& out) {
  const int modes = reader.summary().modes;
  check(factors.size() == modes, "there is a factor for each mode");
  tensor::Operands operands{.modes = modes, .stride = out.stride()};
  for (int k = 0; k < modes; ++k) {
    check(k == mode || factors[k].cols() == out.cols(), "factors have one rank");
    k == mode ? rows_[k].reset(binding.indexes(k).size(), out.cols())
              : binding.copy_rows(k, factors[k], rows_[k]);
    check(rows_[k].rows() * out.stride() / 2 <= ~uint32_t{0}, "a factor is under 32 GiB");
    operands.rows[k] = rows_[k].data();
  }

  // The row of a file's only time is the same in every term, so it is applied once to each port.
  const int time = modes - 1;
  const bool folds_time = modes > kMinModes && mode != time && rows_[time].rows() == 1;
  if (folds_time) --operands.modes;
  if (folds_time && mode != time - 1) multiply_each_row(rows_[time - 1], rows_[time].row(0));

  tensor::Adder adder(operands, mode, rows_[mode].data());
  scan(reader, {range}, [&](const tensor::Block& block) { adder.add(block); });
  adder.finish();
  if (folds_time && mode == time - 1) multiply_each_row(rows_[mode], rows_[time].row(0));
  binding.add_rows(mode, rows_[mode], out);
}

}  // namespace tidecp::sealed

#include "sealed/mttkrp.h"

#include "sealed/search.h"
#include "tensor/adder.h"

namespace tidecp::sealed {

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
  tensor::Adder adder(operands, mode, rows_[mode].data());
  scan(reader, {range}, [&](const tensor::Block& block) { adder.add(block); });
  adder.finish();
  binding.add_rows(mode, rows_[mode], out);
}

}  // namespace tidecp::sealed

#pragma once

#include "sealed/binding.h"

namespace tidecp::sealed {

// MTTKRPs of sealed files, on one thread. It keeps one file's rows between calls, only so that
// their memory is reused.
class Mttkrp {
 public:
  // Adds to `out` what tensor::mttkrp() gives for the file's cells in the range. The factors and
  // `out` have a row for each of the node's labels, and factors[mode] is not read. If the reader
  // throws, `out` is unchanged.
  void add(const Reader& reader, const Binding& binding, Range range,
           std::span<const tensor::Matrix> factors, int mode, tensor::Matrix& out);

 private:
  std::array<tensor::Matrix, kMaxModes> rows_;  // By the file's numbers.
};

}  // namespace tidecp::sealed

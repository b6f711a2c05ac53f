#pragma once

#include <vector>

#include "base/key.h"
#include "base/wire.h"
#include "tensor/kernels/matrix.h"

namespace tidecp::factors {

// Rows in the open: values.row(i) belongs to keys[i].
struct Table {
  std::vector<Key> keys;
  tensor::Matrix values;

  void write(wire::Writer& writer) const;
  static Table read(wire::Reader& reader);
};

}  // namespace tidecp::factors

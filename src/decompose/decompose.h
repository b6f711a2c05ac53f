#pragma once

// A nonnegative CP model of some cells, made on one node with the solver of the cluster's model.

#include "query/cores.h"
#include "query/memory.h"
#include "query/query.h"
#include "tensor/entries.h"
#include "tensor/values.h"

namespace tidecp::decompose {

struct Request {
  tensor::Values values = tensor::Values::kLog1p;
  int rank = 16;  // At most. A component that would add nothing is left out.
  size_t top = 10;
};

struct Component {
  double weight = 0;
  // By mode, the largest entries of a column with unit norm. None is zero.
  std::vector<std::vector<std::pair<Key, float>>> top;
  // The boxes of which it explains much, by their places, with that share. The largest is first.
  std::vector<std::pair<uint32_t, float>> boxes;
};

struct Model {
  uint64_t nonzeros = 0;
  double fit = 1;
  std::vector<Component> components;  // The heaviest first.
};

// Each cell comes once. Given boxes, each one's cells are first scaled to an energy of 1, and
// boxes that are alike but for their times share a component. Throws kTooLarge if the factors could
// never fit in the memory.
Model decompose(tensor::Entries cells, const std::optional<std::vector<query::Box>>& boxes,
                const Request& request, query::Memory& memory, query::Effort& effort);

}  // namespace tidecp::decompose

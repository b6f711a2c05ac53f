#pragma once

// A nonnegative CP model of some cells, made on one node with the solver of the cluster's model.

#include "decompose/members.h"
#include "query/cores.h"
#include "query/memory.h"
#include "query/query.h"
#include "tensor/columns/values.h"
#include "tensor/entries/entries.h"

namespace tidecp::decompose {

struct Request {
  tensor::Values values = tensor::Values::kLog1p;
  int rank = 16;  // At most. A component that would add nothing is left out.
  size_t top = 10;
  Counts counts;  // It is needed with boxes.
};

struct Component {
  double weight = 0;
  // By mode, the largest entries of a column with unit norm. None is zero.
  std::vector<std::vector<std::pair<Key, float>>> top;
  std::vector<uint32_t> boxes;  // Those of its campaign, by their places.
};

struct Model {
  uint64_t nonzeros = 0;
  double fit = 1;
  std::vector<Component> components;  // The heaviest first.
};

// Each cell comes once, in the order of the labels. Given the boxes of findings, each one's cells
// are first scaled to an energy of 1, and the components are their campaigns. Throws kTooLarge if
// the factors could never fit in the memory.
Model decompose(tensor::Entries cells, const std::optional<std::vector<query::Box>>& boxes,
                const Request& request, query::Memory& memory, query::Effort& effort);

}  // namespace tidecp::decompose

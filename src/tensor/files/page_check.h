#pragma once

// A store goes by the ranges that a file claims for its pages, and binds only the labels of its own
// cells. So a file that was written wrongly could give it a label with no index. These functions
// throw kCorrupt instead.

#include "tensor/files/binding.h"
#include "tensor/runs/run.h"

namespace tidecp::tensor {

// For the indexes of cells that the file claims are the store's.
void expect_bound(std::span<const Index> indexes);

// The page has the file's numbers. Its sources must lie in its range, and all of its labels must be
// bound if it `is_own`.
void check_page(const Run& page, Range range, const Binding& binding, bool is_own);

}  // namespace tidecp::tensor

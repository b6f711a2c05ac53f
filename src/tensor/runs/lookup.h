#pragma once

#include "tensor/files/extent.h"
#include "tensor/store/count_table.h"

namespace tidecp::tensor {

// Sets the old count of each of the table's cells, which ascend, to its count in the newest of the
// runs that has it, or else in the extents. The runs are given oldest first. Other cells are left
// as they are.
void look_up(std::span<const RunPointer> runs, std::span<const ExtentPointer> extents,
             Table& table);

// The same with a CountTable in place of the runs. Its set() must follow.
void look_up(CountTable& counts, std::span<const ExtentPointer> extents, Table& table);

}  // namespace tidecp::tensor

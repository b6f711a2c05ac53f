#pragma once

// Reading a sealed file by keys, which needs none of a node's labels. These work on one thread, and
// throw as a Reader does.

#include <optional>

#include "flows/network.h"
#include "sealed/reader.h"
#include "tensor/entries.h"

namespace tidecp::sealed {

// The cells that lie in the range, and whose key in each mode lies in one of that mode's ranges of
// keys. Those may overlap, and come in any order. A mode without a list allows any key.
struct Filter {
  Range range;
  std::array<std::optional<std::vector<flows::KeyRange>>, kMaxModes> keys;
};

// Calls the visitor with the cells that pass, a page at a time, for as long as it returns true.
// It reads only the pages that the index lists for every mode of the filter.
void search(const Reader& reader, const Filter& filter,
            absl::FunctionRef<bool(const tensor::Entries&)> visitor);

// It reads only the pages that the range's ends cut.
Totals totals_in(const Reader& reader, Range range);

}  // namespace tidecp::sealed

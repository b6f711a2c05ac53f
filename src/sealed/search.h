#pragma once

// Reading some or all of a sealed file's cells. These work on one thread, and throw as a Reader
// does. Threads share a file by taking ranges that end where pages do.

#include <optional>

#include "flows/key_ranges.h"
#include "sealed/reader.h"
#include "tensor/entries/entries.h"

namespace tidecp::sealed {

// The cells that lie in the range, and whose key in each mode is in that mode's set. A mode without
// a set allows any key.
struct Filter {
  Range range;
  std::array<std::optional<flows::KeyRanges>, kMaxModes> keys;
};

// Calls the visitor with the keys and counts of the cells that pass, a page at a time, for as long
// as it returns true. It reads only the pages that the index lists for every mode of the filter.
void search(const Reader& reader, const Filter& filter,
            absl::FunctionRef<bool(const tensor::Entries&)> visitor);

// It reads only the pages that the range's ends cut.
Totals totals_in(const Reader& reader, Range range);

}  // namespace tidecp::sealed

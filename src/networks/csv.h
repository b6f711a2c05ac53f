#pragma once

// The table of networks as CSV, which is how operators write it and how the cluster stores it.

#include "networks/table.h"

namespace tidecp::networks {

struct Parsed {
  Table table;
  std::vector<std::string> ignored_columns;
};

// Throws kInvalid, or kTooLarge if the table would take more memory than that. Both name the line.
Parsed parse_csv(BytesView text, size_t most_bytes = SIZE_MAX);

// Appends rows from a place on, until `out` has about so many bytes. Returns the place at which to
// go on, if there is one. Place 0 begins with the header.
std::optional<size_t> append_csv(Bytes& out, const Table& table, size_t place = 0,
                                 size_t most_bytes = SIZE_MAX);

}  // namespace tidecp::networks

#pragma once

// Prints the documents of a cluster for people.

#include <boost/json/value.hpp>
#include <string>
#include <vector>

#include "tools/client/plain.h"

namespace tidecp::cli {

using TableRow = std::vector<std::string>;

// Prints aligned columns. The first `text_columns` are flush left, and the rest flush right.
void print_table(const std::vector<TableRow>& rows, size_t text_columns);

using client::plain;

// As in "1,234,567" and "1.2 GB".
std::string with_commas(uint64_t number);
std::string in_bytes(uint64_t bytes);

}  // namespace tidecp::cli

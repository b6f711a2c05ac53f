#pragma once

// Settings that may be secret, and so come in a file. No error quotes them.

#include <map>
#include <string>

namespace tidecp::client {

using Pairs = std::map<std::string, std::string>;

// Adds the name before the separator, with the value behind it. Returns false if there is none.
bool add_pair(Pairs& pairs, std::string_view text, char separator);

// Reads a pair from each line that is neither blank nor begins with '#'. Throws kInvalid.
Pairs read_pairs(const std::string& file, char separator);

}  // namespace tidecp::client

#pragma once

#include <string_view>

namespace tidecp::networks {

// Whether it is UTF-8 with no control character, and so fit for JSON and for a terminal.
bool is_printable(std::string_view text);

}  // namespace tidecp::networks

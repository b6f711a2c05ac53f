#pragma once

#include <span>
#include <string_view>

#include "base/types.h"

namespace tidecp::serve {

// What precedes the items, in C order, in a .npy file of version 1.0. `type` is as in "<f4".
Bytes npy_header(std::string_view type, std::span<const size_t> shape);

}  // namespace tidecp::serve

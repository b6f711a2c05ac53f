#pragma once

#include "env/env.h"

namespace tidecp {

// The ascending numbers of the files whose names are `prefix` and a plain decimal number.
std::vector<uint64_t> numbered_files(Disk& disk, std::string_view prefix);

}  // namespace tidecp

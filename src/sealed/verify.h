#pragma once

#include "sealed/reader.h"

namespace tidecp::sealed {

// Reads every part, and throws kCorrupt unless each passes its checksum and all agree: the cells
// lie where the directory says, add up to its totals, and are those that the index lists. So it
// also catches a file that was written wrongly, and should run before a manifest names a new one.
void verify(const Reader& reader);

}  // namespace tidecp::sealed

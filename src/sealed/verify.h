#pragma once

#include "sealed/reader.h"

namespace tidecp::sealed {

// Reads every part, and throws kCorrupt unless each passes its checksum and all agree: the cells
// lie where the directory says, add up to its totals, and are those that the index lists. So it
// also catches a file that was written wrongly. It costs about as much as writing it.
void verify(const Reader& reader);

// Checks only that every byte is the one that the file's identity vouches for, in large reads.
void verify_checksums(const Reader& reader);

}  // namespace tidecp::sealed

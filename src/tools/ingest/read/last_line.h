#pragma once

#include "tools/parsers/format.h"

namespace tidecp::ingest {

// Judges a last line that has no line end, and yet reads as a row. Editors save finished tables so,
// but a copy of a growing log may end so too, with port 44 for 443.
//
// The line seems cut if its last field is more often the start of a longer value than a whole one,
// in `before`, the lines above it. With `is_suspect` it must be shown to be whole instead. A field
// that has no bearing on the row does not matter. A firewall's message reads as a row without its
// last fields, so it also seems cut if the like ones above it all have more.
bool seems_cut(std::string_view line, std::string_view before, const parsers::Format& format,
               bool is_suspect);

}  // namespace tidecp::ingest

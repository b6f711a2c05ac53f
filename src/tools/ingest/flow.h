#pragma once

#include "tools/ingest/format.h"

namespace tidecp::ingest {

// Makes sense of one flow's fields, whichever format they came in.
Row parse_flow(std::span<const std::string_view> fields, const Columns& columns,
               const Options& options);

}  // namespace tidecp::ingest

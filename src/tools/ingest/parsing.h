#pragma once

// The parsers' names, as this folder uses them.

#include "tools/parsers/flow.h"
#include "tools/parsers/text.h"

namespace tidecp::ingest {

using namespace parsers;  // NOLINT(google-build-using-namespace)

}  // namespace tidecp::ingest

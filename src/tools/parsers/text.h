#pragma once

#include "flows/text.h"

namespace tidecp::parsers {

using flows::consume;
using flows::contains;
using flows::lowered;
using flows::split_into;
using flows::to_absl;
using flows::trimmed;

}  // namespace tidecp::parsers

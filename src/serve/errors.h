#pragma once

#include <absl/functional/function_ref.h>

#include "serve/exchange.h"

namespace tidecp::serve {

// Runs `answer`, and replies with {"error": cause, "code": name} if it throws before its own reply
// has begun. A failure of the connection passes through.
void reporting_errors(Exchange& exchange, absl::FunctionRef<void()> answer);

}  // namespace tidecp::serve

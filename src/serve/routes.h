#pragma once

// The HTTP interface, as docs/api.md describes it. Routes borrow the service, and are called from
// many threads at once.

#include <functional>
#include <string>
#include <vector>

#include "serve/access.h"
#include "serve/call.h"
#include "serve/limits.h"
#include "serve/service.h"

namespace tidecp::serve {

struct Route {
  std::string_view method;
  std::string pattern;
  Audience audience;
  std::function<void(Call&)> answer;
  Work work = Work::kRead;
  std::function<void(Call&, size_t held, size_t total)> check_memory;  // See Plan.
};

using Routes = std::vector<Route>;

Routes batch_routes(Service& service, size_t entry_bytes);
Routes version_routes(Service& service);
Routes factor_routes(Service& service);
Routes component_routes(Service& service);
Routes finding_routes(Service& service);
// `certificate_expiry` is in epoch seconds, and unset without credentials.
Routes cluster_routes(Service& service, std::optional<int64_t> certificate_expiry);
Routes console_routes();

}  // namespace tidecp::serve

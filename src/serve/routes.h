#pragma once

// The HTTP interface, as docs/api.md describes it. Routes borrow the services, and are called from
// many threads at once.

#include <functional>
#include <string>
#include <vector>

#include "networks/maxmind.h"
#include "serve/access.h"
#include "serve/arguments.h"
#include "serve/call.h"
#include "serve/limits.h"
#include "serve/sensors.h"
#include "serve/services.h"

namespace tidecp::oidc {
class SignIn;
}

namespace tidecp::serve {

struct Route {
  std::string_view method;
  std::string pattern;
  Arguments arguments;  // Any other gets 400, and the route can read only these.
  Audience audience;
  std::function<void(Call&)> answer;
  Work work = Work::kRead;
  std::function<void(Call&, BytesView held, size_t total)> check_memory;  // See Plan.
  bool is_audited = true;
  bool is_open_in_trial = false;  // Otherwise a trial answers only a request that names it.
  bool is_narrowed = false;       // Otherwise a token that is bound to sites gets 403.

  // A query and a pin are POSTs, but whoever may read may make them.
  bool is_write() const { return method != "GET" && audience != Audience::kReader; }
};

using Routes = std::vector<Route>;

inline Route open_in_trial(Route route) {
  route.is_open_in_trial = true;
  return route;
}

// For a route that keeps a bound caller to its sites, or that has nothing of any site. Add it to
// tests/access/test_bound_tokens.py.
inline Route narrowed(Route route) {
  route.is_narrowed = true;
  return route;
}

Routes batch_routes(const Services& services, Sensors& sensors, size_t entry_bytes);
Routes version_routes(const Services& services);
Routes factor_routes(const Services& services);
Routes component_routes(const Services& services);
Routes hour_routes(const Services& services);
Routes finding_routes(const Services& services);
Routes pattern_routes(const Services& services);
Routes known_good_routes(const Services& services);
Routes query_routes(const Services& services);
Routes similar_routes(const Services& services);
Routes decompose_routes(const Services& services);
Routes cluster_routes(const Services& services, const os::Tls* tls);  // Null for none.
Routes access_routes(const Services& services, bool has_credentials);
Routes sign_in_routes(const Services& services, const std::shared_ptr<oidc::SignIn>& sign_in);
Routes network_routes(const Services& services, std::shared_ptr<networks::MaxMind> maxmind);
Routes sensor_routes(const Services& services);
Routes backup_routes(const Services& services);
Routes console_routes();

}  // namespace tidecp::serve

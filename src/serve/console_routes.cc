#include <fmt/format.h>

#include "console/assets.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

constexpr std::string_view kPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'";

void get_asset(const console::Asset& asset, Call& call) {
  call.exchange().set_header("Content-Security-Policy", kPolicy);
  call.exchange().set_header("Referrer-Policy", "no-referrer");
  call.exchange().reply(200, asset.content_type(), asset.text);
}

}  // namespace

// The files hold no data, so they need no token. The calls that they make do.
Routes console_routes() {
  Routes routes;
  for (const console::Asset& asset : console::assets()) {
    routes.push_back(
        {"GET", asset.name == "index.html" ? "/" : fmt::format("/console/{}", asset.name),
         no_arguments(), Audience::kAnyone, std::bind_front(get_asset, asset), Work::kInstant});
    if (asset.name != "index.html") continue;
    // An identity provider sends the browser back here, with arguments of its own choice.
    routes.push_back({"GET", "/signed-in", taking({{kAnyOther}}), Audience::kAnyone,
                      std::bind_front(get_asset, asset), Work::kInstant});
  }
  return routes;
}

}  // namespace tidecp::serve

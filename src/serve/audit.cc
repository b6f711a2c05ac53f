#include "serve/audit.h"

namespace tidecp::serve {
namespace {

using enum AccessService::Series;

// Whether it asks about particular labels, or takes data out in bulk. Consoles poll all else.
bool is_query(const Route& route, const Call& call) {
  const auto is_given = [&](const char* name) { return call.takes(name) && call.text(name); };
  return route.work == Work::kQuery || route.work == Work::kDrillDown ||
         route.work == Work::kExport || is_given("label") || is_given("host") ||
         route.pattern.starts_with("/v1/hosts/") ||
         (route.audience == Audience::kAdmin && route.pattern != "/v1/audit");
}

access::Request request_of(Call& call) {
  const Exchange& exchange = call.exchange();
  return {call.caller().name, std::string(exchange.method()), std::string(exchange.target())};
}

// For a line whose absence stops nothing. The node's own log then has the request.
void log_if_possible(AccessService& access, AccessService::Series series,
                     const access::Request& request) {
  try {
    access.log(series, request);
  } catch (const Error& error) {
    if (error.code() != Code::kUnavailable) throw;
  }
}

}  // namespace

void audited(AccessService& access, const Route& route, Call& call,
             absl::FunctionRef<void()> answer) {
  if (!route.is_audited) return answer();
  const bool changes = route.is_write() && route.audience != Audience::kCollector;
  if (!changes && (call.caller().name.empty() || !is_query(route, call))) return answer();
  access::Request request = request_of(call);
  const BytesView body = call.exchange().peek_body();
  request.body = body.substr(0, kMaxQueryBytes);  // Only a table of networks is longer.
  request.further_body_bytes = body.size() - request.body.size();
  const AccessService::Series series = changes ? kChanges : kQueries;
  // A bad disk must not keep the operator from revoking a token, or removing this node.
  call.caller().is_operator() ? log_if_possible(access, series, request)
                              : access.log(series, request);
  try {
    answer();
  } catch (const std::exception& error) {
    request.error = error.what();
    log_if_possible(access, series, request);
    throw;
  }
}

void forbid(AccessService& access, Call& call, const std::string& cause) {
  access::Request request = request_of(call);
  request.error = cause;
  log_if_possible(access, kQueries, request);
  throw Rejection(403, cause);
}

}  // namespace tidecp::serve

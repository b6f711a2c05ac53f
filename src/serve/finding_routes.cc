#include <algorithm>

#include "base/error.h"
#include "findings/networks.h"
#include "serve/documents.h"
#include "serve/finding_cache.h"
#include "serve/limits.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

std::optional<std::string> kind_of(const Call& call) {
  std::optional<std::string> kind = call.text("kind");
  if (kind && std::ranges::count(findings::kKindNames, *kind) == 0) {
    throw Error(Code::kInvalid, "kind must be one of {}, not '{:.40}'",
                fmt::join(findings::kKindNames, ", "), *kind);
  }
  return kind;
}

json::object finding_json(const flows::Schema& schema, const findings::Finding& finding,
                          Version born, size_t top) {
  const auto strongest = [&](int mode, std::span<const Key> keys) {
    return labels_json(schema, mode, keys.first(std::min(top, keys.size())));
  };
  return {{"kind", findings::name_of(finding.kind)},
          {"component", finding.component},
          {"components", json::array(finding.components.begin(), finding.components.end())},
          {"born", born},
          {"score", finding.score},
          {"reason", finding.reason},
          {"src", strongest(flows::kSrc, finding.src)},
          {"dst", strongest(flows::kDst, finding.dst)},
          {"port", strongest(flows::kPort, finding.port)},
          {"hours", labels_json(schema, flows::kHour, finding.hours)},
          {"first_seen", finding.hours.front().low},
          {"last_seen", finding.hours.back().low}};
}

void get_findings(Service& service, FindingCache& cache, Call& call) {
  const findings::Networks known_good(call.list("hide"));
  const std::optional<std::string> kind = kind_of(call);
  const std::optional<Version> since = call.integer("since");
  const size_t top = call.integer("top", 1, kMaxTop).value_or(20);
  const Settings settings = service.settings();
  const auto view = service.view(call.query());
  const VersionInfo& info = view->info();
  json::array list;
  for (const findings::Finding& finding : findings::hide(cache.get(settings, *view), known_good)) {
    const Version born = info.components[column_of(info, finding.component)].born;
    if ((since && born <= *since) || (kind && *kind != findings::name_of(finding.kind))) continue;
    list.push_back(finding_json(settings.schema, finding, born, top));
  }
  call.reply(*view, json::object{{"version", info.version}, {"findings", std::move(list)}});
}

}  // namespace

Routes finding_routes(Service& service) {
  auto cache = std::make_shared<FindingCache>();
  return {{"GET", "/v1/versions/{version}/findings", Audience::kReader,
           [&service, cache](Call& call) { get_findings(service, *cache, call); }}};
}

}  // namespace tidecp::serve

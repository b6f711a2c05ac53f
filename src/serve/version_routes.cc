#include "base/error.h"
#include "serve/documents.h"
#include "serve/limits.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

constexpr double kDefaultPinSeconds = 60;

json::object staleness_json(const Staleness& staleness) {
  return {{"seconds", staleness.seconds},
          {"batches_behind", staleness.batches_behind},
          {"age_seconds", staleness.age_seconds},
          {"confirmed", staleness.confirmed},
          {"refreshing", staleness.refreshing},
          {"recovering", staleness.recovering},
          {"refusing", !staleness.refusing.empty()},
          {"refusal", staleness.refusing}};
}

json::array born_after(const VersionInfo& info, Version since) {
  json::array born;
  for (const Component& component : info.components) {
    if (component.born > since) born.push_back(component_json(component));
  }
  return born;
}

// Those that version `since` had, and this one lacks.
json::array retired_after(const VersionInfo& info, Version since) {
  json::array retired;
  for (const Retired& it : info.retired) {
    if (it.born <= since && it.retired > since) {
      retired.push_back(json::object{{"id", it.id}, {"born", it.born}, {"retired", it.retired}});
    }
  }
  return retired;
}

json::array ids_of(const json::array& components) {
  json::array ids;
  for (const json::value& component : components) ids.push_back(component.at("id"));
  return ids;
}

void reply_with_version(Call& call, const View& view) {
  const VersionInfo& info = view.info();
  json::object covers;
  for (const auto& [producer, ranges] : info.covers) covers[producer] = ranges_json(ranges);
  json::array components;
  for (const Component& it : info.components) components.push_back(component_json(it));
  json::object document{{"version", info.version},
                        {"components", std::move(components)},
                        {"born", ids_of(born_after(info, info.version - 1))},
                        {"retired", ids_of(retired_after(info, info.version - 1))},
                        {"covers", std::move(covers)},
                        {"nonzeros", info.nonzeros},
                        {"cell_digest", fmt::format("{:016x}", info.cell_digest)},
                        {"fit", info.fit},
                        {"fit_is_exact", info.fit_is_exact},
                        {"window_start", nullptr}};
  if (info.window_start) document["window_start"] = info.window_start->low;
  document["staleness"] = staleness_json(call.stamp(view));
  call.reply(document);
}

void get_version(Service& service, Call& call) {
  reply_with_version(call, *service.view(call.query()));
}

void pin_latest(Service& service, Call& call) {
  const double seconds = call.real("seconds", 0, kMaxPinSeconds).value_or(kDefaultPinSeconds);
  reply_with_version(call, *service.pin(from_seconds(seconds)));
}

void get_changes(Service& service, Call& call) {
  const std::optional<Version> since = call.integer("since");
  if (!since) throw Error(Code::kInvalid, "name the earlier version, as in ?since=40");
  const auto view = service.view(call.query());
  const VersionInfo& info = view->info();
  call.reply(*view, json::object{{"version", info.version},
                                 {"since", *since},
                                 {"born", born_after(info, *since)},
                                 {"retired", retired_after(info, *since)}});
}

}  // namespace

Routes version_routes(Service& service) {
  return {
      {"GET", "/v1/versions/{version}", Audience::kAnyToken,
       std::bind_front(get_version, std::ref(service))},
      {"POST", "/v1/versions/latest/pin", Audience::kReader,
       std::bind_front(pin_latest, std::ref(service))},
      {"GET", "/v1/versions/{version}/changes", Audience::kReader,
       std::bind_front(get_changes, std::ref(service))},
  };
}

}  // namespace tidecp::serve

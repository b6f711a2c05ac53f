#include <random>

#include "base/error.h"
#include "serve/covers.h"
#include "serve/documents.h"
#include "serve/limits.h"
#include "serve/routes.h"
#include "serve/sensor_scope.h"

namespace tidecp::serve {
namespace {

constexpr double kDefaultPinSeconds = 60;

json::object staleness_json(const Staleness& staleness) {
  const std::optional<uint64_t> behind = staleness.batches_behind;
  return {{"seconds", staleness.seconds},
          {"batches_behind", behind ? json::value(*behind) : nullptr},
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

bool wants_covers(const Call& call) {
  const bool wants = !call.text("covers") || call.flag("covers");
  if (!wants && call.text("producer")) {
    throw Error(Code::kInvalid, "producer narrows covers, so it cannot go with covers=false");
  }
  return wants;
}

std::shared_ptr<const Covers> covers_for(const Services& services, const Call& call,
                                         const View& view, CoversCache& cache) {
  const std::optional<std::string> producer = call.text("producer");
  if (!producer && !call.caller().is_bound()) return cache.of(view);
  const OwnProducers own(services, call.caller());
  const auto all =
      producer
          ? std::make_shared<const Covers>(Covers().with({{*producer, view.ranges_of(*producer)}}))
          : cache.of(view);
  return std::make_shared<Covers>(all->only([&](std::string_view it) { return own.has(it); }));
}

// `covers` can be megabytes, so it is shared by all requests as text, and joins the rest last.
void reply_with_version(const Services& services, Call& call, const View& view, CoversCache& cache,
                        bool with_covers) {
  const VersionInfo& info = view.info();
  const std::shared_ptr<const Covers> covers =
      with_covers ? covers_for(services, call, view, cache) : nullptr;
  json::array components;
  for (const Component& it : info.components) components.push_back(component_json(it));
  json::object document{{"version", info.version},
                        {"components", std::move(components)},
                        {"born", ids_of(born_after(info, info.version - 1))},
                        {"retired", ids_of(retired_after(info, info.version - 1))},
                        {"nonzeros", info.nonzeros},
                        {"cell_digest", fmt::format("{:016x}", info.cell_digest)},
                        {"fit", info.fit},
                        {"fit_is_exact", info.fit_is_exact},
                        {"window_start", nullptr}};
  if (info.window_start) document["window_start"] = info.window_start->low;
  document["history_start"] = info.history_start ? info.history_start->low : json::value();
  document["complete_from"] = info.complete_from ? info.complete_from->low : json::value();
  document["staleness"] = staleness_json(call.stamp(view));
  std::string text = to_text(document);
  if (!covers) return call.exchange().reply(200, kJsonType, text);
  text.replace(text.rfind('}'), text.npos, R"(, "covers": {)");
  call.exchange().reply_around(kJsonType, text, covers->all(), "}}\n", covers);
}

void pin_latest(const Services& services, CoversCache& cache, Call& call) {
  const double seconds = call.real("seconds", 0, kMaxPinSeconds).value_or(kDefaultPinSeconds);
  std::random_device random;
  const std::string name =
      call.text("pin") ? name_of(call, "pin") : fmt::format("{:08x}{:08x}", random(), random());
  const bool with_covers = wants_covers(call);  // A request that is refused must move no pin.
  const auto view = services.versions.pin(from_seconds(seconds), name);
  call.exchange().set_header("Tidecp-Pin", name);
  reply_with_version(services, call, *view, cache, with_covers);
}

void unpin(const Services& services, Call& call) {
  const std::string name = name_of(call, "pin");
  services.versions.unpin(name);
  call.reply(json::object{{"pin", name}});
}

void get_changes(const Services& services, Call& call) {
  const std::optional<Version> since = call.integer("since");
  if (!since) throw Error(Code::kInvalid, "name the earlier version, as in ?since=40");
  const Query query = call.query();
  const auto view = services.versions.view(query);
  const VersionInfo& info = view->info();
  if (view->may_be_skipped(*since)) {
    // Unlike lost rows, this is not mended by the next version, so it is 410 for `latest` too.
    throw Rejection(410, fmt::format("version {} is not known to be of this history, which a "
                                     "resume has renumbered: read the components anew",
                                     *since));
  }
  if (*since > info.version) {
    // A stale node may yet catch up. A current one has never had that version.
    const bool may_lag = !query.version && query.allow_stale;
    throw Error(may_lag ? Code::kUnavailable : Code::kInvalid, "since={} is later than version {}",
                *since, info.version);
  }
  call.reply(*view, json::object{{"version", info.version},
                                 {"since", *since},
                                 {"born", born_after(info, *since)},
                                 {"retired", retired_after(info, *since)}});
}

}  // namespace

Routes version_routes(const Services& services) {
  auto cache = std::make_shared<CoversCache>();
  return {
      narrowed({"GET", "/v1/versions/{version}", of_a_read({{"covers"}, {"producer"}}),
                Audience::kAnyToken,
                [services, cache](Call& call) {
                  reply_with_version(services, call, *services.versions.view(call.query()), *cache,
                                     wants_covers(call));
                }}),
      {"POST", "/v1/versions/latest/pin", taking({{"seconds"}, {"pin"}, {"covers"}, {"producer"}}),
       Audience::kReader, [services, cache](Call& call) { pin_latest(services, *cache, call); }},
      {"DELETE", "/v1/pins/{pin}", no_arguments(), Audience::kReader,
       std::bind_front(unpin, services)},
      {"GET", "/v1/versions/{version}/changes", of_a_read({{"since"}}), Audience::kReader,
       std::bind_front(get_changes, services)},
  };
}

}  // namespace tidecp::serve

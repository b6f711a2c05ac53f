#include "serve/routes.h"

namespace tidecp::serve {
namespace {

constexpr int64_t kSilentSeconds = 900;  // As for the alert TidecpSensorSilent.

// A bound token is not told the figures of a sensor that also sends for others.
void get_sensors(const Services& services, Call& call) {
  const Caller& caller = call.caller();
  const int64_t now = time(nullptr);
  json::array list;
  for (const auto& [name, it] : services.sites.sensors(caller.sites, !call.flag("allow_stale"))) {
    if (it.entries == 0) continue;
    json::array sites;
    for (const std::string& site : it.sites) {
      if (!site.empty() && site != ledger::Sensor::kUnknownSites &&
          site != ledger::Sensor::kAllNoted &&
          (!caller.is_bound() || std::ranges::binary_search(caller.sites, site)))
        sites.emplace_back(site);
    }
    const bool is_shared = caller.is_bound() && !it.is_within(caller.sites);
    list.push_back(json::object{{"name", name},
                                {"last_batch", it.last_batch},
                                {"entries", is_shared ? json::value() : json::value(it.entries)},
                                {"sites", std::move(sites)},
                                {"silent", now - it.last_batch > kSilentSeconds}});
  }
  call.reply(json::object{{"sensors", std::move(list)}});
}

}  // namespace

Routes sensor_routes(const Services& services) {
  return {narrowed({"GET", "/v1/sensors", taking({{"allow_stale"}}), Audience::kAnyToken,
                    std::bind_front(get_sensors, services), Work::kList})};
}

}  // namespace tidecp::serve

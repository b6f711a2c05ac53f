#include "cluster/ledger/producers.h"

namespace tidecp::ledger {
namespace {

constexpr size_t kMostSitesAtLevel8 = 64;

bool has_unknown_sites(const Sensor& sensor) {
  const std::set<std::string>& sites = sensor.sites;
  return sites.contains(Sensor::kUnknownSites) ||
         (sites.size() >= kMostSitesAtLevel8 && sites.contains("") &&
          !sites.contains(Sensor::kAllNoted));
}

bool is_at_level9(const State& state) { return state.roster.protocol() >= kLevel9; }

size_t most_sites(const State& state) {
  return is_at_level9(state) ? SensorBook::kMostSitesOfSensor : kMostSitesAtLevel8;
}

bool has_batches(const State& state, const std::string& sensor) {
  return std::ranges::any_of(std::array{sensor, sensor + ':', sensor + '~'}, [&](const auto& name) {
    const std::vector<std::string> first = Producers(state).names(name, "", 1);
    return !first.empty() && sensor_of(first.front()) == sensor;
  });
}

bool has_unknown_sites(const State& state, const std::string& sensor) {
  const auto found = state.sensors.sensors.find(sensor);
  const bool is_new = found == state.sensors.sensors.end();
  if (is_new) return has_batches(state, sensor);
  return is_at_level9(state) ? has_unknown_sites(found->second)
                             : found->second.sites.contains(Sensor::kUnknownSites);
}

// `ingest` takes SENSOR.SITE for a bound token, and would send again what is stored under SENSOR.
bool may_repeat_old_rows(const State& state, const ClaimSensor& claim) {
  const size_t end = std::min(claim.sensor.find('/'), claim.sensor.size());  // A topic may follow.
  return std::ranges::any_of(claim.bound, [&](const std::string& site) {
    std::string usual = claim.sensor;
    return usual.substr(0, end).ends_with('.' + site) &&
           has_unknown_sites(state, usual.erase(end - site.size() - 1, site.size() + 1));
  });
}

}  // namespace

bool SensorBook::would_take(const State& state, const ClaimSensor& claim) const {
  const auto found = sensors.find(claim.sensor);
  if (found != sensors.end() && !found->second.sites.empty()) {
    const Sensor& it = found->second;
    const auto is_new = [&](const std::string& site) { return !it.sites.contains(site); };
    return it.sites.size() <= most_sites(state) && std::ranges::any_of(claim.sites, is_new) &&
           (claim.bound.empty() || it.is_within(claim.bound));
  }
  const bool has_no_site = std::ranges::all_of(claim.sites, &std::string::empty);
  if (has_no_site && !has_unknown_sites(state, claim.sensor)) return false;
  if (claim.bound.empty()) return claimed < kMostClaimed / 2;
  const auto is_own = [&](const auto& it) { return it.second.is_within(claim.bound); };
  return claimed < kMostClaimed && !has_batches(state, claim.sensor) &&
         !may_repeat_old_rows(state, claim) &&
         std::ranges::count_if(sensors, is_own) < kMostOfSite * claim.bound.size();
}

void SensorBook::apply(const Entry& entry, const ClaimSensor& claim) {
  if (!would_take(entry.state, claim)) return;
  const bool is_older = has_unknown_sites(entry.state, claim.sensor);
  Sensor& sensor = sensors[claim.sensor];
  std::set<std::string>& sites = sensor.sites;
  claimed += sites.empty() ? 1 : 0;
  if (sites.empty() && sensor.entries > 0) sites.insert("");  // Rows of no site make no claim.
  if (is_older) sites.insert(Sensor::kUnknownSites);
  for (const std::string& site : claim.sites) {
    const char* const further = is_at_level9(entry.state) ? Sensor::kUnknownSites : "";
    if (!sites.contains(site))
      sites.insert(sites.size() < most_sites(entry.state) ? site : further);
  }
  if (is_at_level9(entry.state) && sites.contains("")) sites.insert(Sensor::kAllNoted);
}

// An empty batch is noted too, or its sensor would pass for one from before this book.
void SensorBook::note_batch(std::string_view producer, uint64_t entries) {
  const std::string name(sensor_of(producer));
  sensors[name].entries += entries;
  if (entries > 0) unstamped.insert(name);
  if (sensors.size() > claimed + kMostUnclaimed) forget_silent();
}

void SensorBook::apply(const Entry& /*entry*/, const StampSensors& stamp) {
  for (const std::string& name : std::exchange(unstamped, {})) {
    if (const auto it = sensors.find(name); it != sensors.end())
      it->second.last_batch = stamp.wall_seconds;
  }
}

// An eighth at once, so that a flood of names costs each batch little.
void SensorBook::forget_silent() {
  std::vector<std::pair<int64_t, std::string>> by_time;
  for (const auto& [name, it] : sensors) {
    if (it.sites.empty())
      by_time.emplace_back(unstamped.contains(name) ? INT64_MAX : it.last_batch, name);
  }
  std::ranges::sort(by_time);
  for (const auto& [time, name] : by_time | std::views::take(kMostUnclaimed / 8)) {
    sensors.erase(name);
    unstamped.erase(name);
  }
}

}  // namespace tidecp::ledger

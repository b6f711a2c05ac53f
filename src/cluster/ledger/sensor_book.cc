#include "cluster/ledger/producers.h"

namespace tidecp::ledger {
namespace {

bool has_batches(const State& state, const std::string& sensor) {
  return std::ranges::any_of(std::array{sensor, sensor + ':', sensor + '~'}, [&](const auto& name) {
    const std::vector<std::string> first = Producers(state).names(name, "", 1);
    return !first.empty() && sensor_of(first.front()) == sensor;
  });
}

}  // namespace

bool SensorBook::would_take(const State& state, const ClaimSensor& claim) const {
  const auto found = sensors.find(claim.sensor);
  if (found != sensors.end() && !found->second.sites.empty()) {
    const Sensor& it = found->second;
    const auto is_new = [&](const std::string& site) { return !it.sites.contains(site); };
    return it.sites.size() <= kMostSitesOfSensor && std::ranges::any_of(claim.sites, is_new) &&
           (claim.bound.empty() || it.is_within(claim.bound));
  }
  if (std::ranges::all_of(claim.sites, &std::string::empty)) return false;
  if (claim.bound.empty()) return claimed < kMostClaimed / 2;
  const auto is_own = [&](const auto& it) { return it.second.is_within(claim.bound); };
  return claimed < kMostClaimed && !has_batches(state, claim.sensor) &&
         std::ranges::count_if(sensors, is_own) < kMostOfSite * claim.bound.size();
}

void SensorBook::apply(const Entry& entry, const ClaimSensor& claim) {
  if (!would_take(entry.state, claim)) return;
  Sensor& sensor = sensors[claim.sensor];
  std::set<std::string>& sites = sensor.sites;
  claimed += sites.empty() ? 1 : 0;
  if (sites.empty() && sensor.entries > 0) sites.insert("");  // Rows of no site make no claim.
  for (const std::string& site : claim.sites) {
    if (!sites.contains(site)) sites.insert(sites.size() < kMostSitesOfSensor ? site : "");
  }
}

void SensorBook::note_batch(std::string_view producer, uint64_t entries) {
  if (entries == 0) return;
  const std::string name(sensor_of(producer));
  sensors[name].entries += entries;
  unstamped.insert(name);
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

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "findings/column.h"
#include "findings/rules.h"

namespace tidecp::findings {
namespace {

using flows::kDst;
using flows::kPort;

constexpr double kLeastFanOut = 20;
constexpr double kLeastFanOutPerSource = 4;
constexpr double kLeastValue = 0.1;  // Of a cell. Below it, other components cancel this one.
constexpr double kActiveShare = 0.25;

// Replies in one-way flows go to these, and a scanner has no reason to try only them.
bool is_ephemeral(Key port) { return port.low >= 32768; }

// Ordinary clients reach many hosts on these.
bool is_everyday(Key port) { return std::set<uint64_t>{53, 80, 123, 443}.contains(port.low); }

bool sweeps_ports(const Component& component, Spread ports) {
  const std::vector<Key> tried = standing_out(component.top[kPort]);
  return ports.width >= kLeastFanOut &&
         std::ranges::count_if(tried, is_ephemeral) < 0.95 * static_cast<double>(tried.size());
}

// A client has favourites, and a scanner treats its targets alike.
bool sweeps_hosts(const Component& component, Spread hosts) {
  if (hosts.width < kLeastFanOut) return false;
  if (!is_everyday(component.top[kPort].front().key)) return hosts.evenness >= 0.3;
  return hosts.width >= 5 * kLeastFanOut && hosts.evenness >= 0.6;
}

// What one component shows of one scanner.
struct Sighting {
  const Component* component;
  std::vector<Key> sources;
  Spread fan_out;
  double strength;
};

void add_new(std::vector<Key>& keys, const std::vector<Key>& more) {
  const std::set<Key> known(keys.begin(), keys.end());
  std::ranges::copy_if(more, std::back_inserter(keys),
                       [&](Key key) { return !known.contains(key); });
}

// Both signs count, because other components of the same scanner make up for negative values.
std::vector<Key> active_hours(const Model& model, std::span<const Sighting> sightings) {
  std::vector<double> energy(model.hours.size());
  for (const Sighting& sighting : sightings) {
    for (size_t hour = 0; hour < energy.size(); ++hour) {
      const double value = sighting.strength * sighting.component->hours[hour];
      energy[hour] += value * value;
    }
  }
  const double least = kActiveShare * kActiveShare * std::ranges::max(energy);
  std::vector<Key> hours;
  for (size_t hour = 0; hour < energy.size(); ++hour) {
    if (energy[hour] >= least) hours.push_back(model.hours[hour]);
  }
  return hours;
}

Finding describe(const Model& model, Kind kind, std::vector<Sighting> sightings) {
  std::ranges::sort(sightings, std::greater(),
                    [](const Sighting& it) { return std::pair(it.strength, it.component->id); });
  Finding finding{.kind = kind, .component = sightings.front().component->id};
  double hosts = 0;
  double ports = 0;
  for (const Sighting& sighting : sightings) {
    const Component& component = *sighting.component;
    finding.components.push_back(component.id);
    add_new(finding.src, sighting.sources);
    add_new(finding.dst, standing_out(component.top[kDst]));
    add_new(finding.port, standing_out(component.top[kPort]));
    hosts = std::max(hosts, spread_of(component.top[kDst]).width);
    ports = std::max(ports, spread_of(component.top[kPort]).width);
  }
  hosts = std::max<double>(hosts, finding.dst.size());
  ports = std::max<double>(ports, finding.port.size());
  finding.hours = active_hours(model, sightings);

  const bool of_ports = kind == Kind::kPortScan;
  const double breadth = 1 - std::sqrt(kLeastFanOut / 2 / (of_ports ? ports : hosts));
  finding.score = breadth * (0.7 + 0.3 * sightings.front().fan_out.evenness);
  const std::string span = span_of(finding.hours.size(), model.bin_seconds);
  finding.reason = of_ports ? fmt::format("Tried {} on {}, over {}.", about(ports, "port"),
                                          about(hosts, "host"), span)
                            : fmt::format("Swept {} evenly on {}, over {}.", about(hosts, "host"),
                                          about(ports, "port"), span);
  return finding;
}

// A component's sources, if they are few beside what they reach.
std::vector<Group> scanners_of(const Component& component, Spread fan_out) {
  const std::vector<Loading>& sources = component.top[flows::kSrc];
  const size_t many = standing_out(sources).size();
  if (many == kTopLabels || fan_out.width < kLeastFanOutPerSource * many) return {};
  const auto magnitude = [](float value) { return std::abs(value); };
  const double peak = component.weight * component.top[kDst].front().value *
                      component.top[kPort].front().value *
                      std::ranges::max(component.hours, {}, magnitude);
  std::vector<Group> groups = groups_of(sources);
  std::erase_if(groups,
                [&](const Group& it) { return std::abs(it.strength * peak) < kLeastValue; });
  return groups;
}

}  // namespace

// A scanner that varies its targets from hour to hour takes many components, so sightings are
// gathered by source.
std::vector<Finding> find_scans(const Model& model, const Traffic& traffic) {
  std::map<std::pair<Kind, Key>, std::vector<Sighting>> scanners;
  for (const Component& component : traffic.net_components()) {
    const Spread hosts = spread_of(component.top[kDst]);
    const Spread ports = spread_of(component.top[kPort]);
    if (hosts.width == 0 || ports.width == 0) continue;
    const auto sight = [&](Kind kind, Spread fan_out) {
      for (const Group& group : scanners_of(component, fan_out)) {
        scanners[{kind, std::ranges::min(group.keys)}].push_back(
            {&component, group.keys, fan_out, group.strength * component.weight});
      }
    };
    if (sweeps_ports(component, ports)) sight(Kind::kPortScan, ports);
    if (sweeps_hosts(component, hosts)) sight(Kind::kHostScan, hosts);
  }
  std::vector<Finding> findings;
  findings.reserve(scanners.size());
  for (auto& [scanner, sightings] : scanners) {
    findings.push_back(describe(model, scanner.first, std::move(sightings)));
  }
  return findings;
}

}  // namespace tidecp::findings

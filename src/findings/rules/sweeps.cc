#include "findings/rules/sweeps.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "base/wire.h"
#include "findings/policy.h"
#include "findings/rules/counts.h"
#include "findings/rules/scans.h"
#include "findings/sites.h"

namespace tidecp::findings {
namespace {

// The fewest fibres of a sweep. A beacon's addresses may all be neighbours.
uint64_t bar_of(const Ray& ray) {
  if (ray.kind == Ray::Kind::kHost || kPolicy.is_monitoring(ray.port))
    return kPolicy.steady_targets_of_sweep;
  if (ray.kind == Ray::Kind::kPortOfNetwork) return kPolicy.most_addresses + 1;
  return kPolicy.is_everyday(ray.port) ? UINT64_MAX : kPolicy.scattered_hosts;
}

bool may_resolve(Key port) { return kPolicy.is_everyday(port) && !Policy::is_web(port); }

// The fewest steady fibres with which a full survey may drop a caller.
uint64_t bar_of_doubt(const Ray& ray) {
  return ray.kind == Ray::Kind::kPort && may_resolve(ray.port) ? kPolicy.steady_targets_of_resolver
                                                               : bar_of(ray);
}

// The fibres that a scan counts.
class Reach {
 public:
  explicit Reach(const Packed& scan) : Reach(scan.unpack()) {}
  explicit Reach(const Finding& scan)
      : kind_(scan.kind),
        phase_(phase_of(scan)),
        is_slight_(phase_ == Phase::kOrdinary || is_scored_as_replies(scan)),
        usual_flows_(std::max(scan.flows / scan.destinations / scan.ports, 1.0)),
        hosts_(Networks::of(scan.detail.hosts.ranges(), scan.dst)),
        ports_(Networks::of(scan.detail.ports.ranges(), scan.port)) {
    const Bytes& encoded = scan.detail.targets;
    if (!encoded.empty()) targets_ = wire::decode<Targets>(encoded);
  }

  bool has(const Beacon& beacon, const Caller& caller) const {
    // A beacon must not vanish into a finding that has a low score.
    if (is_slight_) return false;
    // Nor into one whose other fibres are far slighter, as a worm's probes are beside its
    // controller.
    if (caller.flows > kPolicy.flows_beside_probes * usual_flows_) return false;
    if (phase_ == Phase::kHeld && !hosts_.contains(beacon.destination)) return false;
    if (kind_ == Kind::kPortScan) {
      return targets_ ? targets_->has_fibre_to(beacon.destination, caller.flows)
                      : hosts_.contains(beacon.destination);
    }
    return caller.is_probe &&
           (targets_ ? targets_->has_probe(beacon.destination, beacon.port)
                     : hosts_.contains(beacon.destination) && ports_.contains(beacon.port));
  }

 private:
  Kind kind_;
  Phase phase_;
  bool is_slight_;
  double usual_flows_;  // Of its fibres.
  std::optional<Targets> targets_;
  Networks hosts_;  // Without those, any of these hosts
  Networks ports_;  // stands for all of these ports.
};

// Returns the destinations that lost a caller.
template <class Test>
std::set<Key> drop_callers_if(std::vector<Beacon>& beacons, Test test) {
  std::set<Key> destinations;
  for (Beacon& beacon : beacons) {
    if (std::erase_if(beacon.members,
                      [&](const Beacon::Member& it) { return test(beacon, it.caller); }) > 0)
      destinations.insert(beacon.destination);
  }
  std::erase_if(beacons, [](const Beacon& it) { return it.members.empty(); });
  return destinations;
}

std::set<Key> drop_callers_on(const RayWidths& rays, uint64_t (*bar)(const Ray&),
                              std::vector<Beacon>& beacons) {
  const auto is_sweep = [&](const Ray& ray) {
    const auto found = rays.widths.find(ray);
    return found != rays.widths.end() && found->second >= bar(ray);
  };
  return drop_callers_if(beacons, [&](const Beacon& beacon, const Caller& caller) {
    return std::ranges::any_of(rays_of(caller.source, beacon.destination, beacon.port), is_sweep);
  });
}

// Only of the sources that have callers enough for a sweep.
RayWidths widths_of(std::span<const Beacon> beacons) {
  absl::flat_hash_map<Key, std::vector<const Beacon*>> by_source;
  for (const Beacon& beacon : beacons) {
    for (const Beacon::Member& it : beacon.members) by_source[it.caller.source].push_back(&beacon);
  }
  RayWidths rays;
  for (const auto& [source, called] : by_source) {
    if (called.size() < kPolicy.steady_targets_of_sweep) continue;
    for (const Beacon* beacon : called) {
      for (const Ray& ray : rays_of(source, beacon->destination, beacon->port)) ++rays.widths[ray];
    }
  }
  return rays;
}

}  // namespace

std::array<Ray, 3> rays_of(Key source, Key destination, Key port) {
  return {{{source, Ray::Kind::kHost, destination, {}},
           {source, Ray::Kind::kPortOfNetwork, network_of(destination), port},
           {source, Ray::Kind::kPort, {0, site_of(source, destination)}, port}}};
}

std::set<Ray> rays_across_hosts(std::span<const Beacon> beacons) {
  std::set<Ray> rays;
  for (const Beacon& beacon : beacons) {
    for (const Beacon::Member& it : beacon.members) {
      for (const Ray& ray : rays_of(it.caller.source, beacon.destination, beacon.port)) {
        if (ray.kind != Ray::Kind::kHost && bar_of_doubt(ray) != UINT64_MAX) rays.insert(ray);
      }
    }
  }
  return rays;
}

void RayWidths::add(const RayWidths& other) {
  for (const auto& [ray, width] : other.widths) widths[ray] += width;
}

std::set<Key> drop_doubtful(const RayWidths& steady, std::vector<Beacon>& beacons) {
  return drop_callers_on(steady, bar_of_doubt, beacons);
}

void drop_sweeps(std::vector<Beacon>& beacons, std::span<const Packed* const> scans) {
  if (beacons.empty()) return;
  drop_callers_on(widths_of(beacons), bar_of, beacons);
  std::multimap<Key, const Packed*> scans_by_source;
  for (const Packed* scan : scans) scans_by_source.emplace(scan->subject().host, scan);
  std::map<const Packed*, Reach> reaches;
  drop_callers_if(beacons, [&](const Beacon& beacon, const Caller& caller) {
    const auto [first, end] = scans_by_source.equal_range(caller.source);
    return std::any_of(first, end, [&](const auto& it) {
      return reaches.try_emplace(it.second, *it.second).first->second.has(beacon, caller);
    });
  });
}

void weigh_crowds(std::vector<Beacon>& beacons) {
  const auto ray_of = [](const Beacon& beacon, const Beacon::Member& it) {
    return rays_of(it.caller.source, beacon.destination, beacon.port).back();
  };
  std::map<Ray, uint64_t> widths;
  for (const Beacon& beacon : beacons) {
    for (const Beacon::Member& it : beacon.members) ++widths[ray_of(beacon, it)];
  }
  for (Beacon& beacon : beacons) {
    std::erase_if(beacon.members, [&](const Beacon::Member& it) {
      return may_resolve(beacon.port) && !it.is_sure &&
             widths[ray_of(beacon, it)] >= kPolicy.steady_targets_of_resolver;
    });
    for (Beacon::Member& it : beacon.members)
      it.score /= static_cast<float>(1 + std::log2(widths[ray_of(beacon, it)]) / 8);
  }
  std::erase_if(beacons, [](const Beacon& it) { return it.members.empty(); });
}

}  // namespace tidecp::findings

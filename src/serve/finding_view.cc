#include "serve/finding_view.h"

#include "findings/policy.h"
#include "findings/reach.h"
#include "findings/rules/distributed.h"
#include "findings/rules/precedent.h"

namespace tidecp::serve {
namespace {

using findings::Finding, findings::KeySet, findings::Kind, findings::kPolicy, findings::Networks;
using flows::KeyRange;

Networks without(const Networks& hosts, const Networks& others) {
  return Networks::of(others.left_of(hosts.ranges()));
}

uint64_t size_of(const Networks& labels) { return absl::Uint128Low64(labels.size()); }

// What a stored finding knows of the labels of one mode.
struct Mode {
  Mode(const std::vector<Key>& list, uint64_t count, const Networks& set, bool has_set)
      : sure(Networks::of({}, list)), possible(sure), is_one(count == 1) {
    is_exact = list.size() >= count;
    if (is_exact) return;
    possible = has_set ? set : Networks::of({kAllKeys});
    is_exact = has_set && set.size() == count;
    if (!has_set) return;
    // A rough set has filled the gaps between some true labels.
    std::vector<KeyRange> ends;
    for (const auto& [first, last] : set.ranges())
      ends.insert(ends.end(), {{first, first}, {last, last}});
    sure = is_exact ? set : sure.with(std::move(ends));
  }

  Networks sure;
  Networks possible;
  bool is_one;
  bool is_exact;
};

struct Modes {
  explicit Modes(const Finding& it)
      : src(it.src, it.sources, sources_of(it), !it.detail.is_missing()),
        dst(it.dst, it.destinations, destinations_of(it), !it.detail.is_missing()),
        port(it.port, it.ports, ports_of(it), !it.detail.is_missing()) {}

  Mode src, dst, port;
};

bool owns_all(const SiteScope& scope, const Networks& hosts) {
  return scope.own().left_of(hosts.ranges()).empty();
}

// Whether any traffic between these hosts has an own one at one end, and no foreign one.
bool sees_all(const SiteScope& scope, const Networks& sources, const Networks& destinations) {
  const auto sees_from = [&](const Networks& end, const Networks& other) {
    return owns_all(scope, end) && scope.not_foreign_among(other) == other;
  };
  return sees_from(sources, destinations) || sees_from(destinations, sources);
}

// The labels of the traffic that has an own host, but for the foreign hosts.
struct OwnLabels {
  Networks sources = Networks::of({});
  Networks destinations = Networks::of({});
  Networks ports = Networks::of({});
  FindingView::Uncounted uncounted;
};

// For a finding that does not say which source called which destination. A host of no site counts
// only where it must have had traffic with an own one.
OwnLabels labels_by_ends(const SiteScope& scope, const Modes& modes) {
  const auto hosts_of = [&](const Mode& end, const Mode& other, bool& is_uncounted) {
    const bool may_face_own = !scope.own_among(other.sure).empty();
    const bool faces_own = may_face_own && (end.is_one || owns_all(scope, other.possible));
    Networks hosts = faces_own ? scope.not_foreign_among(end.sure) : scope.own_among(end.sure);
    is_uncounted = !end.is_exact || hosts.empty() || may_face_own != faces_own;
    return hosts;
  };
  OwnLabels own;
  own.sources = hosts_of(modes.src, modes.dst, own.uncounted.sources);
  own.destinations = hosts_of(modes.dst, modes.src, own.uncounted.destinations);
  const bool has_ports = modes.port.is_one || owns_all(scope, modes.src.possible) ||
                         owns_all(scope, modes.dst.possible);
  if (has_ports) own.ports = modes.port.sure;
  own.uncounted.ports = !has_ports || !modes.port.is_exact;
  return own;
}

// For a distributed scan that has each source's share.
OwnLabels labels_by_shares(const SiteScope& scope, const Finding& scan, const Networks& hidden) {
  std::vector<Key> sources;
  std::vector<KeyRange> destinations;
  std::vector<KeyRange> ports;
  const bool is_of_network = scan.target.is_network();
  const Networks fixed = Networks::of({}, is_of_network ? scan.port : scan.dst);
  for (const findings::Share& share : findings::shares_of(scan)) {
    const bool is_foreign = scope.is_foreign(share.source);
    if (!is_foreign && hidden.contains(share.source)) continue;
    std::vector<KeyRange> ranges;
    for (const auto& [bin, labels] : share.bins)
      std::ranges::copy(labels.ranges(), std::back_inserter(ranges));
    const Networks labels = Networks::of(std::move(ranges));
    const Networks& hosts = is_of_network ? labels : fixed;
    const bool is_own = scope.own().contains(share.source);
    const Networks seen = is_own ? scope.not_foreign_among(hosts) : scope.own_among(hosts);
    if (!is_own && seen.empty()) continue;
    if (!is_foreign) sources.push_back(share.source);
    std::ranges::copy(seen.ranges(), std::back_inserter(destinations));
    std::ranges::copy((is_of_network ? fixed : labels).ranges(), std::back_inserter(ports));
  }
  const FindingView::Uncounted uncounted{sources.empty(), destinations.empty()};
  return {Networks::of({}, sources), Networks::of(std::move(destinations)),
          Networks::of(std::move(ports)), uncounted};
}

// Returns false if that empties an end. The targets of a scan stay, as in findings::hide().
bool hide_hosts(OwnLabels& own, Kind kind, const Networks& hidden) {
  const auto hide_in = [&](Networks& hosts) {
    return hosts.empty() || !(hosts = without(hosts, hidden)).empty();
  };
  return hide_in(own.sources) && (kind != Kind::kBeacon || hide_in(own.destinations));
}

// The beacon that these callers make up, if the finding has the figures of each.
std::optional<Finding> beacon_of(const Finding& whole, const OwnLabels& own) {
  if (whole.kind != Kind::kBeacon || own.uncounted.sources ||
      size_of(own.destinations) != whole.destinations) {
    return std::nullopt;
  }
  findings::Beacon beacon{.destination = whole.dst.front(),
                          .port = whole.port.front(),
                          .is_rare = whole.detail.is_rare,
                          .other_destinations = {whole.dst.begin() + 1, whole.dst.end()}};
  for (size_t place = 0; findings::Caller & caller : callers_of(whole)) {
    const float score =
        place < whole.caller_scores.size() ? whole.caller_scores[place] : whole.score;
    if (own.sources.contains(caller.source)) beacon.members.push_back({std::move(caller), score});
    ++place;
  }
  if (beacon.members.size() != size_of(own.sources)) return std::nullopt;
  Finding part = describe(std::move(beacon), whole.detail.bin_seconds);
  set_weight(part, whole.weight);
  return part;
}

// It has no figures but the score and the times of the whole, by which a scan of a few own hosts
// still ranks as the wide scan that it is.
Finding finding_of_labels(const Finding& whole, const OwnLabels& own, const Modes& modes) {
  const auto set_of = [](const Networks& labels, const Mode& mode) {
    return KeySet{KeySet::of(labels.ranges(), SIZE_MAX).packed, mode.is_exact};
  };
  Finding part{.kind = whole.kind,
               .score = whole.score,
               .src = findings::keys_of(own.sources.ranges(), kPolicy.listed_sources),
               .dst = findings::keys_of(own.destinations.ranges(), kPolicy.listed_hosts),
               .port = findings::keys_of(own.ports.ranges(), kPolicy.listed_ports),
               .hours = whole.hours,
               .first_seen = whole.first_seen,
               .sources = size_of(own.sources),
               .destinations = size_of(own.destinations),
               .ports = size_of(own.ports),
               .looks_like = whole.looks_like};
  part.detail.hosts = whole.kind == Kind::kBeacon ? set_of(own.sources, modes.src)
                                                  : set_of(own.destinations, modes.dst);
  part.detail.ports = set_of(own.ports, modes.port);
  if (whole.kind == Kind::kDistributedScan) part.scanners = set_of(own.sources, modes.src);
  return part;
}

std::optional<FindingView> part_of(const FindingView& whole, const Modes& modes,
                                   const SiteScope& scope, const Networks& hidden) {
  const Finding& stored = whole.finding;
  OwnLabels own = stored.kind == Kind::kDistributedScan && !stored.parts.empty()
                      ? labels_by_shares(scope, stored, hidden)
                      : labels_by_ends(scope, modes);
  if (!hide_hosts(own, stored.kind, hidden) ||
      (scope.own_among(own.sources).empty() && scope.own_among(own.destinations).empty())) {
    return std::nullopt;
  }
  std::optional<Finding> beacon = beacon_of(stored, own);
  FindingView part{.case_key = whole.case_key,
                   .unknown = {.flows = !beacon},
                   .is_shared = true,
                   .is_part = true,
                   .uncounted = own.uncounted};
  part.finding = beacon ? *std::move(beacon) : finding_of_labels(stored, own, modes);
  part.finding.id = stored.id;
  part.finding.born = stored.born;
  return part;
}

}  // namespace

std::optional<FindingView> view_of(const findings::Packed& finding, const SiteScope* scope,
                                   const Networks& hidden) {
  if (scope != nullptr && !finding.names_any(scope->own())) return std::nullopt;
  FindingView whole{finding.unpack(), case_key(finding)};
  Finding& it = whole.finding;
  if (scope != nullptr) {
    const Modes modes(it);
    if (!sees_all(*scope, modes.src.possible, modes.dst.possible))
      return part_of(whole, modes, *scope, hidden);
    it.components.clear();  // The model is of all sites.
    whole.is_shared = !sees_all(*scope, modes.src.possible.with(it.expired.sources.ranges()),
                                modes.dst.possible.with(it.expired.hosts.ranges()));
  }
  if (!may_hide(finding, hidden)) return whole;
  whole.unknown = unknown_without(it, hidden);
  return hide(it, hidden) ? std::optional(std::move(whole)) : std::nullopt;
}

FindingView view_of_id(const findings::Packed& finding) {
  const Key last_bin = finding.unpack().hours.back();
  return {.finding = {.id = finding.id,
                      .born = finding.born,
                      .kind = finding.kind,
                      .hours = {last_bin},
                      .first_seen = last_bin},
          .unknown = {.flows = true},
          .is_shared = true,
          .is_part = true,
          .uncounted = {true, true, true}};
}

findings::Growth growth_of_part(const FindingView* before, const FindingView& part) {
  const auto gain = [&](auto labels_of) -> findings::Growth::Mode {
    Networks fresh = labels_of(part.finding);
    if (before != nullptr) fresh = without(fresh, labels_of(before->finding));
    return {size_of(fresh), findings::keys_of(fresh.ranges(), kPolicy.labels_of_growth)};
  };
  return {gain(findings::sources_of), gain(findings::destinations_of), gain(findings::ports_of)};
}

// A query shows only the caller's own cells, so a mode of which the part has no label is left as
// wide as it is stored.
findings::Packed span_of_part(const findings::Packed& finding, FindingView part) {
  const Finding whole = finding.unpack();
  Finding& it = part.finding;
  const bool is_beacon = it.kind == Kind::kBeacon;
  if (it.src.empty()) {
    std::tie(it.src, it.sources, it.scanners) = std::tie(whole.src, whole.sources, whole.scanners);
    if (is_beacon) it.detail.hosts = whole.detail.hosts;
  }
  if (it.dst.empty()) {
    std::tie(it.dst, it.destinations) = std::tie(whole.dst, whole.destinations);
    if (!is_beacon) it.detail.hosts = whole.detail.hosts;
  }
  if (it.port.empty())
    std::tie(it.port, it.ports, it.detail.ports) =
        std::tie(whole.port, whole.ports, whole.detail.ports);
  if (part.unknown.flows) it.flows = whole.flows;
  it.detail.targets = whole.detail.targets;
  it.standing = whole.standing;
  it.target = whole.target;
  return findings::Packed::of(it);
}

}  // namespace tidecp::serve

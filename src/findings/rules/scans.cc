#include "findings/rules/scans.h"

#include <fmt/format.h>

#include <cmath>
#include <ranges>

#include "base/wire.h"
#include "findings/policy.h"
#include "findings/rules/blocks.h"
#include "findings/rules/precedent.h"
#include "findings/rules/routine.h"
#include "findings/sites.h"

namespace tidecp::findings {
namespace {

uint64_t most_of(const std::map<Key, uint64_t>& counts) {
  return counts.empty() ? 0 : std::ranges::max(std::views::values(counts));
}

bool is_dense(const Fan& fan) { return most_of(fan.by_network) >= kPolicy.hosts_in_network; }

// A log that does not tell requests from replies has a server's as such a scan. However many ports
// may be those of replies, they do not excuse a scan of the others.
bool may_be_replies(const Fan& fan, uint64_t fibres_at_site) {
  return fan.reply_ports >= kPolicy.most_reply_share * fan.width &&
         fan.width - fan.reply_ports < kPolicy.fewest_ports(fibres_at_site - fan.reply_ports);
}

bool is_port_scan(const Fan& fan, uint64_t fibres_at_site) {
  return fan.width >= kPolicy.ports_in_window || most_of(fan.by_bin) >= kPolicy.ports_in_bin ||
         (fan.width >= kPolicy.ports_of_quiet_source &&
          fan.width >= kPolicy.quiet_source_share * fibres_at_site);
}

// The few ports that the source uses far more than the others are no part of its scan.
double most_flows_of_scanned_port(const Fan& fan, const Busiest& busiest) {
  const double most = kPolicy.used_port_ratio * std::max(busiest.flows.back(), 1.0);
  const uint64_t used = std::ranges::count_if(busiest.flows, [&](double it) { return it > most; });
  const bool is_scan_left = fan.width - used >= kPolicy.ports_of_quiet_source;
  return used > 0 && is_scan_left ? most : Targets::kAnyFlows;
}

// The hosts that a source probes at a site, on this port and those of its family.
uint64_t hosts_of_family(Key port, uint64_t site, const SourceCounts& counts) {
  const auto hosts_on = [&](uint64_t number) -> uint64_t {
    const auto fan = counts.by_port.find({0, number});
    if (fan == counts.by_port.end() || !fan->second.by_site.contains(site)) return 0;
    return fan->second.by_site.at(site).hosts;
  };
  return Policy::is_web(port) ? hosts_on(80) + hosts_on(443) : hosts_on(port.low);
}

// A client's counts differ from server to server, so no use of its hosts by others excuses a source
// that sent them all the same, unless it may be a monitor.
bool is_plain(Key port, const Fan::Spread& spread) {
  return spread.passes.is_even() && !kPolicy.is_monitoring(port);
}

bool is_excused(Key port, const Fan::Spread& spread) {
  const double share = Policy::is_web(port) ? kPolicy.web_busy_share : kPolicy.scattered_busy_share;
  return !is_plain(port, spread) && spread.busy > share * spread.sample.size();
}

// Whether the probes on a port are unlike ordinary use, however few they are.
bool is_unusual(Key port, const Fan::Spread& spread) {
  return spread.passes.is_scanlike(kPolicy.scattered_fresh_share) && !is_excused(port, spread);
}

bool is_scanlike(Key port, const Fan::Spread& spread) {
  if (Policy::is_web(port)) {
    return spread.passes.is_scanlike(kPolicy.web_fresh_share) && !is_excused(port, spread) &&
           spread.flows <= kPolicy.most_flows_per_web_cell * spread.passes.total().tried;
  }
  return !kPolicy.is_everyday(port) && is_unusual(port, spread);
}

// A busy client meets a few strangers in every bin, and sends several flows to each.
bool is_trickle(const Fan::Spread& spread) {
  const auto is_slow = [](const auto& bin) { return bin.second.fresh < kPolicy.hosts_of_burst; };
  return spread.flows > kPolicy.flows_of_trickle * spread.passes.total().tried &&
         !spread.passes.is_even() && std::ranges::all_of(spread.passes.by_bin, is_slow);
}

// On an everyday port such probes prove no scan, but they are no sign of ordinary use either.
bool is_doubtful(Key port, const Fan::Spread& spread) {
  return spread.hosts >= kPolicy.scattered_hosts && spread.passes.is_even() &&
         is_unusual(port, spread);
}

// What a source's port scan has at one site.
struct Victims {
  uint64_t hosts = 0;
  uint64_t fibres = 0;
};

// Ports that count as one.
struct PortGroup {
  uint64_t probes = 0;
  std::vector<Key> ports;
};

// The ports on which a source scans scattered hosts of a site. Together they are most of what it
// does there beside its port scan, whose victims may be among the hosts of every port.
std::set<Key> scattered_ports(uint64_t site, const SourceCounts& counts, Victims victims) {
  uint64_t fibres = counts.fibres_at(site) - victims.fibres;
  const double of_lone_port = kPolicy.scattered_source_share * fibres;
  std::vector<PortGroup> groups;
  std::map<Key, size_t>
      group_of_hosts;  // Nearly the same hosts are likely to sample the same first.
  for (const auto& [port, fan] : counts.by_port) {
    const auto at_site = fan.by_site.find(site);
    if (at_site == fan.by_site.end()) continue;
    const Fan::Spread& spread = at_site->second;
    if (spread.hosts < victims.hosts + kPolicy.hosts_of_further_port ||
        (is_trickle(spread) && spread.hosts < of_lone_port)) {
      continue;
    }
    const uint64_t hosts = spread.hosts - victims.hosts;
    if (!is_scanlike(port, spread)) {
      if (is_doubtful(port, spread)) fibres -= hosts;
      continue;
    }
    size_t place = groups.size();
    if (spread.passes.is_even())
      place = group_of_hosts.try_emplace(spread.sample.front(), place).first->second;
    if (place == groups.size()) groups.emplace_back();
    groups[place].probes += hosts;
    groups[place].ports.push_back(port);
  }
  std::ranges::stable_sort(groups, std::greater(), &PortGroup::probes);
  std::set<Key> ports;
  uint64_t probes = 0;
  for (const PortGroup& group : groups | std::views::take(kPolicy.most_scattered_ports)) {
    probes += group.probes;
    std::ranges::copy_if(group.ports, std::inserter(ports, ports.end()), [&](Key port) {
      return hosts_of_family(port, site, counts) >= kPolicy.scattered_hosts_on(port);
    });
  }
  return probes >= kPolicy.scattered_source_share * fibres ? ports : std::set<Key>();
}

// Those of them that had a plain scan by the end of some bin, whatever the source did later.
std::set<Key> ports_scattered_at_first(uint64_t site, const SourceCounts& counts, Victims victims) {
  SourceCounts early;
  for (const auto& [port, fan] : counts.by_port) {
    const auto at_site = fan.by_site.find(site);
    if (at_site != fan.by_site.end() && is_plain(port, at_site->second))
      (early.by_port[port].by_site[site] = at_site->second).hosts = 0;
  }
  std::set<Key> ports;
  for (const auto [bin, fibres] : counts.by_site.at(site)) {
    early.by_site[site][0] += fibres;
    bool has_grown = false;
    for (Fan& fan : std::views::values(early.by_port)) {
      Fan::Spread& spread = fan.by_site.at(site);
      const auto tried = spread.passes.by_bin.find(bin);
      if (tried == spread.passes.by_bin.end() || tried->second.fresh == 0) continue;
      spread.hosts += tried->second.fresh;
      has_grown = true;
    }
    if (has_grown) ports.merge(scattered_ports(site, early, {.hosts = victims.hosts}));
  }
  return ports;
}

using PortsBySite = std::map<uint64_t, std::set<Key>>;

Targets::Sweep sweep_of(Key source, Key port, const Fan& fan, const PortsBySite& scattered_at) {
  // For each site where the probes are scattered, the hosts outside its dense networks.
  std::map<uint64_t, uint64_t> outside;
  for (const auto& [site, spread] : fan.by_site) {
    if (scattered_at.at(site).contains(port)) outside[site] = spread.hosts;
  }
  Targets::Sweep sweep;
  for (const auto& [network, hosts] : fan.by_network) {
    if (hosts < kPolicy.hosts_in_network) continue;
    sweep.networks.insert(network);
    const auto scattered = outside.find(site_of(source, network));
    if (scattered == outside.end()) continue;
    scattered->second -= hosts;
    // A sweep may begin or end in the middle of the next network.
    sweep.networks.insert({network.high, network.low - kNetworkHosts});
    sweep.networks.insert({network.high, network.low + kNetworkHosts});
  }
  for (const auto& [site, hosts] : outside) {
    if (hosts >= kPolicy.scattered_hosts) sweep.add_site(source, site);
  }
  return sweep;
}

std::map<Key, Targets::Sweep> sweeps_of(Key source, const SourceCounts& counts,
                                        const PortsBySite& scattered_at) {
  std::map<Key, Targets::Sweep> sweeps;
  for (const auto& [port, fan] : counts.by_port) {
    Targets::Sweep sweep = sweep_of(source, port, fan, scattered_at);
    if (sweep.is_anywhere || !sweep.networks.empty()) sweeps[port] = std::move(sweep);
  }
  return sweeps;
}

// With `ever`, also those that ports_scattered_at_first() gives.
PortsBySite scattered_ports(Key source, const SourceCounts& counts, bool ever = false) {
  std::map<uint64_t, Victims> victims;
  for (const auto& [destination, fan] : counts.by_destination) {
    const uint64_t site = site_of(source, destination);
    if (!is_port_scan(fan, counts.fibres_at(site))) continue;
    victims[site].hosts += may_be_replies(fan, counts.fibres_at(site)) ? 0 : 1;
    victims[site].fibres += fan.width;
  }
  PortsBySite ports;
  for (const uint64_t site : std::views::keys(counts.by_site)) {
    ports[site] = scattered_ports(site, counts, victims[site]);
    if (ever) ports[site].merge(ports_scattered_at_first(site, counts, victims[site]));
  }
  return ports;
}

// What each fan has fixed, the widest first.
std::vector<Key> pivots_of(const std::map<Key, Fan>& fans) {
  const auto keys = std::views::keys(fans);
  std::vector<Key> pivots(keys.begin(), keys.end());
  std::ranges::stable_sort(pivots, std::greater(), [&](Key it) { return fans.at(it).width; });
  return pivots;
}

// Those of the heavy fibres that lie between a scan's hosts and ports, which ascend. One that
// was heavy from its first bin may hide a probe, but only where the scan would have sent one: in a
// block that it swept on that port, or to a victim that got most of its ports.
std::vector<Uncounted> uncounted_of(const Finding& scan, const std::map<Key, Fan>& fans,
                                    const HeavyFibres& heavy, std::span<const Key> hosts,
                                    std::span<const Key> ports) {
  std::vector<Uncounted> uncounted;
  for (const auto& [fibre, first_bin, was_light, was_absent] : heavy.all) {
    if (!std::ranges::binary_search(hosts, fibre.host) ||
        !std::ranges::binary_search(ports, fibre.port))
      continue;
    const bool is_gap =
        scan.kind == Kind::kHostScan || 2 * fans.at(fibre.host).width > ports.size();
    const bool may_be_probe = was_light || (was_absent && is_gap);
    uncounted.push_back({fibre.host, fibre.port, may_be_probe && first_bin >= scan.first_seen.low});
  }
  std::ranges::sort(uncounted);
  return uncounted;
}

Finding describe(Kind kind, Key source, const std::map<Key, Fan>& fans, std::vector<Key> hosts,
                 std::vector<Key> ports, const Targets& targets, const HeavyFibres& heavy) {
  Fan all;
  for (const auto& [pivot, fan] : fans) all.add(fan);
  Finding finding{.kind = kind,
                  .score = score_of_scan(all.width),
                  .src = {source},
                  .dst = first_of(hosts, kPolicy.listed_hosts),
                  .port = first_of(ports, kPolicy.listed_ports),
                  .sources = 1,
                  .destinations = hosts.size(),
                  .ports = ports.size(),
                  .flows = all.flows};
  const auto bins = std::views::keys(all.by_bin);
  set_hours(finding, {bins.begin(), bins.end()});
  std::vector<std::optional<uint64_t>> passes;
  std::ranges::transform(std::views::values(fans), std::back_inserter(passes), repeated_pass);
  // The least is null if any victim or port is new.
  if (const std::optional<uint64_t> first = std::ranges::min(passes)) {
    mark_as_routine(finding, *first);
    finding.memory.has_strays = std::ranges::any_of(std::views::values(fans), has_strays);
  }
  std::ranges::sort(hosts);
  std::ranges::sort(ports);
  if (hosts.size() > 1 && ports.size() > 1 && heavy.is_complete())
    finding.memory.uncounted = uncounted_of(finding, fans, heavy, hosts, ports);
  if (fans.size() > 1) finding.parts = wire::encode(Blocks::of(kind, fans));
  Detail detail{.hosts = KeySet::of(hosts), .ports = KeySet::of(ports)};
  if (Bytes encoded = wire::encode(targets); encoded.size() <= kPolicy.most_target_bytes)
    detail.targets = std::move(encoded);
  finding.detail = std::move(detail);
  return finding;
}

Finding port_scan(Key source, const Targets& targets, const Tally& tally) {
  const std::map<Key, Fan>& fans = tally.counts.by_destination;
  Finding finding = describe(Kind::kPortScan, source, fans, pivots_of(fans), tally.ports,
                             {.destinations = targets.destinations}, tally.heavy_to_victims);
  const Fan& widest = fans.at(finding.dst.front());
  const std::string others = fmt::format(" It scanned {} hosts in all.", grouped(fans.size()));
  finding.reason =
      fmt::format("Tried {} ports of one host, up to {} in a bin.{}", grouped(widest.width),
                  grouped(most_of(widest.by_bin)), fans.size() > 1 ? others : "");
  uint64_t all = 0;
  uint64_t requests = 0;
  for (const auto& [victim, fan] : fans) {
    all += fan.width;
    if (!may_be_replies(fan, tally.counts.fibres_at(site_of(source, victim))))
      requests += fan.width;
  }
  if (requests < all) discount_replies(finding, requests);
  return finding;
}

// Neither a client nor a monitor begins like that.
bool is_plain_scan(const std::pair<const Key, Fan>& on_port) {
  const auto& [port, fan] = on_port;
  return std::ranges::any_of(fan.by_site,
                             [&](const auto& it) { return is_plain(port, it.second); });
}

Finding host_scan(Key source, const Targets& targets, const Tally& tally) {
  const std::map<Key, Fan>& fans = tally.counts.by_port;
  Finding finding = describe(Kind::kHostScan, source, fans, tally.hosts, pivots_of(fans),
                             {.ports = targets.ports}, tally.heavy_on_ports);
  const Fan& widest = fans.at(finding.port.front());
  if (tally.last_host) {
    std::vector<KeyRange> ranges = finding.detail.hosts.ranges();
    ranges.back().last = *tally.last_host;
    finding.detail.hosts = {KeySet::of(ranges, SIZE_MAX).packed, false};
    finding.destinations = std::max(finding.destinations, widest.width);
  }
  finding.standing.is_provisional = std::ranges::none_of(fans, is_plain_scan);
  std::map<Key, uint64_t> by_network;
  for (const Key host : tally.hosts) ++by_network[network_of(host)];
  const std::string others = fmt::format(" It swept {} ports in all.", grouped(fans.size()));
  finding.reason = fmt::format(
      "Tried one port of {} hosts, up to {} in a bin and {} in a block of 256 addresses.{}",
      grouped(widest.width), grouped(most_of(widest.by_bin)),
      most_of(widest.by_network.empty() ? by_network : widest.by_network),
      fans.size() > 1 ? others : "");
  return finding;
}

}  // namespace

float score_of_scan(uint64_t targets) {
  const double decades = std::log10(std::max<double>(targets, 10) / 10);
  return static_cast<float>(decades / (decades + 0.5));
}

void discount_replies(Finding& scan, uint64_t requests) {
  scan.score = std::max(weighted(scan.kind, scan.score, kPolicy.weight_of_replies),
                        weighted(scan.kind, score_of_scan(requests), scan.weight));
  if (requests == 0) scan.reason += " Clients use such ports, so these may be replies.";
}

// The widest of those scores below the narrowest other scan.
bool is_scored_as_replies(const Finding& scan) {
  const float too_narrow = score_of_scan(kPolicy.ports_of_quiet_source - 1);
  return scan.kind == Kind::kPortScan && scan.score < weighted(scan.kind, too_narrow, scan.weight);
}

std::vector<Key> first_of(std::span<const Key> keys, size_t most) {
  keys = keys.first(std::min(keys.size(), most));
  return {keys.begin(), keys.end()};
}

std::string grouped(double number) { return fmt::to_string(fmt::group_digits(uint64_t(number))); }

void set_hours(Finding& finding, std::vector<Key> bins) {
  finding.first_seen = bins.at(0);
  bins.erase(bins.begin(), bins.end() - std::min(bins.size(), kPolicy.listed_hours));
  finding.hours = std::move(bins);
}

std::vector<std::pair<Key, uint64_t>> excusable(Key source, const Tally& tally) {
  const PortsBySite scattered_at = scattered_ports(source, tally.counts);
  std::vector<std::pair<Key, uint64_t>> places;
  for (const auto& [port, fan] : tally.counts.by_port) {
    for (const auto& [site, it] : fan.by_site) {
      if (!scattered_at.at(site).empty() && !is_plain(port, it) && is_scanlike(port, it))
        places.emplace_back(port, site);
    }
  }
  return places;
}

Targets judge(Key source, const Tally& tally) {
  const SourceCounts& counts = tally.counts;
  Targets targets{.ports = sweeps_of(source, counts, scattered_ports(source, counts))};
  for (const auto& [host, fan] : counts.by_destination) {
    if (is_port_scan(fan, counts.fibres_at(site_of(source, host))))
      targets.destinations[host] = most_flows_of_scanned_port(fan, tally.busiest.at(host));
  }
  return targets;
}

// A client's first calls to scattered hosts are left out. They would only get a low score.
Targets judge_lapsed(Key source, const Tally& tally) {
  SourceCounts at_first = tally.counts;
  for (const auto& [port, fan] : tally.counts.outgrown_by_port) at_first.by_port[port].add(fan);
  Targets lapsed{.ports =
                     sweeps_of(source, at_first, scattered_ports(source, at_first, /*ever=*/true))};
  std::erase_if(lapsed.ports, [&](const auto& it) {
    const auto& on_port = *at_first.by_port.find(it.first);
    return !is_dense(on_port.second) && !is_plain_scan(on_port);
  });
  const Targets now = judge(source, tally);
  const bool has_lapsed = std::ranges::any_of(lapsed.ports, [&](const auto& it) {
    const auto own = now.ports.find(it.first);
    return tally.counts.outgrown_by_port.contains(it.first) || own == now.ports.end() ||
           own->second != it.second;
  });
  return has_lapsed ? lapsed : Targets();
}

Packed describe_lapsed(Key source, const Targets& targets, const Tally& tally) {
  Finding scan = host_scan(source, targets, tally);
  for (const auto& [port, fan] : tally.counts.by_port) {
    for (const Fan::Spread& spread : std::views::values(fan.by_site)) {
      for (const auto& [bin, counts] : spread.passes.by_bin) {
        if (counts.fresh > 0)
          scan.standing.matched_bin = std::max(scan.standing.matched_bin, std::optional(bin));
      }
    }
  }
  if (scan.memory.uncounted)
    std::erase_if(*scan.memory.uncounted, std::mem_fn(&Uncounted::began_as_probe));
  return Packed::of(scan);
}

Targets still_wide(const Targets& listed, const Tally& tally) {
  Targets targets;
  for (const auto& [host, fan] : tally.counts.by_destination) {
    if (fan.width >= kPolicy.ports_of_quiet_source)
      targets.destinations[host] = listed.destinations.at(host);
  }
  for (const auto& [port, fan] : tally.counts.by_port) {
    const Targets::Sweep& sweep = listed.ports.at(port);
    const auto is_scattered = [&](uint64_t site) {
      return sweep.has_site(site) &&
             hosts_of_family(port, site, tally.counts) >= kPolicy.scattered_hosts_on(port);
    };
    if (is_dense(fan) || std::ranges::any_of(std::views::keys(fan.by_site), is_scattered))
      targets.ports[port] = sweep;
  }
  return targets;
}

void limit_flows(Targets& targets, const Tally& tally) {
  for (const auto& [host, fan] : tally.counts.by_destination)
    targets.destinations.at(host) = most_flows_of_scanned_port(fan, tally.busiest.at(host));
}

Likeness likeness_of(Key port, const Fan& fan, bool is_provisional) {
  const Likeness of_most = fan.likenesses.of_most(kPolicy.hosts_in_network);
  if (of_most != Likeness::kNone || !is_provisional || is_dense(fan)) return of_most;
  return kPolicy.is_monitoring(port) ? Likeness::kMonitor : Likeness::kClient;
}

std::vector<Packed> describe_scans(Key source, const Targets& targets, const Tally& tally) {
  std::vector<Packed> found;
  if (!tally.ports.empty()) found.push_back(Packed::of(port_scan(source, targets, tally)));
  if (!tally.hosts.empty()) found.push_back(Packed::of(host_scan(source, targets, tally)));
  return found;
}

}  // namespace tidecp::findings

#include "findings/rules/counts.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "findings/finding.h"
#include "findings/policy.h"
#include "findings/sites.h"

namespace tidecp::findings {
namespace {

void unite(std::vector<Key>& keys, const std::vector<Key>& others) {
  std::vector<Key> both;
  std::ranges::set_union(keys, others, std::back_inserter(both));
  keys = std::move(both);
}

// No network begins at an odd address.
Key whole_site(uint64_t site) { return {site, 1}; }

}  // namespace

void Targets::Sweep::add_site(Key source, uint64_t site) {
  if (site != 0) networks.insert(whole_site(site));
  is_anywhere |= site_of(source) == site;
}

bool Targets::Sweep::has_site(uint64_t site) const {
  return site == 0 ? is_anywhere : networks.contains(whole_site(site));
}

bool Targets::has_fibre_to(Key host, double flows) const {
  const auto found = destinations.find(host);
  return found != destinations.end() && flows <= found->second;
}

bool Targets::has_probe(Key host, Key port) const {
  const auto found = ports.find(port);
  if (found == ports.end()) return false;
  const Sweep& sweep = found->second;
  return sweep.has_site(site_of(host)) || sweep.networks.contains(network_of(host));
}

bool Targets::has_all(const SourceCounts& counts) const {
  using std::views::keys;
  return std::ranges::includes(keys(destinations), keys(counts.by_destination)) &&
         std::ranges::includes(keys(ports), keys(counts.by_port));
}

void Targets::add(const Targets& other) {
  destinations.insert(other.destinations.begin(), other.destinations.end());
  for (const auto& [port, sweep] : other.ports) {
    ports[port].networks.insert(sweep.networks.begin(), sweep.networks.end());
    ports[port].is_anywhere |= sweep.is_anywhere;
  }
}

void Fan::Spread::add_to_sample(Key host) {
  if (sample.size() == kPolicy.sampled_hosts) {
    if (hash(host) >= hash(sample.back())) return;
    sample.pop_back();
  }
  sample.insert(std::ranges::lower_bound(sample, hash(host), {}, [](Key it) { return hash(it); }),
                host);
}

void Fan::add(const Fan& other) {
  width += other.width;
  cells += other.cells;
  flows += other.flows;
  reply_ports += other.reply_ports;
  likenesses.add(other.likenesses);
  for (const auto& [bin, count] : other.by_bin) by_bin[bin] += count;
  for (const auto& [bin, count] : other.once_by_bin) once_by_bin[bin] += count;
  for (const auto& [network, count] : other.by_network) by_network[network] += count;
  for (const auto& [site, spread] : other.by_site) {
    Spread& own = by_site[site];
    own.hosts += spread.hosts;
    own.passes.add(spread.passes);
    own.flows += spread.flows;
    for (const Key host : spread.sample) own.add_to_sample(host);
  }
}

uint64_t SourceCounts::fibres_at(uint64_t site) const {
  const auto fibres = std::views::values(by_site.at(site));
  return std::reduce(fibres.begin(), fibres.end());
}

void SourceCounts::add(const SourceCounts& other) {
  for (const auto& [site, births] : other.by_site) {
    for (const auto [bin, fibres] : births) by_site[site][bin] += fibres;
  }
  for (const auto& [destination, fan] : other.by_destination) by_destination[destination].add(fan);
  for (const auto& [port, fan] : other.by_port) by_port[port].add(fan);
  for (const auto& [port, fan] : other.outgrown_by_port) outgrown_by_port[port].add(fan);
}

void Busiest::add(double more) {
  if (flows.size() == kPolicy.ports_of_quiet_source) {
    if (more <= flows.back()) return;
    flows.pop_back();
  }
  flows.insert(std::ranges::upper_bound(flows, more, std::greater()), more);
}

void HeavyFibres::add(const HeavyFibres& other) {
  if (is_complete()) all.insert(all.end(), other.all.begin(), other.all.end());
}

void Tally::add_hosts(const std::vector<Key>& ascending) {
  unite(hosts, ascending);
  if (hosts.size() <= kPolicy.most_scanned_hosts) return;
  last_host = std::max<std::optional<Key>>(last_host, hosts.back());
  hosts.resize(kPolicy.most_scanned_hosts);
}

void Tally::add(const Tally& other) {
  for (const auto& [destination, others] : other.busiest) {
    Busiest& own = busiest[destination];
    for (const double flows : others.flows) own.add(flows);
  }
  counts.add(other.counts);
  heavy_to_victims.add(other.heavy_to_victims);
  heavy_on_ports.add(other.heavy_on_ports);
  unite(ports, other.ports);
  add_hosts(other.hosts);
  last_host = std::max(last_host, other.last_host);
}

}  // namespace tidecp::findings

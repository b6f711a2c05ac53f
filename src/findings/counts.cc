#include "findings/counts.h"

#include <algorithm>

#include "findings/finding.h"
#include "findings/policy.h"

namespace tidecp::findings {
namespace {

void unite(std::vector<Key>& keys, const std::vector<Key>& others) {
  std::vector<Key> both;
  std::ranges::set_union(keys, others, std::back_inserter(both));
  keys = std::move(both);
}

}  // namespace

bool Targets::has_fibre_to(Key host, double flows) const {
  const auto found = destinations.find(host);
  return found != destinations.end() && flows <= found->second;
}

bool Targets::has_probe(Key host, Key port) const {
  const auto found = ports.find(port);
  return found != ports.end() &&
         (found->second.is_anywhere || found->second.networks.contains(network_of(host)));
}

void Targets::add(const Targets& other) {
  destinations.insert(other.destinations.begin(), other.destinations.end());
  for (const auto& [port, sweep] : other.ports) {
    ports[port].networks.insert(sweep.networks.begin(), sweep.networks.end());
    ports[port].is_anywhere |= sweep.is_anywhere;
  }
}

void Fan::add(const Fan& other) {
  width += other.width;
  cells += other.cells;
  flows += other.flows;
  seen_once += other.seen_once;
  busy += other.busy;
  reply_ports += other.reply_ports;
  for (const auto& [bin, count] : other.by_bin) by_bin[bin] += count;
  for (const auto& [network, count] : other.by_network) by_network[network] += count;
  for (const auto& [site, count] : other.by_site) by_site[site] += count;
}

void SourceCounts::add(const SourceCounts& other) {
  fibres += other.fibres;
  for (const auto& [destination, fan] : other.by_destination) by_destination[destination].add(fan);
  for (const auto& [port, fan] : other.by_port) by_port[port].add(fan);
}

void Busiest::add(double more) {
  if (flows.size() == kPolicy.ports_of_quiet_source) {
    if (more <= flows.back()) return;
    flows.pop_back();
  }
  flows.insert(std::ranges::upper_bound(flows, more, std::greater()), more);
}

void Tally::add(const Tally& other) {
  for (const auto& [destination, others] : other.busiest) {
    Busiest& own = busiest[destination];
    for (const double flows : others.flows) own.add(flows);
  }
  counts.add(other.counts);
  unite(ports, other.ports);
  unite(hosts, other.hosts);
}

}  // namespace tidecp::findings

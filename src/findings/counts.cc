#include "findings/counts.h"

#include <algorithm>

#include "findings/key_set.h"
#include "findings/policy.h"

namespace tidecp::findings {
namespace {

void unite(std::vector<Key>& keys, const std::vector<Key>& others) {
  std::vector<Key> both;
  std::ranges::set_union(keys, others, std::back_inserter(both));
  keys = std::move(both);
}

}  // namespace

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
  labels.insert(labels.end(), other.labels.begin(), other.labels.end());
  make_distinct(labels);
  labels.resize(std::min(labels.size(), kPolicy.listed_hosts));
}

void SourceCounts::add(const SourceCounts& other) {
  fibres += other.fibres;
  for (const auto& [destination, fan] : other.by_destination) by_destination[destination].add(fan);
  for (const auto& [port, fan] : other.by_port) by_port[port].add(fan);
  has_more_destinations |= other.has_more_destinations;
  abandoned |= other.abandoned;
}

void Tally::add(const Tally& other) {
  counts.add(other.counts);
  unite(ports, other.ports);
  unite(hosts, other.hosts);
}

}  // namespace tidecp::findings

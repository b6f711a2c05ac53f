#include "findings/counts.h"

#include <algorithm>

#include "findings/policy.h"

namespace tidecp::findings {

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
  trim(kPolicy.listed_hosts);
}

void Fan::trim(size_t most) {
  std::ranges::sort(labels);
  labels.erase(std::unique(labels.begin(), labels.end()), labels.end());
  labels.resize(std::min(labels.size(), most));
  if (by_network.size() <= most) return;
  std::vector<std::pair<Key, uint64_t>> networks(by_network.begin(), by_network.end());
  std::ranges::stable_sort(networks, std::greater(), [](const auto& it) { return it.second; });
  by_network = {networks.begin(), networks.begin() + static_cast<ptrdiff_t>(most)};
}

void SourceCounts::add(const SourceCounts& other) {
  fibres += other.fibres;
  for (const auto& [destination, fan] : other.by_destination) by_destination[destination].add(fan);
  for (const auto& [port, fan] : other.by_port) by_port[port].add(fan);
  has_more_destinations |= other.has_more_destinations;
  abandoned |= other.abandoned;
}

}  // namespace tidecp::findings

#include "findings/source_counter.h"

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <bit>
#include <cmath>

#include "base/parallel.h"
#include "findings/pace.h"
#include "findings/policy.h"
#include "findings/sites.h"

namespace tidecp::findings {
namespace {

using flows::kDst;
using flows::kHour;
using flows::kPort;
using tensor::Index;

// Finds the pairs of labels that many fibres have. It counts under hashes, so it misses none, and
// may name a few more.
class Nominees {
 public:
  using Pair = std::pair<Key, Key>;

  Nominees(const Part& part, double bar)
      : bar_(static_cast<uint8_t>(std::max(std::floor(bar), 1.0))),
        counts_(std::bit_ceil(part.fibres / 2 + 64)),
        by_tile_(part.tiles.size()) {}

  // Threads may add at once, each for a tile of its own.
  void add(size_t tile, const Pair& pair) {
    std::atomic<uint8_t>& count = count_of(pair);
    uint8_t before = count.load(std::memory_order_relaxed);
    while (before < UINT8_MAX &&
           !count.compare_exchange_weak(before, before + 1, std::memory_order_relaxed)) {
    }
    if (before + 1 >= bar_) by_tile_[tile].insert(pair);
  }

  // A small part of a large source has so low a bar that ordinary traffic meets it. So of the pairs
  // with few fibres, this gives only the `most` that have most.
  std::vector<Pair> take(size_t most) {
    std::set<std::pair<uint8_t, Pair>, std::greater<>> ranked;
    for (const auto& pairs : by_tile_) {
      for (const Pair& pair : pairs) {
        ranked.emplace(count_of(pair).load(), pair);
        const auto last = std::prev(ranked.end());
        if (ranked.size() > most && last->first < kPolicy.fibres_of_sure_nominee)
          ranked.erase(last);
      }
    }
    std::vector<Pair> pairs;
    pairs.reserve(ranked.size());
    for (const auto& [count, pair] : ranked) pairs.push_back(pair);
    return pairs;
  }

 private:
  std::atomic<uint8_t>& count_of(const Pair& pair) {
    return counts_[hash(pair.first, pair.second.low) & (counts_.size() - 1)];
  }

  uint8_t bar_;
  std::vector<std::atomic<uint8_t>> counts_;
  std::vector<absl::flat_hash_set<Pair>> by_tile_;
};

std::vector<Key> sorted(const absl::flat_hash_set<Key>& set) {
  std::vector<Key> keys(set.begin(), set.end());
  std::ranges::sort(keys);
  return keys;
}

}  // namespace

double Part::share() const {
  double positions = 0;
  for (const tensor::Tile* tile : tiles) {
    const Range held = overlap(tile->range, slice_of(source));
    positions += static_cast<double>(held.last - held.first + 1);
  }
  return positions / static_cast<double>(~kSliceMask + 1);
}

Targets SourceCounter::nominate(const Part& part, double share) const {
  Nominees destinations(part, share * static_cast<double>(kPolicy.ports_of_quiet_source));
  Nominees networks(part, share * static_cast<double>(kPolicy.hosts_in_network));
  std::vector<Majorities> ports(part.tiles.size());
  parallel_for(part.tiles.size(), [&](size_t i, int /*slot*/) {
    for_each_fibre(*part.tiles[i], labels_[flows::kSrc], part.index, [&](const Fibre& fibre) {
      const Key host = labels_[kDst][fibre.dst];
      destinations.add(i, {host, {}});
      networks.add(i, {network_of(host), labels_[kPort][fibre.port]});
      ports[i].add(site_of(part.source, host), Policy::family_of(labels_[kPort][fibre.port]).low);
      return true;
    });
  });
  Targets targets;
  const auto most = static_cast<size_t>(share * static_cast<double>(kPolicy.most_nominees)) +
                    kPolicy.least_nominees;
  for (const auto& [host, none] : destinations.take(most))
    targets.destinations[host] = Targets::kAnyFlows;
  for (const auto& [network, port] : networks.take(most)) {
    targets.ports[port].networks.insert(network);
    targets.ports[port].add_site(part.source, site_of(part.source, network));
  }
  for (const Majorities& of_tile : ports) {
    of_tile.for_each([&](uint64_t site, const Majority& port) {
      const Key leader{0, port.leader};
      if (!port.may_have(kPolicy.scattered_source_share) ||
          kPolicy.scattered_hosts_on(leader) == UINT64_MAX)
        return;
      targets.ports[leader].add_site(part.source, site);
      if (Policy::is_web(leader)) targets.ports[{0, 443}].add_site(part.source, site);
    });
  }
  return targets;
}

Tally SourceCounter::count(const tensor::Tile& tile, const Part& part, const Targets& targets,
                           Keep keep) const {
  Tally tally;
  const bool has_scopes = terms_.known_good.has_scopes(part.source);
  absl::flat_hash_set<Key> ports;
  absl::flat_hash_set<Key> hosts;
  const auto add = [&](Fan& fan, const Fibre& fibre, Key label, absl::flat_hash_set<Key>& all) {
    ++fan.width;
    fan.cells += fibre.cells.size();
    for (const Fibre::Cell& cell : fibre.cells) {
      fan.flows += cell.flows;
      ++fan.by_bin[labels_[kHour][cell.bin]];
    }
    if (keep == Keep::kAll) all.insert(label);
  };
  for_each_fibre(tile, labels_[flows::kSrc], part.index, [&](const Fibre& fibre) {
    const Key host = labels_[kDst][fibre.dst];
    const Key port = labels_[kPort][fibre.port];
    const uint64_t site = site_of(part.source, host);
    ++tally.counts.fibres_by_site[site];
    if (has_scopes && terms_.known_good.covers(part.source, host, port)) return true;
    if (const double flows = fibre.flows(); targets.has_fibre_to(host, flows)) {
      if (keep == Keep::kNone) tally.busiest[host].add(flows);
      Fan& fan = tally.counts.by_destination[host];
      add(fan, fibre, port, ports);
      fan.reply_ports += port.low >= kPolicy.first_reply_port;
    }
    if (targets.has_probe(host, port) &&
        is_probe(fibre, port, labels_[kHour], terms_.retained_bins)) {
      Fan& fan = tally.counts.by_port[port];
      add(fan, fibre, host, hosts);
      Fan::Spread& spread = fan.by_site[site];
      ++spread.hosts;
      spread.flows += fibre.flows();
      spread.seen_once += fibre.cells.size() == 1;
      spread.busy += busy_.contains(fibre.dst, circle_of(part.source, host));
      if (targets.ports.at(port).networks.contains(network_of(host)))
        ++fan.by_network[network_of(host)];
    }
    return true;
  });
  tally.ports = sorted(ports);
  tally.hosts = sorted(hosts);
  return tally;
}

Tally SourceCounter::count(const Part& part, const Targets& targets, Keep keep) const {
  std::vector<Tally> by_tile(part.tiles.size());
  parallel_for(by_tile.size(), [&](size_t i, int /*slot*/) {
    by_tile[i] = count(*part.tiles[i], part, targets, keep);
  });
  Tally all = std::move(by_tile.at(0));
  for (size_t i = 1; i < by_tile.size(); ++i) all.add(by_tile[i]);
  return all;
}

}  // namespace tidecp::findings

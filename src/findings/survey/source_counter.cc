#include "findings/survey/source_counter.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "base/parallel.h"
#include "findings/policy.h"
#include "findings/rules/pace.h"
#include "findings/sites.h"
#include "findings/survey/port_votes.h"

namespace tidecp::findings {
namespace {

using flows::kDst;
using flows::kHour;
using flows::kPort;
using tensor::Index;

std::vector<Key> sorted(const absl::flat_hash_set<Key>& set) {
  std::vector<Key> keys(set.begin(), set.end());
  std::ranges::sort(keys);
  return keys;
}

// Counts fibres into the widths of some aims. It borrows the reader.
class Gauge {
 public:
  Gauge(const FibreReader& reader, std::span<const Aim> aims) : reader_(reader) {
    for (const Aim& aim : aims) places_.emplace(aim, places_.size());
  }

  void add(const Fibre& fibre, Widths& widths) const {
    const std::vector<tensor::Labels>& labels = reader_.labels;
    const Key host = labels[kDst][fibre.dst];
    widths.all.resize(places_.size());
    if (const auto it = places_.find({network_of(host), labels[kPort][fibre.port].low});
        it != places_.end())
      ++widths.all[it->second].fibres;
    const auto it = places_.find({host});
    if (it == places_.end()) return;
    auto& [fibres, by_bin] = widths.all[it->second];
    ++fibres;
    for (const Fibre::Cell& cell : fibre.cells) {
      uint8_t& count =
          by_bin[labels[kHour][cell.bin].low / reader_.terms.bin_seconds % by_bin.size()];
      count += count < UINT8_MAX;
    }
  }

  Widths sum(std::span<const Widths> parts) const {
    Widths sum{std::vector<Widths::Width>(places_.size())};
    for (const Widths& it : parts) {
      if (!it.all.empty()) sum.add(it);
    }
    return sum;
  }

 private:
  const FibreReader& reader_;
  absl::flat_hash_map<Aim, size_t> places_;
};

}  // namespace

// A quiet source's victim has a tenth of the fibres of some part.
double Part::bar_of_host() const {
  if (share < 1 && !may_span_sites)
    return std::min(share * kPolicy.ports_in_bin, kPolicy.quiet_source_share * fibres);
  return share * kPolicy.fewest_ports(may_span_sites ? 0 : fibres);
}

double Part::bar_of_block() const { return share * kPolicy.hosts_in_network; }

double share_of(Key source, Range range) {
  const Range held = overlap(range, slice_of(source));
  return static_cast<double>(held.last - held.first + 1) / static_cast<double>(~kSliceMask + 1);
}

void Nomination::add_port(Key source, uint64_t site, Key port) {
  scattered.ports[Policy::family_of(port)].add_site(source, site);
  if (Policy::is_web(port)) scattered.ports[{0, 443}].add_site(source, site);
}

void Nomination::add(const Nomination& other) {
  std::vector<Aim> both;
  std::ranges::set_union(aims, other.aims, std::back_inserter(both));
  aims = std::move(both);
  scattered.add(other.scattered);
  may_scatter |= other.may_scatter;
  fibres += other.fibres;
  may_span_sites |= other.may_span_sites;
  abandoned |= other.abandoned;
}

void Widths::add(const Widths& other) {
  all.resize(other.all.size());
  for (size_t i = 0; i < all.size(); ++i) {
    all[i].fibres += other.all[i].fibres;
    std::ranges::transform(all[i].by_bin, other.all[i].by_bin, all[i].by_bin.begin(),
                           [](int a, int b) { return std::min(a + b, UINT8_MAX); });
  }
}

void Widths::sift(Nomination& nomination) const {
  const double of_quiet =
      kPolicy.quiet_source_share * (nomination.may_span_sites ? 0 : nomination.fibres);
  const double ports =
      std::clamp<double>(of_quiet, kPolicy.ports_of_quiet_source, kPolicy.ports_in_window);
  std::vector<std::pair<uint32_t, Aim>> wide;
  for (size_t i = 0; i < all.size(); ++i) {
    const auto& [fibres, by_bin] = all[i];
    const Aim& aim = nomination.aims[i];
    if (aim.port ? fibres >= kPolicy.hosts_in_network
                 : fibres >= ports || std::ranges::max(by_bin) >= kPolicy.ports_in_bin) {
      wide.emplace_back(fibres, aim);
    }
  }
  std::ranges::sort(wide, std::greater());
  const auto aims = std::views::values(wide);
  nomination.aims.assign(aims.begin(), aims.end());
}

Targets targets_of(const Nomination& nomination) {
  // A port scan may be what outvotes the scattered probes.
  const bool has_victim =
      std::ranges::any_of(nomination.aims, [](const Aim& it) { return !it.port; });
  Targets targets = nomination.may_scatter || has_victim ? nomination.scattered : Targets();
  for (const auto& [host, port] : nomination.aims) {
    if (port) {
      targets.ports[{0, *port}].networks.insert(host);
    } else {
      targets.destinations[host] = Targets::kAnyFlows;
    }
  }
  return targets;
}

Nomination SourceCounter::nominate(const Part& part) const {
  const size_t counters = std::min<size_t>(part.fibres + 64, kPolicy.most_nominee_counters);
  const auto most =
      static_cast<size_t>(part.share * kPolicy.most_nominees) + kPolicy.least_nominees;
  Nominees hosts(counters, thread_count(), part.bar_of_host(), most);
  Nominees blocks(counters, thread_count(), part.bar_of_block(), most);
  std::vector<PortVotes> by_slot(thread_count());
  parallel_for(part.tiles.size(), [&](size_t i, int slot) {
    reader_.read_source(part.tiles[i], part.index, {}, [&](const Fibre& fibre) {
      const Key host = labels_[kDst][fibre.dst];
      const Key port = labels_[kPort][fibre.port];
      hosts.add(slot, {host}, fibre.cells.size() == 1);
      blocks.add(slot, {network_of(host), port.low}, fibre.cells.size() == 1);
      by_slot[slot].add(site_of(part.source, host), port, fibre);
      return true;
    });
  });
  std::vector<Nominees::Nominee> nominees;
  hosts.take(nominees);
  blocks.take(nominees);
  std::ranges::sort(nominees, std::greater());
  Nomination named{.fibres = part.fibres, .may_span_sites = part.may_span_sites};
  std::ranges::transform(nominees, std::back_inserter(named.aims), &Nominees::Nominee::aim);
  // A site may have no vote yet.
  named.margin = part.may_span_sites ? 0 : part.fibres;
  PortVotes votes;
  for (const PortVotes& it : by_slot) votes.add(it);
  for (const auto& [site, outcome] : votes.by_site()) {
    named.may_scatter |= outcome.margin <= 0;
    if (outcome.margin > 0) named.margin = std::min(named.margin, outcome.margin);
    for (const auto& [count, port] : outcome.leaders) {
      if (count >= part.share * kPolicy.hosts_of_further_port)
        named.add_port(part.source, site, port);
    }
  }
  return named;
}

Widths SourceCounter::measure(const Part& part, std::span<const Aim> aims) const {
  absl::flat_hash_set<Key> blocks;
  std::vector<Key> hosts;
  for (const Aim& aim : aims) {
    aim.port ? void(blocks.insert(aim.host)) : hosts.push_back(aim.host);
  }
  // To find the hosts of blocks pays only for a part that has more fibres than there are hosts.
  const tensor::Labels& all = labels_[kDst];
  const bool selects = blocks.empty() || part.fibres > all.size();
  tensor::LabelSet wanted = reader_.set_of(kDst, hosts);
  for (Index i = 0; selects && !blocks.empty() && i < all.size(); ++i) {
    if (blocks.contains(network_of(all[i]))) wanted.insert(i);
  }
  const Gauge gauge(reader_, aims);
  std::vector<Widths> by_slot(thread_count());
  parallel_for(part.tiles.size(), [&](size_t i, int slot) {
    reader_.read_source(part.tiles[i], part.index, {kDst, selects ? &wanted : nullptr},
                        [&](const Fibre& fibre) {
                          if (!selects || wanted.contains(fibre.dst))
                            gauge.add(fibre, by_slot[slot]);
                          return true;
                        });
  });
  return gauge.sum(by_slot);
}

Widths SourceCounter::measure_few(const Part& part, std::span<const Aim> aims) const {
  std::vector<Key> hosts;
  for (const auto& [host, port] : aims) {
    for (uint64_t i = 0; i < (port ? kNetworkHosts : 1); ++i)
      hosts.push_back({host.high, host.low + i});
  }
  make_distinct(hosts);
  const Gauge gauge(reader_, aims);
  std::vector<Widths> by_slot(thread_count());
  reader_.read_destinations(hosts, part.source,
                            [&](int slot, const Fibre& it) { gauge.add(it, by_slot[slot]); });
  return gauge.sum(by_slot);
}

Tally SourceCounter::count(size_t tile, const Part& part, const Targets& targets, Keep keep,
                           const IsHeld& is_held) const {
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
    if (keep == Keep::kNone) return;
    const auto [first, last] =
        std::ranges::minmax(fibre.cells | std::views::transform([&](const Fibre::Cell& it) {
                              return labels_[kHour][it.bin].low;
                            }));
    if (last - first < kPolicy.least_routine_seconds) ++fan.once_by_bin[{0, last}];
    all.insert(label);
  };
  reader_.read_source(tile, part.index, {}, [&](const Fibre& fibre) {
    const Key host = labels_[kDst][fibre.dst];
    const Key port = labels_[kPort][fibre.port];
    const uint64_t site = site_of(part.source, host);
    ++tally.counts.fibres_by_site[site];
    if (has_scopes && terms_.known_good.covers(part.source, host, port)) return true;
    const bool is_to_victim = targets.destinations.contains(host);
    const bool is_swept = targets.has_probe(host, port);
    if (!is_to_victim && !is_swept) return true;
    const Beats beats = is_swept || is_held ? beats_of(fibre, labels_[kHour]) : Beats();
    const auto leave_out = [&](HeavyFibres& heavy, size_t pivots) {
      if (keep == Keep::kAll && pivots > 1 && heavy.is_complete())
        heavy.all.emplace_back(Endpoint{host, port}, beats_of(fibre, labels_[kHour]).front());
    };
    if (is_to_victim) {
      const double flows = fibre.flows();
      if (keep == Keep::kNone || is_held) tally.busiest[host].add(flows);
      if (is_held ? is_held(host, port, beats) : targets.has_fibre_to(host, flows)) {
        Fan& fan = tally.counts.by_destination[host];
        add(fan, fibre, port, ports);
        fan.reply_ports += port.low >= kPolicy.first_reply_port;
      } else {
        leave_out(tally.heavy_to_victims, targets.destinations.size());
      }
    }
    if (!is_swept) return true;
    const bool is_light = is_probe(beats, port, terms_.retained_bins);
    if (!(is_held ? is_held(host, port, beats) : is_light)) {
      leave_out(tally.heavy_on_ports, targets.ports.size());
    } else {
      Fan& fan = tally.counts.by_port[port];
      add(fan, fibre, host, hosts);
      if (is_held)
        fan.likenesses.add(is_light ? Likeness::kNone : likeness_of(beats, port, terms_));
      if (hosts.size() > kPolicy.most_scanned_hosts)
        tally.add_hosts(sorted(std::exchange(hosts, {})));
      Fan::Spread& spread = fan.by_site[site];
      ++spread.hosts;
      spread.flows += fibre.flows();
      spread.least_hash = std::min(spread.least_hash, hash(host));
      spread.passes.add_target(beats);
      spread.busy += busy_.contains(fibre.dst, circle_of(part.source, host));
      if (targets.ports.at(port).networks.contains(network_of(host)))
        ++fan.by_network[network_of(host)];
    }
    return true;
  });
  tally.ports = sorted(ports);
  tally.add_hosts(sorted(hosts));
  return tally;
}

Tally SourceCounter::count(const Part& part, const Targets& targets, Keep keep,
                           const IsHeld& is_held) const {
  if (part.tiles.size() == 1) return count(part.tiles.front(), part, targets, keep, is_held);
  std::vector<Tally> by_slot(thread_count());
  parallel_for(part.tiles.size(), [&](size_t i, int slot) {
    by_slot[slot].add(count(part.tiles[i], part, targets, keep, is_held));
  });
  Tally all;
  for (const Tally& it : by_slot) all.add(it);
  return all;
}

}  // namespace tidecp::findings

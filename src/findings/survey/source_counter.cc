#include "findings/survey/source_counter.h"

#include <absl/container/flat_hash_set.h>

#include "base/parallel.h"
#include "findings/policy.h"
#include "findings/rules/pace.h"
#include "findings/sites.h"

namespace tidecp::findings {
namespace {

std::vector<Key> sorted(const absl::flat_hash_set<Key>& set) {
  std::vector<Key> keys(set.begin(), set.end());
  std::ranges::sort(keys);
  return keys;
}

// Counts one source's fibres of some targets, on one thread. It borrows its arguments.
class Tallier {
 public:
  using Keep = SourceCounter::Keep;

  Tallier(const SourceCounter& counter, const Targets& targets, Keep keep,
          const SourceCounter::IsHeld& is_held)
      : terms_(counter.reader().terms), targets_(targets), keep_(keep), is_held_(is_held) {}

  void add(const Bundle& bundle) {
    const bool has_scopes = terms_.known_good.has_scopes(bundle.source);
    const std::vector<Key> hosts = bundle.hosts();
    for (size_t i = 0; i < hosts.size(); ++i) {
      const Fibre& fibre = bundle.fibres[i];
      const Endpoint end{hosts[i], bundle.port_of(fibre)};
      if (has_scopes && terms_.known_good.covers(bundle.source, end.host, end.port)) continue;
      ++tally_.counts.by_site[site_of(bundle.source, end.host)][fibre.beats.front().bin];
      if (targets_.destinations.contains(end.host)) add_to_victim(end, fibre);
      if (targets_.has_probe(end.host, end.port)) add_on_port(bundle.source, end, fibre);
    }
  }

  Tally finish() {
    tally_.ports = sorted(ports_);
    tally_.add_hosts(sorted(hosts_));
    return std::move(tally_);
  }

 private:
  void add_to(Fan& fan, const Fibre& fibre, Key label, absl::flat_hash_set<Key>& labels) const {
    ++fan.width;
    fan.cells += fibre.beats.size();
    fan.flows += fibre.flows;
    for (const Beat& beat : fibre.beats) ++fan.by_bin[{0, beat.bin}];
    if (keep_ == Keep::kNone) return;
    const uint64_t last = fibre.beats.back().bin;
    if (last - fibre.beats.front().bin < kPolicy.least_routine_seconds)
      ++fan.once_by_bin[{0, last}];
    labels.insert(label);
  }

  void leave_out(HeavyFibres& heavy, size_t pivots, Endpoint end, const Fibre& fibre) const {
    if (keep_ == Keep::kNone || pivots <= 1 || !heavy.is_complete()) return;
    const auto [bin, flows] = fibre.beats.front();
    heavy.all.push_back({end, bin, flows <= kPolicy.most_flows_per_cell, bin > terms_.oldest_bin});
  }

  void add_to_victim(Endpoint end, const Fibre& fibre) {
    const auto [host, port] = end;
    if (keep_ == Keep::kNone || is_held_) tally_.busiest[host].add(fibre.flows);
    if (!(is_held_ ? is_held_(host, port, fibre.beats) : targets_.has_fibre_to(host, fibre.flows)))
      return leave_out(tally_.heavy_to_victims, targets_.destinations.size(), end, fibre);
    Fan& fan = tally_.counts.by_destination[host];
    add_to(fan, fibre, port, ports_);
    fan.reply_ports += port.low >= kPolicy.first_reply_port;
    if (keep_ == Keep::kAll) ++fan.by_network[network_of(port)];
  }

  void add_on_port(Key source, Endpoint end, const Fibre& fibre) {
    const auto [host, port] = end;
    const bool is_light = is_probe(fibre.beats, port, terms_.retained_bins);
    const bool counts = is_held_ ? is_held_(host, port, fibre.beats) : is_light;
    if (!counts && (keep_ == Keep::kAll || !is_outgrown(fibre.beats, port, terms_)))
      return leave_out(tally_.heavy_on_ports, targets_.ports.size(), end, fibre);
    Fan& fan = (counts ? tally_.counts.by_port : tally_.counts.outgrown_by_port)[port];
    add_to(fan, fibre, host, hosts_);
    if (is_held_)
      fan.likenesses.add(is_light ? Likeness::kNone : likeness_of(fibre.beats, port, terms_));
    if (hosts_.size() > kPolicy.most_scanned_hosts)
      tally_.add_hosts(sorted(std::exchange(hosts_, {})));
    Fan::Spread& spread = fan.by_site[site_of(source, host)];
    ++spread.hosts;
    spread.flows += flows_as_probe(fibre.beats);
    spread.add_to_sample(host);
    spread.passes.add_target(fibre.beats);
    if (targets_.ports.at(port).networks.contains(network_of(host)))
      ++fan.by_network[network_of(host)];
  }

  const Terms& terms_;
  const Targets& targets_;
  Keep keep_;
  const SourceCounter::IsHeld& is_held_;
  Tally tally_;
  absl::flat_hash_set<Key> ports_;
  absl::flat_hash_set<Key> hosts_;
};

}  // namespace

Part Part::of(const FibreReader& reader, tensor::Index source) {
  // A tile's end may cut a source that is too small for a page of its own.
  constexpr uint64_t kUnseenCells = 1 << 16;
  const Key key = reader.labels[flows::kSrc][source];
  Part part{key, source, reader.tiles_of(key), 0, kUnseenCells};
  for (const size_t tile : part.tiles) {
    part.share += share_of(key, reader.store.tiles()[tile].range);
    part.cells += reader.least_cells(tile, key);
  }
  return part;
}

void Nomination::add(const Nomination& other) {
  std::vector<Aim> both;
  std::ranges::set_union(aims, other.aims, std::back_inserter(both));
  aims = std::move(both);
  listings |= other.listings;
  lacks_ports |= other.lacks_ports;
  outline.add(other.outline);
  addresses.add(other.addresses);
}

void add_addresses(const Bundle& bundle, const BusyHosts& busy, const Terms& terms,
                   Addresses& addresses) {
  std::vector<const Fibre*> chosen(bundle.fibres.size());
  absl::flat_hash_map<tensor::Index, uint64_t> ports;
  size_t size = 0;
  for (const Fibre& it : bundle.fibres) {
    chosen[size] = &it;
    size += int{may_be_moving(it.beats.size(), it.flows)};
  }
  chosen.resize(size);
  std::erase_if(chosen, [&](const Fibre* it) { return !may_be_address(bundle, *it, busy); });
  for (const Fibre* it : chosen) ++ports[it->host];
  const size_t before = addresses.all.size();
  for (const Fibre* it : chosen) {
    if (ports[it->host] <= kPolicy.most_fibres_of_address &&
        !terms.known_good.excuses_call(bundle.source, bundle.host_of(*it), bundle.port_of(*it)))
      addresses.all.push_back(Track::of(bundle, *it));
  }
  constexpr size_t kAddedAtOnce = 1 << 14;
  if (addresses.all.size() / kAddedAtOnce > before / kAddedAtOnce)
    addresses.keep_likeliest(bundle.source, terms.bin_seconds);
}

Nomination SourceCounter::nominate(const Part& part, FibreReader::SlotVisitor visitor) const {
  Nominees nominees(part.share, part.cells, terms_);
  std::vector<Addresses> addresses(thread_count());
  std::vector<Outliner::Draft> drafts(thread_count());
  std::vector<std::optional<Outliner>> outliners(thread_count());
  reader_.read_source(part.tiles, part.index, [&](int slot, const Bundle& it) {
    visitor(slot, it);
    const std::vector<Key> hosts = it.hosts();
    nominees.add(slot, sightings_of(it, hosts, terms_));
    std::vector<Neighbourhood> near(hosts.size());
    std::ranges::transform(hosts, near.begin(), Neighbourhood::of);
    if (!outliners[slot]) outliners[slot].emplace(reader_, busy_.has_sited_hosts());
    outliners[slot]->add(it, near, drafts[slot]);
    add_addresses(it, busy_, terms_, addresses[slot]);
  });
  Nomination named;
  Outliner::Draft all;
  for (size_t slot = 0; slot < drafts.size(); ++slot) {
    all.outline.add(drafts[slot].outline);
    std::ranges::copy(std::exchange(drafts[slot], {}).loose, std::back_inserter(all.loose));
    named.addresses.add(addresses[slot]);
  }
  named.outline = Outliner(reader_, false).finish(std::move(all), part.is_pruned(terms_));
  named.addresses.keep_likeliest(part.source, terms_.bin_seconds);
  std::optional<std::vector<Aim>> aims = nominees.take();
  named.listings = aims ? Nomination::kListed : Nomination::kOverflowing;
  named.aims = std::move(aims).value_or(std::vector<Aim>());
  return named;
}

Widths SourceCounter::measure(const Part& part, std::span<const Aim> aims) const {
  Gauge gauge(aims);
  reader_.read_source(part.tiles, part.index, [&](int slot, const Bundle& it) {
    gauge.add(slot, sightings_of(it, it.hosts(), terms_));
  });
  return gauge.sum();
}

Widths SourceCounter::measure_few(const Part& part, std::span<const Aim> aims) const {
  std::vector<Key> hosts;
  for (const auto& [host, port] : aims) {
    for (uint64_t i = 0; i < (port ? kNetworkHosts : 1); ++i)
      hosts.push_back({host.high, host.low + i});
  }
  make_distinct(hosts);
  Gauge gauge(aims);
  reader_.read_destinations(hosts, part.source, [&](int slot, const Bundle& it) {
    gauge.add(slot, sightings_of(it, it.hosts(), terms_));
  });
  return gauge.sum();
}

Tally SourceCounter::count_lapsed(const Part& part, const Targets& targets) const {
  return count(part, targets, Keep::kAll, [&](Key /*host*/, Key port, std::span<const Beat> beats) {
    return is_probe(beats, port, terms_.retained_bins) || is_outgrown(beats, port, terms_);
  });
}

Tally SourceCounter::count(const Part& part, const Targets& targets, Keep keep,
                           const IsHeld& is_held) const {
  std::vector by_slot(thread_count(), Tallier(*this, targets, keep, is_held));
  reader_.read_source(part.tiles, part.index,
                      [&](int slot, const Bundle& it) { by_slot[slot].add(it); });
  Tally all = by_slot.front().finish();
  for (Tallier& it : by_slot | std::views::drop(1)) all.add(it.finish());
  return all;
}

}  // namespace tidecp::findings

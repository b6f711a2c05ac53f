#include "findings/survey/outline.h"

#include "findings/sites.h"

namespace tidecp::findings {
namespace {

constexpr uint64_t kOddNumber = 0x9e3779b97f4a7c15;
constexpr Policy::Region kNarrow = kPolicy.regions.front();
static_assert(kNarrow.least_share <= kPolicy.regions.back().least_share &&
              kNarrow.least_hosts <= kPolicy.regions.back().least_hosts);

constexpr uint64_t kFewestOnPort = std::min(kNarrow.least_hosts, kPolicy.hosts_of_further_port);

uint32_t weight_of(const Fibre& fibre) {
  const uint32_t first = static_cast<uint32_t>(std::min(fibre.beats.front().flows, 255.0)) % 4;
  return std::max(first, 4U * !may_be_probe(fibre));
}

bool stands_out(const Bundle& bundle, uint32_t widest, size_t all, double share, uint64_t least) {
  return widest >= share * all && (!bundle.is_whole || widest >= least);
}

}  // namespace

void Outline::Port::add(const Port& other) {
  std::ranges::transform(light, other.light, light.begin(), std::plus());
  amended += other.amended;
  for (size_t i = 0; i < networks.size(); ++i)
    networks[i].add(other.networks[i], kPolicy.regions[i].least_share);
}

bool Outline::Port::has_leads() const {
  for (size_t i = 0; const Policy::Region& it : kPolicy.regions) {
    if (!networks[i++].leads(it.least_share, it.least_hosts).empty()) return true;
  }
  return false;
}

void Outline::Port::vote(Key host) {
  for (size_t i = 0; const Policy::Region& it : kPolicy.regions)
    networks[i++].add(network_of(host, it.host_bits), 1, it.least_share);
}

uint64_t Outline::Port::most_light() const {
  return std::reduce(light.begin(), light.end(), amended);
}

bool Outline::Port::may_be_even() const {
  const double least_light = static_cast<double>(most_light()) - 2 * static_cast<double>(amended);
  return std::ranges::max(light) + amended >= kPolicy.even_share * least_light;
}

void Outline::add(const Outline& other) {
  for (const auto& [site, hosts] : other.hosts_by_site_)
    hosts_by_site_[site].add(hosts, kPolicy.victim_share);
  for (const auto& [place, more] : other.ports_) ports_[place].add(more);
}

void Outline::amend(Key source, Endpoint fibre, bool is_new) {
  const uint64_t site = site_of(source, fibre.host);
  Port& port = ports_[{site, fibre.port.low}];
  ++port.amended;
  if (!is_new) return;
  hosts_by_site_[site].add(fibre.host, 1, kPolicy.victim_share);
  port.vote(fibre.host);
}

std::vector<Key> Outline::leading_hosts() const {
  static_assert(kPolicy.victim_share <= kPolicy.quiet_source_share);
  std::vector<Key> hosts;
  for (const Leaders& it : std::views::values(hosts_by_site_)) {
    const auto leads = it.leads(kPolicy.quiet_source_share, kPolicy.ports_of_quiet_source);
    std::ranges::copy(std::views::keys(leads), std::back_inserter(hosts));
  }
  return hosts;
}

FibresBySite Outline::fibres_by_site() const {
  FibresBySite fibres;
  for (const auto& [site, hosts] : hosts_by_site_) fibres[site] = hosts.votes();
  return fibres;
}

// A source that tries more ports of the same hosts makes a port scan.
Outline::Ranking Outline::widest_ports(uint64_t site) const {
  Ranking ports;
  for (const auto& [place, port] : ports_) {
    if (place.first == site && port.most_light() >= kPolicy.hosts_of_further_port)
      ports.emplace_back(Key{0, place.second}, &port);
  }
  std::ranges::sort(ports, std::greater(),
                    [](const auto& it) { return std::pair(it.second->most_light(), it.first); });
  ports.resize(std::min<size_t>(ports.size(), kPolicy.ports_in_window + 1));
  return ports;
}

// These are bounds on scattered_ports() in scans.cc.
bool Outline::may_scatter(uint64_t site, uint64_t fibres) const {
  double probes = 0;
  double others = fibres;
  size_t uneven_ports = 0;
  uint64_t on_web = kPolicy.hosts_of_further_port;  // One of its ports may be too small to rank.
  bool is_wide = false;
  for (const auto& [port, counts] : widest_ports(site)) {
    const uint64_t light = counts->most_light();
    // A monitor's polls are light, but are no probes.
    const bool may_be_even = counts->may_be_even() || kPolicy.is_monitoring(port);
    if (kPolicy.scattered_hosts_on(port) == UINT64_MAX) {
      others -= may_be_even ? light : 0;
    } else if (may_be_even || uneven_ports++ < kPolicy.most_scattered_ports) {
      probes += light;
    }
    on_web += Policy::is_web(port) ? light : 0;
    if ((Policy::is_web(port) ? on_web : light) < kPolicy.scattered_hosts_on(port)) continue;
    if (counts->may_be_even()) return true;  // The others may have come later.
    is_wide = true;
  }
  return is_wide && probes >= kPolicy.scattered_source_share * others;
}

bool Outline::may_scatter() const {
  return std::ranges::any_of(hosts_by_site_, [&](const auto& it) {
    return it.second.votes() >= kPolicy.scattered_hosts && may_scatter(it.first, it.second.votes());
  });
}

Targets Outline::scattered(Key source) const {
  Targets targets;
  for (const uint64_t site : std::views::keys(hosts_by_site_)) {
    for (const Key port : std::views::keys(widest_ports(site))) {
      targets.ports[Policy::family_of(port)].add_site(source, site);
      if (Policy::is_web(port)) targets.ports[{0, 443}].add_site(source, site);
    }
  }
  return targets;
}

Leads Outline::leads() const {
  Leads leads;
  for (const Leaders& hosts : std::views::values(hosts_by_site_)) {
    for (const auto& [host, lead] : hosts.leads(kPolicy.victim_share, kPolicy.ports_of_share))
      leads[{Kind::kDistributedScan, host}] = lead;
  }
  for (const auto& [place, port] : ports_) {
    for (size_t i = 0; const Policy::Region& it : kPolicy.regions) {
      for (const auto& [network, lead] : port.networks[i++].leads(it.least_share, it.least_hosts))
        leads[{Kind::kDistributedScan, network, {it.host_bits, place.second}}] = lead;
    }
  }
  return leads;
}

Outline Outline::without_ports() const {
  Outline rest;
  rest.hosts_by_site_ = hosts_by_site_;
  return rest;
}

Outline Outline::notable() const {
  Outline kept = without_ports();
  std::set<uint64_t> sites;
  for (const auto& [place, port] : ports_) {
    sites.insert(place.first);
    if (port.has_leads()) kept.ports_.emplace(place, port);
  }
  for (const uint64_t site : sites) {
    for (const auto& [number, port] : widest_ports(site))
      kept.ports_.try_emplace({site, number.low}, Port{port->light, port->amended});
  }
  return kept;
}

void Outline::write_ports(absl::FunctionRef<wire::Writer&(uint64_t)> writer_of) const {
  for (const auto& [place, port] : ports_) {
    wire::Writer& writer = writer_of(place.second);
    writer.put(place);
    writer.put(port);
  }
}

void Outline::add_port(wire::Reader& reader) {
  const auto place = reader.get<Place>();
  ports_[place].add(reader.get<Port>());
}

// In order, so that a message differs little from the last.
void Outline::write(wire::Writer& writer) const {
  std::vector<const decltype(ports_)::value_type*> ports;
  ports.reserve(ports_.size());
  for (const auto& it : ports_) ports.push_back(&it);
  std::ranges::sort(ports, {}, [](const auto* it) { return it->first; });
  writer.put(hosts_by_site_);
  writer.varint(ports.size());
  for (const auto* it : ports) {
    writer.put(it->first);
    writer.put(it->second);
  }
}

Outline Outline::read(wire::Reader& reader) {
  Outline outline;
  outline.hosts_by_site_ = reader.get<std::map<uint64_t, Leaders>>();
  for (size_t left = reader.count(); left > 0; --left) outline.add_port(reader);
  return outline;
}

std::vector<Neighbourhood> neighbourhoods_of(const Bundle& bundle) {
  std::vector<Neighbourhood> near(bundle.fibres.size());
  std::ranges::transform(bundle.hosts(), near.begin(), Neighbourhood::of);
  return near;
}

// Gives each of the fibres' ports a place in `counts_`. No step waits for the one before.
void Outliner::place_ports(std::span<const Fibre> fibres) {
  uint32_t* const places = place_of_port_.data();
  for (uint32_t i = fibres.size(); i-- > 0;) places[fibres[i].port] = i;
  distinct_.resize(fibres.size());
  tensor::Index* const distinct = distinct_.data();
  size_t size = 0;
  for (uint32_t i = 0; i < fibres.size(); ++i) {
    const tensor::Index port = distinct[size] = fibres[i].port;
    size += places[port] == i;
  }
  counts_.resize(std::max(counts_.size(), size + 1));
  for (uint32_t i = 0; i < size; ++i) counts_[places[distinct[i]] = i + 1] = {distinct[i]};
  ports_ = size;
}

// Fills `counts_`, and returns a bound on the fibres of a host. A full counter stands for all.
uint32_t Outliner::count(std::span<const Fibre> fibres, std::span<const Neighbourhood> near) {
  place_ports(fibres);
  const int bits = std::max<int>(std::bit_width(fibres.size()) + 1, 9);
  widths_.assign(size_t{2} << bits, 0);
  uint16_t* const of_hosts = widths_.data();
  uint16_t* const of_networks = of_hosts + (size_t{1} << bits);
  const auto raise = [bits](uint16_t* widths, uint64_t key) -> uint32_t {
    uint16_t& width = widths[key * kOddNumber >> (64 - bits)];
    return width == UINT16_MAX ? UINT32_MAX : ++width;
  };
  Count* const counts = counts_.data();
  const uint32_t* const places = place_of_port_.data();
  uint32_t widest = 0;
  for (const Fibre& fibre : fibres) widest = std::max(widest, raise(of_hosts, fibre.host));
  for (const Fibre& fibre : fibres) ++counts[places[fibre.port]].by_flows[weight_of(fibre)];
  for (size_t i = 0; i < fibres.size(); ++i) {
    const uint32_t place = places[fibres[i].port];
    const uint32_t width = raise(of_networks, place << 8 | near[i].region);
    counts[place].widest = std::max(counts[place].widest, width);
  }
  for (Count& it : std::span(counts + 1, ports_))
    it.fibres = std::reduce(it.by_flows.begin(), it.by_flows.end());
  return widest;
}

// Whether a port can have neither a lead nor a scattered scan. The web's two ports count together.
bool Outliner::is_plain(const Count& count, const Bundle& whole) {
  if (stands_out(whole, count.widest, count.fibres, kNarrow.least_share, kNarrow.least_hosts))
    return false;
  if (count.fibres < kPolicy.scattered_hosts) return true;
  const Key port = whole.labels[flows::kPort][count.port];
  return Policy::is_web(port) ? 2 * count.fibres < kPolicy.web_hosts
                              : count.fibres < kPolicy.scattered_hosts_on(port);
}

uint64_t Outliner::add(uint64_t site, const Bundle& bundle, std::span<const Neighbourhood> near,
                       Draft& draft) {
  const std::span fibres = bundle.fibres;
  const uint32_t widest = count(fibres, near);
  const std::span counts = std::span(counts_).subspan(1, ports_);
  const bool has_leading_host =
      stands_out(bundle, widest, fibres.size(), kPolicy.victim_share, kPolicy.ports_of_share);
  const auto forget_ports = [&] {
    for (const Count& count : counts) place_of_port_[count.port] = 0;
  };
  if (draft.omits_plain && bundle.is_whole && !has_leading_host &&
      widest < kPolicy.ports_of_quiet_source &&
      std::ranges::all_of(counts, [&](const Count& it) { return is_plain(it, bundle); })) {
    forget_ports();
    return widest;
  }
  Outline& outline = draft.outline;
  Leaders& hosts = outline.hosts_by_site_[site];
  if (has_leading_host) {
    for (const Key host : bundle.hosts()) hosts.add(host, 1, kPolicy.victim_share);
  } else {
    hosts.add_spread(fibres.size(), widest);
  }

  const auto is_kept = [](const Count& it) { return it.fibres >= kFewestOnPort; };
  outline.ports_.reserve(outline.ports_.size() + std::ranges::count_if(counts, is_kept));
  bool looks_again = !bundle.is_whole;
  for (Count& count : counts | std::views::filter(is_kept)) {
    Outline::Port& port = outline.ports_[{site, bundle.labels[flows::kPort][count.port].low}];
    for (size_t i = 0; i < port.light.size(); ++i) port.light[i] += count.by_flows[i];
    if (stands_out(bundle, count.widest, count.fibres, kNarrow.least_share, kNarrow.least_hosts)) {
      count.voting = &port;
      looks_again = true;
    } else {
      for (Leaders& it : port.networks) it.add_spread(count.fibres, count.widest);
    }
  }
  for (const Fibre& fibre : looks_again ? fibres : fibres.first(0)) {
    const Count& count = counts_[place_of_port_[fibre.port]];
    if (count.voting != nullptr) {
      count.voting->vote(bundle.host_of(fibre));
    } else if (!is_kept(count) && !bundle.is_whole) {
      draft.loose.push_back({fibre.port, fibre.host, static_cast<uint16_t>(site),
                             static_cast<uint8_t>(weight_of(fibre))});
    }
  }
  forget_ports();
  return widest;
}

uint64_t Outliner::add(const Bundle& bundle, std::span<const Neighbourhood> near, Draft& draft) {
  const Key source = bundle.source;
  const KnownGood& good = reader_.terms.known_good;
  if ((!has_sites_ || site_of(source) != 0) && !good.has_scopes(source))
    return add(site_of(source), bundle, near, draft);

  std::map<uint64_t, std::pair<std::vector<Fibre>, std::vector<Neighbourhood>>> by_site;
  const std::vector<Key> hosts = bundle.hosts();
  for (size_t i = 0; i < hosts.size(); ++i) {
    if (good.covers(source, hosts[i], bundle.port_of(bundle.fibres[i]))) continue;
    auto& [own, own_near] = by_site[site_of(source, hosts[i])];
    own.push_back(bundle.fibres[i]);
    own_near.push_back(near[i]);
  }
  uint64_t widest = 0;
  for (Bundle part = bundle; const auto& [site, it] : by_site) {
    part.fibres = it.first;
    widest = std::max(widest, add(site, part, it.second, draft));
  }
  return widest;
}

Outline Outliner::finish(Draft draft, bool prunes) {
  const std::vector<tensor::Labels>& labels = reader_.labels;
  std::vector<uint32_t>& fibres = place_of_port_;
  for (const Draft::Loose& it : draft.loose) ++fibres[it.port];
  for (const auto [number, host, site, weight] : draft.loose) {
    const Outline::Place place{site, labels[flows::kPort][number].low};
    if (prunes && fibres[number] < kFewestOnPort && !draft.outline.ports_.contains(place)) continue;
    Outline::Port& port = draft.outline.ports_[place];
    if (weight < port.light.size()) ++port.light[weight];
    port.vote(labels[flows::kDst][host]);
  }
  for (const Draft::Loose& it : draft.loose) fibres[it.port] = 0;
  return std::move(draft.outline);
}

}  // namespace tidecp::findings

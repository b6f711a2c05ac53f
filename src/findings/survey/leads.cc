#include "findings/survey/leads.h"

#include <ranges>

#include "findings/rules/passes.h"
#include "findings/sites.h"
#include "findings/survey/read_tracks.h"

namespace tidecp::findings {

void Leaders::add(Key key, uint64_t votes, double share) {
  all_ += votes;
  for (auto& [known, count] : counts_) {
    if (known != key) continue;
    count += votes;
    return;
  }
  counts_.emplace_back(key, votes);
  if (counts_.size() * share <= 1) return;
  const uint64_t least = std::ranges::min(std::views::values(counts_));
  slack_ += least;
  for (uint64_t& count : std::views::values(counts_)) count -= least;
  counts_.erase(std::ranges::remove(counts_, 0U, &std::pair<Key, uint64_t>::second).begin(),
                counts_.end());
}

void Leaders::add(const Leaders& other, double share) {
  const uint64_t all = all_ + other.all_;
  for (const auto& [key, count] : other.counts_) add(key, count, share);
  all_ = all;
  slack_ += other.slack_;
}

std::vector<std::pair<Key, Lead>> Leaders::leads(double share, uint64_t least) const {
  std::vector<std::pair<Key, Lead>> leads;
  for (const auto& [key, count] : counts_) {
    const Lead lead{std::max<double>(least, share * all_), count + slack_};
    if (lead.most >= lead.least) leads.emplace_back(key, lead);
  }
  return leads;
}

void Leaders::write(wire::Writer& writer) const {
  writer.put(std::array<uint64_t, 3>{all_, slack_, counts_.size()});
  for (const auto& it : counts_) writer.put(it);
}

Leaders Leaders::read(wire::Reader& reader) {
  Leaders leaders;
  leaders.all_ = reader.varint();
  leaders.slack_ = reader.varint();
  for (size_t left = reader.count(); left > 0; --left)
    leaders.counts_.push_back(reader.get<std::pair<Key, uint64_t>>());
  return leaders;
}

void TargetVotes::add(Key host, Key port) {
  hosts_by_site_[site_of(host)].add(host, 1, kPolicy.victim_share);
  Networks& networks = by_site_and_port_[{site_of(host), port.low}];
  for (size_t i = 0; const Policy::Region& it : kPolicy.regions)
    networks[i++].add(network_of(host, it.host_bits), 1, it.least_share);
}

void TargetVotes::add(const TargetVotes& other) { add(other, std::nullopt); }

// Given a site, it takes all of the other's votes for that one's.
void TargetVotes::add(const TargetVotes& other, std::optional<uint64_t> site) {
  for (const auto& [own, hosts] : other.hosts_by_site_)
    hosts_by_site_[site.value_or(own)].add(hosts, kPolicy.victim_share);
  for (const auto& [place, more] : other.by_site_and_port_) {
    Networks& networks = by_site_and_port_[{site.value_or(place.first), place.second}];
    for (size_t i = 0; i < networks.size(); ++i)
      networks[i].add(more[i], kPolicy.regions[i].least_share);
  }
}

Leads TargetVotes::leads(Key source) const {
  if (site_of(source) != 0 && hosts_by_site_.size() > 1) {
    TargetVotes at_its_site;
    at_its_site.add(*this, site_of(source));
    return at_its_site.leads(source);
  }
  Leads leads;
  for (const Leaders& hosts : std::views::values(hosts_by_site_)) {
    for (const auto& [host, lead] : hosts.leads(kPolicy.victim_share, kPolicy.ports_of_share))
      leads[{Kind::kDistributedScan, host}] = lead;
  }
  for (const auto& [place, networks] : by_site_and_port_) {
    for (size_t i = 0; const Policy::Region& it : kPolicy.regions) {
      for (const auto& [network, lead] : networks[i++].leads(it.least_share, it.least_hosts))
        leads[{Kind::kDistributedScan, network, {it.host_bits, place.second}}] = lead;
    }
  }
  return leads;
}

// In order, so that a message differs little from the last.
void TargetVotes::write(wire::Writer& writer) const {
  std::vector<const decltype(by_site_and_port_)::value_type*> ports;
  ports.reserve(by_site_and_port_.size());
  for (const auto& it : by_site_and_port_) ports.push_back(&it);
  std::ranges::sort(ports, {}, [](const auto* it) { return it->first; });
  writer.put(hosts_by_site_);
  writer.varint(ports.size());
  for (const auto* it : ports) {
    writer.put(it->first);
    writer.put(it->second);
  }
}

TargetVotes TargetVotes::read(wire::Reader& reader) {
  TargetVotes votes;
  votes.hosts_by_site_ = reader.get<std::map<uint64_t, Leaders>>();
  for (size_t left = reader.count(); left > 0; --left) {
    const auto place = reader.get<std::pair<uint64_t, uint64_t>>();
    votes.by_site_and_port_[place] = reader.get<Networks>();
  }
  return votes;
}

// A share of a wide network counts only if the source has none of a narrower one on that port.
Leads leads_for(std::span<const Subject> targets, const Leads& leads) {
  std::set<uint64_t> ports;
  const auto is_wanted = [&](const Subject& it) { return std::ranges::binary_search(targets, it); };
  for (const Subject& it : std::views::keys(leads)) {
    if (it.is_network() && is_wanted(it)) ports.insert(it.port.low);
  }
  Leads needed;
  for (const auto& [target, lead] : leads) {
    if (target.is_network() ? ports.contains(target.port.low) : is_wanted(target))
      needed[target] = lead;
  }
  return needed;
}

void Probing::add(const Probing& other) {
  share.add(other.share);
  passes.add(other.passes);
}

Probings follow(const std::map<Key, Leads>& leads, const FibreReader& reader,
                const BusyHosts& busy) {
  const auto targets_of = [&](Key source, Key host, Key port) {
    absl::InlinedVector<Subject, 3> targets;
    const auto offer = [&](const Subject& it) {
      if (leads.at(source).contains(it)) targets.push_back(it);
    };
    offer({Kind::kDistributedScan, host});
    for (const Policy::Region& it : kPolicy.regions)
      offer({Kind::kDistributedScan, network_of(host, it.host_bits), {it.host_bits, port.low}});
    return targets;
  };
  const auto is_wanted = [&](Key source, const Fibre& fibre) {
    const Key host = reader.labels[flows::kDst][fibre.dst];
    const Key port = reader.labels[flows::kPort][fibre.port];
    return is_light(fibre) && !targets_of(source, host, port).empty() &&
           !reader.terms.known_good.covers(source, host, port);
  };
  const auto summarize = [&](Key source, const std::vector<Track>& tracks, Probings& all) {
    std::map<Subject, std::vector<const Track*>> by_target;
    for (const Track& it : tracks) {
      for (const Subject& target : targets_of(source, it.destination, it.port)) {
        if (may_be_of_share(it, target.is_network(), reader.terms))
          by_target[target].push_back(&it);
      }
    }
    for (const auto& [target, probes] : by_target) {
      Probing& probing = all.values[source].values[target];
      probing.share.add(
          Share::of(source, probes, target.is_network() ? &Track::destination : &Track::port));
      for (const Track* it : probes) probing.passes.add_target(it->beats);
    }
  };
  const auto sources = std::views::keys(leads);
  return read_tracks<Probings>(reader, busy, std::vector(sources.begin(), sources.end()), is_wanted,
                               summarize);
}

Shares shares_among(Key source, const Leads& leads, const Sums<Subject, Probing>& probings) {
  Shares shares;
  const auto place_of = [&](const Subject& it) {
    return std::pair(site_of(source, it.host), it.port.low);
  };
  std::set<std::pair<uint64_t, uint64_t>> with_narrow_share;
  for (const auto& [target, probing] : probings.values) {
    const auto habit = habit_of(probing.passes, probing.share.flows);
    if (!habit || probing.share.fibres < leads.at(target).least) continue;
    shares.emplace(target, probing.share).first->second.habit = *habit;
    if (target.port.high == kPolicy.regions.front().host_bits)
      with_narrow_share.insert(place_of(target));
  }
  std::erase_if(shares, [&](const auto& it) {
    return it.first.port.high == kPolicy.regions.back().host_bits &&
           with_narrow_share.contains(place_of(it.first));
  });
  return shares;
}

}  // namespace tidecp::findings

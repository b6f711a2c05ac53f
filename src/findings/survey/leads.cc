#include "findings/survey/leads.h"

#include "findings/sites.h"

namespace tidecp::findings {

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
  flows += other.flows;
}

void follow(const Leads& leads, const Bundle& bundle, const Terms& terms, Probings& probings) {
  if (leads.empty()) return;
  const bool has_scopes = terms.known_good.has_scopes(bundle.source);
  std::deque<Track> tracks;
  std::map<Subject, std::vector<const Track*>> by_target;
  const std::vector<Key> hosts = bundle.hosts();
  for (size_t i = 0; i < hosts.size(); ++i) {
    const Fibre& fibre = bundle.fibres[i];
    const Key port = bundle.port_of(fibre);
    if (!may_be_probe(fibre)) continue;
    if (has_scopes && terms.known_good.covers(bundle.source, hosts[i], port)) continue;
    const auto offer = [&](const Subject& target) {
      if (!leads.contains(target)) return;
      const Track& track = tracks.emplace_back(Track::of(bundle, fibre));
      if (may_be_of_share(track, target.is_network(), terms)) by_target[target].push_back(&track);
    };
    offer({Kind::kDistributedScan, hosts[i]});
    for (const Policy::Region& it : kPolicy.regions) {
      offer({Kind::kDistributedScan, network_of(hosts[i], it.host_bits), {it.host_bits, port.low}});
    }
  }
  for (const auto& [target, probes] : by_target) {
    Probing& probing = probings.values[target];
    probing.share.add(
        Share::of(bundle.source, probes, target.is_network() ? &Track::destination : &Track::port));
    for (const Track* it : probes) {
      probing.passes.add_target(it->beats);
      probing.flows += flows_as_probe(it->beats);
    }
  }
}

ByHost<Probings> follow(const std::map<Key, Leads>& leads, const FibreReader& reader) {
  const auto sources = std::views::keys(leads);
  const tensor::LabelSet selected =
      reader.set_of(flows::kSrc, std::vector(sources.begin(), sources.end()));
  std::vector<ByHost<Probings>> by_tile(reader.store.tiles().size());
  parallel_for(by_tile.size(), [&](size_t tile, int /*slot*/) {
    reader.read(tile, &selected, [&](const Bundle& it) {
      follow(leads.at(it.source), it, reader.terms, by_tile[tile].values[it.source]);
    });
  });
  ByHost<Probings> all;
  for (const ByHost<Probings>& it : by_tile) all.add(it);
  return all;
}

Shares shares_among(Key source, const Leads& leads, const Probings& probings) {
  Shares shares;
  const auto place_of = [&](const Subject& it) {
    return std::pair(site_of(source, it.host), it.port.low);
  };
  std::set<std::pair<uint64_t, uint64_t>> with_narrow_share;
  for (const auto& [target, probing] : probings.values) {
    const auto habit = habit_of(probing.passes, probing.flows);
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

#include "findings/distributed.h"

#include <fmt/format.h>

#include <ranges>

#include "findings/report.h"
#include "findings/scans.h"
#include "findings/sites.h"

namespace tidecp::findings {
namespace {

using Group = std::vector<const Track*>;

bool is_share(const Group& probes, uint64_t least, double least_of_others) {
  const auto once = std::ranges::count(probes, 1, [](const Track* it) { return it->beats.size(); });
  return probes.size() >= least && probes.size() >= least_of_others &&
         once >= kPolicy.scattered_fresh_share * probes.size();
}

Probes probes_of(Key source, const Group& tracks, Key Track::* label) {
  Probes probes{.sources = {source}, .fibres = tracks.size(), .most_of_one = tracks.size()};
  for (const Track* track : tracks) {
    probes.labels.push_back(track->*label);
    probes.flows += track->flows();
    for (const Beat& beat : track->beats) probes.bins.push_back({0, beat.bin});
  }
  make_distinct(probes.labels);
  make_distinct(probes.bins);
  probes.bins.shrink_to_fit();
  return probes;
}

// The tracks by key_of(track). It may leave out the keys that have fewer than `least`, and as a
// rule those are nearly all. It finds them by counts under hashes, where a collision only costs
// time.
template <class KeyOf>
std::map<Key, Group> large_groups(const Group& tracks, double least, KeyOf key_of) {
  std::map<Key, Group> groups;
  if (tracks.size() < least) return groups;
  std::vector<uint32_t> sizes(std::bit_ceil(2 * tracks.size()));
  const auto size_of = [&](Key key) -> uint32_t& { return sizes[hash(key) & (sizes.size() - 1)]; };
  for (const Track* track : tracks) ++size_of(std::invoke(key_of, track));
  for (const Track* track : tracks) {
    if (const Key key = std::invoke(key_of, track); size_of(key) >= least)
      groups[key].push_back(track);
  }
  return groups;
}

Group probes_among(Group tracks, uint64_t retained_bins) {
  std::erase_if(tracks,
                [&](const Track* it) { return !is_probe(it->beats, it->port, retained_bins); });
  return tracks;
}

// The probes are those among a source's `fibres` on one port. The narrowest networks go first.
void add_networks(Key source, const Group& probes, size_t fibres, Shares& shares) {
  for (const Policy::Region& region : kPolicy.regions) {
    const auto by_network = large_groups(
        probes, std::max<double>(region.least_hosts, region.least_share * fibres),
        [&](const Track* it) { return network_of(it->destination, region.host_bits); });
    const size_t before = shares.size();
    for (const auto& [network, own] : by_network) {
      if (!is_share(own, region.least_hosts, region.least_share * fibres)) continue;
      shares[{Kind::kDistributedScan, network, {region.host_bits, own.front()->port.low}}] =
          probes_of(source, own, &Track::destination);
    }
    if (shares.size() > before) return;
  }
}

void add_site(Key source, const Group& tracks, uint64_t retained_bins, Shares& shares) {
  const double of_victim = kPolicy.victim_share * tracks.size();
  const double least = std::max<double>(kPolicy.ports_of_share, of_victim);
  for (const auto& [host, all] : large_groups(tracks, least, &Track::destination)) {
    const Group own = probes_among(all, retained_bins);
    if (is_share(own, kPolicy.ports_of_share, of_victim))
      shares[{Kind::kDistributedScan, host}] = probes_of(source, own, &Track::port);
  }
  const uint64_t hosts =
      std::ranges::min(kPolicy.regions, {}, &Policy::Region::least_hosts).least_hosts;
  for (const auto& [port, all] : large_groups(tracks, hosts, &Track::port))
    add_networks(source, probes_among(all, retained_bins), all.size(), shares);
}

// The sources that have a share in a target.
struct Crew {
  uint64_t sources = 0;
  uint64_t fibres = 0;

  void add(const Crew& other) { *this = {sources + other.sources, fibres + other.fibres}; }
};

using ByTarget = std::map<Subject, std::vector<const Probes*>>;

Sums<Subject, Crew> largest_crews(const ByTarget& by_target, size_t most) {
  std::vector<std::pair<Subject, Crew>> crews;
  for (const auto& [target, parts] : by_target) {
    Crew& crew = crews.emplace_back(target, Crew()).second;
    for (const Probes* part : parts) crew.add({1, part->fibres});
  }
  std::ranges::stable_sort(crews, std::greater(), [](const auto& it) { return it.second.sources; });
  crews.resize(std::min(crews.size(), most));
  return {{crews.begin(), crews.end()}};
}

// The targets whose probes the root gathers. The smallest get room first.
std::vector<Subject> choose(const Sums<Subject, Crew>& crews, std::vector<Subject>& crowded_out) {
  std::multimap<uint64_t, Subject> by_keys;
  for (const auto& [target, crew] : crews.values) {
    const uint64_t labels = uint64_t{1} << (target.is_network() ? target.port.high : 16);
    if (crew.sources >= kPolicy.distributed_sources)
      by_keys.emplace(crew.sources + std::min(crew.fibres, labels), target);
  }
  std::vector<Subject> chosen;
  for (uint64_t all = 0; const auto& [keys, target] : by_keys) {
    all += keys;
    (all <= kPolicy.most_probes_of_all ? chosen : crowded_out).push_back(target);
  }
  std::ranges::sort(chosen);
  return chosen;
}

// This costs one sort, where to add them in turn would copy the lists for each.
Probes joined(std::span<const Probes* const> parts) {
  Probes all;
  for (const auto list : {&Probes::sources, &Probes::labels, &Probes::bins}) {
    for (const Probes* part : parts) std::ranges::copy(part->*list, std::back_inserter(all.*list));
    make_distinct(all.*list);
  }
  for (const Probes* part : parts) {
    all.fibres += part->fibres;
    all.most_of_one = std::max(all.most_of_one, part->most_of_one);
    all.flows += part->flows;
  }
  return all;
}

bool fills_a_block(std::span<const Key> hosts) {
  std::map<Key, uint64_t> by_block;
  return std::ranges::any_of(
      hosts, [&](Key it) { return ++by_block[network_of(it)] >= kPolicy.hosts_of_full_block; });
}

// Clients of one service all call the same hosts and ports. A scan's sources avoid each other's.
bool is_divided(const Subject& target, const Probes& probes) {
  const bool is_everyday = target.is_network() && kPolicy.is_everyday(target.port);
  return probes.fibres <=
         (is_everyday ? kPolicy.everyday_overlap : kPolicy.overlap) * probes.labels.size();
}

bool is_scan(const Subject& target, const Probes& probes) {
  const std::span<const Key> labels = probes.labels;
  if (2 * probes.most_of_one > labels.size()) return false;
  if (!target.is_network()) {
    const size_t low =
        std::ranges::lower_bound(labels, Key{0, kPolicy.first_reply_port}) - labels.begin();
    return low >= kPolicy.distributed_targets && is_divided(target, probes);
  }
  return labels.size() >= kPolicy.distributed_targets &&
         (is_divided(target, probes) ||
          (!kPolicy.is_everyday(target.port) && fills_a_block(labels)));
}

Finding describe(const Subject& target, const Probes& probes) {
  const std::vector<Key> fixed{target.is_network() ? Key{0, target.port.low} : target.host};
  const std::vector<Key>& hosts = target.is_network() ? probes.labels : fixed;
  const std::vector<Key>& ports = target.is_network() ? fixed : probes.labels;
  Finding finding{.kind = Kind::kDistributedScan,
                  .score = score_of_scan(probes.labels.size()),
                  .src = first_of(probes.sources, kPolicy.listed_sources),
                  .dst = first_of(hosts, kPolicy.listed_hosts),
                  .port = first_of(ports, kPolicy.listed_ports),
                  .sources = probes.sources.size(),
                  .destinations = hosts.size(),
                  .ports = ports.size(),
                  .flows = probes.flows,
                  .detail = {.hosts = KeySet::of(hosts), .ports = KeySet::of(ports)},
                  .target = target,
                  .scanners = KeySet::of(probes.sources)};
  set_hours(finding, probes.bins);
  const std::string targets = grouped(probes.labels.size());
  finding.reason =
      fmt::format("Between them, the sources tried {}. None tried more than {}.",
                  target.is_network() ? fmt::format("one port of {} hosts in one network", targets)
                                      : fmt::format("{} ports of one host", targets),
                  grouped(probes.most_of_one));
  return finding;
}

}  // namespace

void Probes::add(const Probes& other) {
  *this = joined(std::array<const Probes*, 2>{this, &other});
}

Shares shares_of(Key source, std::span<const Track> tracks, uint64_t retained_bins) {
  std::map<uint64_t, Group> by_site;
  for (const Track& track : tracks) by_site[site_of(source, track.destination)].push_back(&track);
  Shares shares;
  for (const Group& own : std::views::values(by_site)) add_site(source, own, retained_bins, shares);
  return shares;
}

Scans distributed_scans(Team& team, std::span<const Shares* const> shares) {
  ByTarget by_target;
  for (const Shares* of_source : shares) {
    for (const auto& [target, probes] : *of_source) by_target[target].push_back(&probes);
  }
  Scans scans;
  const std::vector<Subject> wanted =
      choose(sum(team, largest_crews(by_target, kPolicy.most_crews_of_all / team.size())),
             scans.crowded_out);
  Sums<Subject, Probes> mine;
  for (const Subject& target : team.agree(wanted)) {
    if (by_target.contains(target)) mine.values[target] = joined(by_target.at(target));
  }
  for (const auto& [target, probes] : sum(team, mine).values) {
    if (is_scan(target, probes)) scans.found.push_back(Packed::of(describe(target, probes)));
  }
  return scans;
}

}  // namespace tidecp::findings

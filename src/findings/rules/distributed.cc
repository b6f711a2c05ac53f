#include "findings/rules/distributed.h"

#include <fmt/format.h>

#include <deque>
#include <ranges>

#include "findings/rules/likeness.h"
#include "findings/rules/probes.h"
#include "findings/rules/report.h"
#include "findings/rules/routine.h"
#include "findings/rules/scans.h"
#include "findings/sites.h"

namespace tidecp::findings {
namespace {

struct StoredShare {
  Key source;
  uint64_t fibres = 0;
  double flows = 0;
  Share::Habit habit = Share::Habit::kSingle;
  std::vector<std::pair<uint64_t, KeySet>> bins;
};

// Squads as they are sent, which takes a fraction of their memory.
struct PackedSquads {
  Bytes bytes;

  Squads unpack() const { return bytes.empty() ? Squads() : wire::decode<Squads>(bytes); }

  void add(const Squads& more) {
    Squads all = unpack();
    all.add(more);
    bytes = wire::encode(all);
    bytes.shrink_to_fit();
  }
  void add(const PackedSquads& other) { add(other.unpack()); }

  void write(wire::Writer& writer) const { writer.raw(bytes.data(), bytes.size()); }
  static PackedSquads read(wire::Reader& reader) {
    const BytesView all = reader.rest();
    reader.get<Squads>();
    return {Bytes(all.substr(0, all.size() - reader.rest().size()))};
  }
};

// A sum costs as much as it is large, so shares wait until they have half of its bytes.
Sums<Subject, PackedSquads> squads_of(std::span<const Subject> targets,
                                      absl::FunctionRef<void(ShareVisitor)> stream) {
  constexpr size_t kLeastBytes = 1 << 16;
  Sums<Subject, PackedSquads> sums;
  std::map<Subject, wire::Writer> waiting;
  const auto add_waiting = [&](const Subject& target) {
    const Bytes bytes = waiting.extract(target).mapped().take();
    std::deque<Share> shares;
    std::vector<const Share*> all;
    for (wire::Reader reader(bytes); !reader.rest().empty();)
      all.push_back(&shares.emplace_back(reader.get<Share>()));
    sums.values[target].add(Squads::of(target, all));
  };
  stream([&](const Shares& shares) {
    for (const auto& [target, share] : shares) {
      if (!std::ranges::binary_search(targets, target)) continue;
      wire::Writer& own = waiting[target];
      own.put(share);
      if (own.size() > std::max(kLeastBytes, sums.values[target].bytes.size() / 2))
        add_waiting(target);
    }
  });
  while (!waiting.empty()) add_waiting(Subject(waiting.begin()->first));
  return sums;
}

// The first clients of a pool also seem to divide it, though some of them already meet.
bool may_be_clients(const Subject& target, const Probes& probes) {
  return probes.fibres > kPolicy.overlap_of_plain_scan * probes.labels.size() &&
         (kPolicy.is_everyday(target.port) ||
          probes.flows > kPolicy.flows_of_trickle * probes.fibres);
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
  finding.standing.is_provisional = may_be_clients(target, probes);
  // Guesses after the probes keep it listed no longer than if they had come in a later batch.
  const auto by_bin = probes.tries.values | std::views::reverse;
  const auto matched =
      std::ranges::find_if(by_bin, [](const auto& it) { return it.second.light > 0; });
  if (matched != by_bin.begin()) finding.standing.matched_bin = matched->first;
  std::vector<StoredShare> stored;
  stored.reserve(probes.shares.size());
  for (const Share& it : probes.shares)
    stored.push_back({it.source, it.fibres, it.flows, it.habit, it.bins});
  if (!stored.empty()) finding.parts = wire::encode(stored);
  if (const std::optional<uint64_t> first = repeated_pass(target, probes))
    mark_as_routine(finding, *first);
  const auto bins = std::views::keys(probes.fibres_by_bin);
  set_hours(finding, {bins.begin(), bins.end()});
  const std::string targets = grouped(probes.labels.size());
  finding.reason =
      fmt::format("Between them, the sources tried {}. None tried more than {}.",
                  target.is_network() ? fmt::format("one port of {} hosts in one network", targets)
                                      : fmt::format("{} ports of one host", targets),
                  grouped(probes.most_of_one));
  const uint64_t requests =
      std::ranges::lower_bound(ports, Key{0, kPolicy.first_reply_port}) - ports.begin();
  if (!target.is_network() && requests < kPolicy.distributed_targets)
    discount_replies(finding, requests < kPolicy.ports_of_quiet_source ? 0 : requests);
  return finding;
}

}  // namespace

Share Share::of(Key source, std::span<const Track* const> probes, Key Track::* label) {
  Share share{source, probes.size()};
  std::map<uint64_t, std::vector<Key>> fresh;
  for (const Track* track : probes) {
    share.flows += track->flows();
    const bool is_light = track->flows() <= kPolicy.most_flows_per_cell * track->beats.size();
    for (const Beat& beat : track->beats) {
      fresh.try_emplace(beat.bin);
      const bool is_first = beat.bin == track->beats.front().bin;
      share.tries.values[beat.bin].add({.all = 1, .light = is_light || is_first ? 1U : 0U});
    }
    const uint64_t last = track->beats.back().bin;
    if (last - track->beats.front().bin < kPolicy.least_routine_seconds)
      ++share.tries.values[last].last_of_one_day;
    fresh[track->beats.front().bin].push_back(track->*label);
  }
  for (auto& [bin, labels] : fresh) {
    std::ranges::sort(labels);
    share.bins.emplace_back(bin, KeySet::of(labels));
  }
  return share;
}

void Share::add(const Share& other) {
  source = other.source;
  fibres += other.fibres;
  flows += other.flows;
  tries.add(other.tries);
  std::map<uint64_t, KeySet> both(bins.begin(), bins.end());
  for (const auto& [bin, labels] : other.bins) {
    std::vector<KeyRange> ranges = both[bin].ranges();
    std::ranges::copy(labels.ranges(), std::back_inserter(ranges));
    both[bin] = KeySet::of(Networks::of(std::move(ranges)).ranges(), SIZE_MAX);
  }
  bins.assign(both.begin(), both.end());
}

std::vector<Share> shares_of(const Finding& scan) {
  std::vector<Share> shares;
  for (StoredShare& it : wire::decode<std::vector<StoredShare>>(scan.parts))
    shares.push_back({it.source, it.fibres, it.flows, it.habit, std::move(it.bins)});
  return shares;
}

// Monitors share out the hosts of a network, but not the ports of a host.
bool may_be_of_share(const Track& track, bool is_of_network, const Terms& terms) {
  if (is_outgrown(track.beats, track.port, terms))
    return likeness_of(track.beats, track.port, terms) == Likeness::kNone;
  return is_probe(track.beats, track.port, terms.retained_bins) &&
         !(is_of_network &&
           is_polled(track.beats, track.port, terms.retained_bins, terms.bin_seconds));
}

std::optional<Share::Habit> habit_of(const Passes& passes, double flows) {
  if (passes.is_single(kPolicy.scattered_fresh_share)) return Share::Habit::kSingle;
  if (flows >= kPolicy.polls_in_bin * passes.total().tried) return std::nullopt;
  if (passes.is_scanlike(kPolicy.scattered_fresh_share)) return Share::Habit::kRepeated;
  return passes.is_even() ? std::optional(Share::Habit::kIrregular) : std::nullopt;
}

// The crews are summed in as many groups as it takes for each to fit the root. The smallest scans
// get room first.
std::vector<Subject> choose_targets(Team& team, const std::map<Subject, CrewSize>& mine,
                                    std::vector<Subject>& crowded_out) {
  const std::vector sizes = team.gather(mine.size());
  const uint64_t groups =
      team.agree(std::reduce(sizes.begin(), sizes.end()) / kPolicy.most_crews_of_all + 1);
  std::multimap<uint64_t, Subject> by_keys;
  for (uint64_t group = 0; group < groups; ++group) {
    Sums<Subject, CrewSize> some;
    for (const auto& it : mine) {
      if (hash(it.first.host, it.first.port.low) % groups == group)
        some.values.insert(some.values.end(), it);
    }
    for (const auto& [target, crew] : sum(team, some).values) {
      const uint64_t labels = uint64_t{1} << (target.is_network() ? target.port.high : 16);
      if (crew.sources >= kPolicy.distributed_sources)
        by_keys.emplace(crew.sources + std::min(crew.fibres, labels), target);
    }
  }
  std::vector<Subject> chosen;
  for (uint64_t all = 0; const auto& [keys, target] : by_keys) {
    all += keys;
    (all <= kPolicy.most_probes_of_all ? chosen : crowded_out).push_back(target);
  }
  std::ranges::sort(chosen);
  return team.agree(chosen);
}

std::vector<Packed> distributed_scans(Team& team, std::span<const Subject> targets,
                                      absl::FunctionRef<void(ShareVisitor)> stream) {
  const Sums<Subject, PackedSquads> all = sum(team, squads_of(targets, stream));
  std::vector<Packed> scans;
  for (const auto& [target, squads] : all.values) {
    if (const std::optional<Probes> scan = squads.unpack().scan_of(target))
      scans.push_back(Packed::of(describe(target, *scan)));
  }
  return scans;
}

std::optional<Finding> scan_if_wide(const Subject& target, std::span<const Share* const> shares) {
  const Probes probes = Probes::of(shares);
  if (probes.sources.size() < kPolicy.distributed_sources || !is_wide(probes)) return std::nullopt;
  return describe(target, probes);
}

std::optional<Finding> scan_without(const Finding& scan, const Networks& sources) {
  const std::vector<Share> shares = shares_of(scan);
  std::vector<const Share*> others;
  for (const Share& it : shares) {
    if (!sources.contains(it.source)) others.push_back(&it);
  }
  if (phase_of(scan) != Phase::kMatching) {
    std::optional<Finding> rest = scan_if_wide(scan.target, others);
    if (!rest) return rest;
    rest->standing = scan.standing;
    mark_as_like(*rest, scan.looks_like);
    return rest;
  }
  const std::optional<Probes> rest = Squads::of(scan.target, others).scan_of(scan.target);
  return rest ? std::optional(describe(scan.target, *rest)) : std::nullopt;
}

}  // namespace tidecp::findings

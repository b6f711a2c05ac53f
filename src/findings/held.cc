#include "findings/held.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "base/parallel.h"
#include "findings/moving.h"
#include "findings/reach.h"
#include "findings/scans.h"

namespace tidecp::findings {
namespace {

using flows::kDst;
using flows::kPort;
using flows::kSrc;

// Their tallies have every target, on each worker and again on the root.
constexpr size_t kRecountedAtOnce = 512;

uint64_t matched_bin(const Finding& scan) {
  return scan.standing.matched_bin.value_or(scan.hours.back().low);
}

// Collective. The root's, of all workers.
uint64_t oldest_bin(Team& team, const tensor::CellStore& store) {
  const auto by_time = store.nonzeros_by_time();
  const std::vector bins = team.gather(by_time.empty() ? UINT64_MAX : by_time.begin()->first.low);
  return bins.empty() ? 0 : std::ranges::min(bins);
}

// The sum of summarize(source, tracks, sum) for the wanted fibres of some sources. It is called for
// each part of a source that has any.
template <class Sum>
Sum read_tracks(const FibreReader& reader, const BusyHosts& busy, std::span<const Key> sources,
                auto is_wanted, auto summarize) {
  if (sources.empty()) return {};
  const tensor::LabelSet selected = reader.set_of(kSrc, sources);
  const std::vector<tensor::Labels>& labels = reader.labels;
  std::vector<Sum> by_tile(reader.store.tiles().size());
  parallel_for(by_tile.size(), [&](size_t tile, int /*slot*/) {
    reader.for_each_piece(tile, [&](const tensor::Tile& piece) {
      Key source;
      std::vector<Track> tracks;
      const auto finish = [&] {
        if (!tracks.empty()) summarize(source, std::exchange(tracks, {}), by_tile[tile]);
      };
      reader.read(piece, {kSrc, &selected}, [&](const Fibre& it) {
        if (labels[kSrc][it.src] != source) finish();
        source = labels[kSrc][it.src];
        if (is_wanted(source, it)) tracks.push_back(track_of(it, labels, busy));
      });
      finish();
    });
  });
  Sum all;
  for (const Sum& it : by_tile) all.add(it);
  return all;
}

// A finding that had no room for them is left with those that it lists.
Targets targets_of(const Finding& scan) {
  if (!scan.detail.targets.empty()) return wire::decode<Targets>(scan.detail.targets);
  Targets targets;
  const Key source = scan.src.front();
  for (const Key host : scan.dst) {
    if (scan.kind == Kind::kPortScan) {
      targets.destinations[host] = Targets::kAnyFlows;
    } else {
      for (const Key port : scan.port) {
        targets.ports[port].add_site(source, site_of(source, host));
        targets.ports[port].networks.insert(network_of(host));
      }
    }
  }
  return targets;
}

Tally count(const SourceCounter& counter, const Finding& scan, const Targets& targets,
            SourceCounter::Keep keep) {
  const tensor::CellStore& store = counter.reader().store;
  Part part{scan.src.front(), store.indexes_of(kSrc, scan.src).front()};
  if (part.index == tensor::Dictionary::kAbsent) return {};
  const Range slice = slice_of(part.source);
  for (size_t i = 0; i < store.tiles().size(); ++i) {
    const Range range = store.tiles()[i].range;
    if (range.first <= slice.last && slice.first <= range.last) part.tiles.push_back(i);
  }
  const Networks scanned = destinations_of(scan);
  return counter.count(part, targets, keep, &scanned);
}

Targets without(Targets targets, const Targets& others) {
  std::erase_if(targets.destinations,
                [&](const auto& it) { return others.destinations.contains(it.first); });
  for (const auto& [port, other] : others.ports) {
    Targets::Sweep& sweep = targets.ports[port];
    for (const Key network : other.networks) sweep.networks.erase(network);
    sweep.is_anywhere &= !other.is_anywhere;
    if (!sweep.is_anywhere && sweep.networks.empty()) targets.ports.erase(port);
  }
  return targets;
}

// A listed scan that a survey has missed, or has found only some targets of.
struct Missing {
  Packed listed;
  Targets found;
};

std::vector<Missing> missing_scans(const Book& book, const Scope& scope, const Scans& scans) {
  absl::flat_hash_map<Subject, const Packed*> known;
  for (const Subject& it : scans.crowded_out) known[it] = nullptr;
  for (const Packed& it : scans.found) known[it.subject()] = &it;
  std::vector<Missing> missing;
  for (const Packed& it : book.current()) {
    if (it.kind == Kind::kBeacon || !scope.contains(it.subject())) continue;
    const auto place = known.find(it.subject());
    if (place == known.end()) {
      missing.push_back({it});
    } else if (const Packed* now = place->second;
               now != nullptr && is_of_one_source(it.kind) && now->summary != it.summary) {
      const Bytes encoded = now->unpack().detail.targets;
      if (encoded.empty()) continue;  // They were too many to keep.
      auto found = wire::decode<Targets>(encoded);
      if (!without(targets_of(it.unpack()), found).empty())
        missing.push_back({it, std::move(found)});
    }
  }
  return missing;
}

using BySubject = std::map<Subject, Missing>;

// Collective, and so is the next.
std::vector<Packed> recount_sources(Team& team, const SourceCounter& counter,
                                    const BySubject& held) {
  const auto count_all = [&](const std::map<Subject, Targets>& all, SourceCounter::Keep keep) {
    Sums<Subject, Tally> mine;
    for (const auto& [subject, targets] : all)
      mine.values[subject] = count(counter, held.at(subject).listed.unpack(), targets, keep);
    return sum(team, mine).values;
  };
  std::map<Subject, Targets> listed;
  for (const auto& [subject, scan] : held) {
    if (!is_of_one_source(subject.kind) ||
        counter.reader().terms.known_good.hosts().contains(subject.host)) {
      continue;
    }
    Targets& targets = listed[subject] = without(targets_of(scan.listed.unpack()), scan.found);
    std::ranges::fill(std::views::values(targets.destinations), Targets::kAnyFlows);
  }
  std::map<Subject, Targets> wide;
  for (const auto& [subject, tally] : count_all(listed, SourceCounter::Keep::kNone)) {
    const Missing& scan = held.at(subject);
    const bool is_provisional = scan.listed.unpack().standing.is_provisional;
    Targets targets = still_wide(listed.at(subject), tally, is_provisional);
    if (targets.empty()) continue;
    targets.add(scan.found);
    wide[subject] = std::move(targets);
  }
  std::vector<Packed> found;
  for (const auto& [subject, tally] : count_all(team.agree(wide), SourceCounter::Keep::kAll))
    std::ranges::move(describe_scans(subject.host, wide.at(subject), tally),
                      std::back_inserter(found));
  return found;
}

bool aims_at(const Subject& target, Key host, Key port) {
  if (!target.is_network()) return host == target.host;
  return port.low == target.port.low && network_of(host, target.port.high) == target.host;
}

// A scan with many retries has a job's calls too, but they are even, and stay light.
bool is_share_of_job(std::span<const Track* const> tracks, const Terms& terms) {
  Passes passes;
  size_t of_job = 0;
  size_t light = 0;
  for (const Track* it : tracks) {
    passes.add_target(it->beats);
    of_job += is_job(it->beats);
    light += is_probe(it->beats, it->port, terms.retained_bins) &&
             it->flows() <= 2 * it->beats.front().flows * it->beats.size();
  }
  return 2 * of_job > tracks.size() && (2 * light <= tracks.size() || !passes.is_even());
}

std::vector<Packed> recount_crews(Team& team, const SourceCounter& counter, const BySubject& held) {
  const FibreReader& reader = counter.reader();
  const Terms& terms = reader.terms;
  std::map<Key, std::vector<Subject>> by_source;
  for (const auto& [subject, missing] : held) {
    if (subject.kind != Kind::kDistributedScan) continue;
    const Finding scan = missing.listed.unpack();
    if (scan.standing.is_provisional) continue;
    for (const Key source :
         scan.scanners.is_exact ? keys_of(scan.scanners.ranges(), scan.sources) : scan.src)
      by_source[source].push_back(subject);
  }
  const auto is_wanted = [&](Key source, const Fibre& fibre) {
    const Key host = reader.labels[kDst][fibre.dst];
    const Key port = reader.labels[kPort][fibre.port];
    return std::ranges::any_of(by_source.at(source),
                               [&](const Subject& it) { return aims_at(it, host, port); }) &&
           !terms.known_good.covers(source, host, port);
  };
  using Crews = Sums<Subject, ByHost<Share>>;
  const auto summarize = [&](Key source, const std::vector<Track>& tracks, Crews& crews) {
    for (const Subject& target : by_source.at(source)) {
      std::vector<const Track*> probes;
      for (const Track& it : tracks) {
        if (aims_at(target, it.destination, it.port) &&
            (!target.is_network() ||
             may_be_rescanned(it.beats, it.port, terms.retained_bins, terms.bin_seconds)))
          probes.push_back(&it);
      }
      if (probes.empty() || is_share_of_job(probes, terms)) continue;
      crews.values[target].values[source].add(
          Share::of(source, probes, target.is_network() ? &Track::destination : &Track::port));
    }
  };
  const auto sources = std::views::keys(by_source);
  const auto mine = read_tracks<Crews>(
      reader, counter.busy(), std::vector(sources.begin(), sources.end()), is_wanted, summarize);
  std::vector<Packed> found;
  for (const auto& [target, crew] : sum(team, mine).values) {
    std::vector<const Share*> shares;
    for (const Share& it : std::views::values(crew.values)) shares.push_back(&it);
    if (const std::optional<Finding> scan = scan_if_wide(target, shares))
      found.push_back(Packed::of(*scan));
  }
  return found;
}

}  // namespace

void hold_scans(Team& team, const SourceCounter& counter, const Book& book, const Scope& scope,
                Scans& scans) {
  std::vector missing = team.is_root() ? missing_scans(book, scope, scans) : std::vector<Missing>();
  if (team.agree(missing.empty())) return;
  const uint64_t oldest = oldest_bin(team, counter.reader().store);
  std::erase_if(missing,
                [&](const Missing& it) { return matched_bin(it.listed.unpack()) < oldest; });
  Scans recounted;
  absl::flat_hash_set<Subject> subjects;
  for (size_t left = team.agree(missing.size()); left > 0;) {
    left -= std::min(left, kRecountedAtOnce);
    std::vector<Missing> some;
    for (; missing.size() > left; missing.pop_back()) some.push_back(std::move(missing.back()));
    BySubject held;
    for (const Missing& it : team.agree(some)) held[it.listed.subject()] = it;
    for (const auto recount : {recount_sources, recount_crews}) {
      for (const Packed& it : recount(team, counter, held)) {
        Finding scan = it.unpack();
        const Finding before = held.at(scan.subject()).listed.unpack();
        scan.standing = {before.standing.is_provisional, matched_bin(before)};
        if (scan.first_seen.low > scan.standing.matched_bin) continue;
        recounted.found.push_back(Packed::of(scan));
        subjects.insert(scan.subject());
      }
    }
  }
  std::erase_if(scans.found, [&](const Packed& it) { return subjects.contains(it.subject()); });
  scans.add(std::move(recounted));
}

ByHost<Tracks> held_addresses(Team& team, const FibreReader& reader, const BusyHosts& busy,
                              const Book& book) {
  std::map<Endpoint, std::vector<Key>> listed;  // By source and port.
  for (const Packed& it : book.current()) {
    if (!team.is_root() || it.kind != Kind::kBeacon || it.subject().port.high == 0) continue;
    const Finding beacon = it.shortened().unpack();
    listed[{beacon.src.front(), beacon.port.front()}] = beacon.dst;
  }
  listed = team.agree(listed);
  std::vector<Key> sources;
  for (const Endpoint& it : std::views::keys(listed)) sources.push_back(it.host);
  const auto is_wanted = [&](Key source, const Fibre& it) {
    return may_be_moving(it.cells.size(), it.flows()) &&
           listed.contains({source, reader.labels[kPort][it.port]});
  };
  const auto summarize = [&](Key source, std::vector<Track> tracks, ByHost<Tracks>& candidates) {
    for (Track& it : tracks)
      it.is_listed = std::ranges::count(listed.at({source, it.port}), it.destination) > 0;
    candidates.values[source].add({likeliest_addresses(source, tracks, reader.terms.bin_seconds)});
  };
  return read_tracks<ByHost<Tracks>>(reader, busy, sources, is_wanted, summarize);
}

}  // namespace tidecp::findings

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

Tally count(const SourceCounter& counter, Key source, const Targets& targets,
            SourceCounter::Keep keep, const SourceCounter::IsHeld& is_held) {
  const tensor::CellStore& store = counter.reader().store;
  Part part{source, store.indexes_of(kSrc, std::array{source}).front()};
  if (part.index == tensor::Dictionary::kAbsent) return {};
  const Range slice = slice_of(part.source);
  for (size_t i = 0; i < store.tiles().size(); ++i) {
    const Range range = store.tiles()[i].range;
    if (range.first <= slice.last && slice.first <= range.last) part.tiles.push_back(i);
  }
  return counter.count(part, targets, keep, is_held);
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

// Whether a scan lacks some source or target of another. Rough sets are compared by their sizes.
bool lacks_any(const Finding& scan, const Finding& other) {
  const auto lacks = [&](auto labels_of, const KeySet& set) {
    return set.is_exact && !labels_of(scan).left_of(labels_of(other).ranges()).empty();
  };
  return scan.sources < other.sources || scan.destinations < other.destinations ||
         scan.ports < other.ports || lacks(sources_of, other.scanners) ||
         lacks(destinations_of, other.detail.hosts) || lacks(ports_of, other.detail.ports) ||
         (!scan.detail.targets.empty() && !without(targets_of(other), targets_of(scan)).empty());
}

// Sums of fractions depend a little on their order.
bool has_fewer_flows(const Finding& scan, const Finding& other) {
  return scan.flows < other.flows * (1 - 1e-12);
}

// Whether a survey may have missed fibres of a listed scan, though it found their labels in others.
bool may_lack_fibres(const Finding& found, const Finding& listed) {
  const bool has_lost_bins = found.first_seen > listed.hours.front();
  return listed.standing.matched_bin || (has_fewer_flows(found, listed) && !has_lost_bins);
}

// A listed scan that a survey has missed, or has found only a part of.
struct Missing {
  Packed listed;
  std::optional<Packed> found;
};

// The labels of which it tries many.
Networks tried_by(const Finding& scan) {
  return scans_ports(scan) ? ports_of(scan) : destinations_of(scan);
}

// Says which fibres a missing scan keeps, though no rule would count them.
class Hold {
 public:
  explicit Hold(const Missing& scan) : listed(scan.listed.unpack()), tried_(tried_by(listed)) {
    if (!scan.found) return;
    const Finding found = scan.found->unpack();
    if (is_of_one_source(found.kind)) found_targets = targets_of(found);
    found_sources = sources_of(found);
    found_labels_ = tried_by(found);
    found_from_ = found.first_seen;
    if (may_lack_fibres(found, listed))
      pivots_ = scans_ports(listed) ? destinations_of(listed) : ports_of(listed);
  }

  // Whether the fibre helps to keep the scan on the list. A monitor's or a job's does not.
  bool is_evidence(Key host, Key port, std::span<const Beat> beats, const Terms& terms) const {
    return !scans_ports(listed) && tried_.contains(host) &&
           !(found_labels_.contains(host) && found_targets.has_probe(host, port)) &&
           !is_job(beats) && may_be_rescanned(beats, port, terms.retained_bins, terms.bin_seconds);
  }

  // Whether the scan had it, and would lose it. A scan of several hosts and ports need not have
  // every pair of them, and a fibre that is older than such a scan is taken for ordinary use.
  bool is_lost(Key host, Key port, std::span<const Beat> beats) const {
    const auto [label, pivot] = scans_ports(listed) ? std::pair(port, host) : std::pair(host, port);
    const bool may_be_ordinary = listed.standing.is_provisional && !found_from_;
    if (may_be_ordinary || !listed.detail.hosts.is_exact || !tried_.contains(label)) return false;
    const bool is_older = beats.front().bin < listed.first_seen.low;
    if (!found_labels_.contains(label))
      return std::min(listed.destinations, listed.ports) == 1 || !is_older;
    // Once the scan's first bin has expired, no fibre looks older.
    const bool may_be_older =
        listed.first_seen < found_from_ && beats.front().flows > kPolicy.most_flows_per_cell;
    return pivots_.contains(pivot) && !is_older && !may_be_older;
  }

  Finding listed;
  Targets found_targets;
  Networks found_sources = Networks::of({});

 private:
  Networks tried_;
  Networks found_labels_ = Networks::of({});
  std::optional<Key> found_from_;       // The first bin of what the survey found.
  Networks pivots_ = Networks::of({});  // The victims or swept ports whose fibres it may lack.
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
    } else if (const Packed* now = place->second; now != nullptr && now->summary != it.summary) {
      const Finding found = now->unpack();
      const bool has_too_many_targets = is_of_one_source(it.kind) && found.detail.targets.empty();
      if (has_too_many_targets) continue;
      const Finding listed = it.unpack();
      if (lacks_any(found, listed) || may_lack_fibres(found, listed)) missing.push_back({it, *now});
    }
  }
  return missing;
}

using BySubject = std::map<Subject, Missing>;

// A monitor or a job goes on with most of its first targets, and an attacker with those that
// answer.
bool is_mostly_in_use(uint64_t fibres_of_evidence, uint64_t fibres) {
  return 2 * fibres_of_evidence < fibres;
}

// Collective, and so is recount_crews().
std::vector<Packed> recount_sources(Team& team, const SourceCounter& counter,
                                    const BySubject& held) {
  const Terms& terms = counter.reader().terms;
  std::map<Subject, Hold> holds;
  std::map<Subject, Targets> listed;
  for (const auto& [subject, scan] : held) {
    if (!is_of_one_source(subject.kind) || terms.known_good.hosts().contains(subject.host))
      continue;
    const Hold& hold = holds.emplace(subject, scan).first->second;
    Targets& targets = listed[subject] = targets_of(hold.listed);
    // What is provisional must be wide by itself.
    if (hold.listed.standing.is_provisional) targets = without(targets, hold.found_targets);
    std::ranges::fill(std::views::values(targets.destinations), Targets::kAnyFlows);
  }
  const auto count_all = [&](const std::map<Subject, Targets>& all, SourceCounter::Keep keep,
                             bool with_lost) {
    Sums<Subject, Tally> mine;
    for (const auto& [subject, targets] : all) {
      const Hold& hold = holds.at(subject);
      const auto is_held = [&](Key host, Key port, std::span<const Beat> beats) {
        return hold.is_evidence(host, port, beats, terms) ||
               (with_lost && hold.is_lost(host, port, beats));
      };
      mine.values[subject] = count(counter, subject.host, targets, keep, is_held);
    }
    return sum(team, mine).values;
  };
  std::map<Subject, Targets> wide;
  std::map<Subject, Targets> narrow;
  const auto evidence = count_all(listed, SourceCounter::Keep::kNone, false);
  for (const auto& [subject, tally] : evidence) {
    const Hold& hold = holds.at(subject);
    wide[subject] = still_wide(listed.at(subject), tally, hold.listed.standing.is_provisional);
    wide[subject].add(hold.found_targets);
    for (const Key port : std::views::keys(tally.counts.by_port)) {
      if (!wide[subject].ports.contains(port)) narrow[subject] = listed.at(subject);
    }
  }
  for (const auto& [subject, tally] :
       count_all(team.agree(narrow), SourceCounter::Keep::kNone, true)) {
    const std::map<Key, Fan>& fans = evidence.at(subject).counts.by_port;
    Targets more =
        still_wide(listed.at(subject), tally, holds.at(subject).listed.standing.is_provisional);
    std::erase_if(more.ports, [&](const auto& it) {
      return !fans.contains(it.first) ||
             is_mostly_in_use(fans.at(it.first).width, tally.counts.by_port.at(it.first).width);
    });
    wide[subject].add(more);
  }
  std::erase_if(wide, [](const auto& it) { return it.second.empty(); });
  std::vector<Packed> found;
  for (const auto& [subject, tally] : count_all(team.agree(wide), SourceCounter::Keep::kAll, true))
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

// What the sources of a distributed scan have sent to its target.
struct Crew {
  ByHost<Share> evidence;  // All but polls and jobs.
  ByHost<Share> kept;

  void add(const Crew& other) {
    evidence.add(other.evidence);
    kept.add(other.kept);
  }

  void add(Key source, std::span<const Track> tracks, const Hold& hold, const Terms& terms) {
    const Subject& target = hold.listed.target;
    const bool is_found = hold.found_sources.contains(source);
    std::vector<const Track*> probes;
    std::vector<const Track*> all;
    for (const Track& it : tracks) {
      if (!aims_at(target, it.destination, it.port)) continue;
      const bool counts =
          (!is_found || is_probe(it.beats, it.port, terms.retained_bins)) &&
          (!target.is_network() ||
           may_be_rescanned(it.beats, it.port, terms.retained_bins, terms.bin_seconds));
      if (counts) probes.push_back(&it);
      if (counts || hold.is_lost(it.destination, it.port, it.beats)) all.push_back(&it);
    }
    const auto label = target.is_network() ? &Track::destination : &Track::port;
    if (!all.empty()) kept.values[source].add(Share::of(source, all, label));
    if (!probes.empty() && (is_found || !is_share_of_job(probes, terms)))
      evidence.values[source].add(Share::of(source, probes, label));
  }
};

uint64_t fibres_of(const ByHost<Share>& crew) {
  uint64_t fibres = 0;
  for (const Share& it : std::views::values(crew.values)) fibres += it.fibres;
  return fibres;
}

std::optional<Finding> scan_of(const Subject& target, const ByHost<Share>& crew,
                               uint64_t least_fibres = 0) {
  std::vector<const Share*> shares;
  for (const Share& it : std::views::values(crew.values)) {
    if (it.fibres >= least_fibres) shares.push_back(&it);
  }
  return scan_if_wide(target, shares);
}

std::vector<Packed> recount_crews(Team& team, const SourceCounter& counter, const BySubject& held) {
  const FibreReader& reader = counter.reader();
  const Terms& terms = reader.terms;
  std::map<Subject, Hold> holds;
  std::map<Key, std::set<Subject>> by_source;
  const auto add_sources = [&](const Finding& scan) {
    for (const Key source :
         scan.scanners.is_exact ? keys_of(scan.scanners.ranges(), scan.sources) : scan.src)
      by_source[source].insert(scan.target);
  };
  for (const auto& [subject, missing] : held) {
    if (subject.kind != Kind::kDistributedScan) continue;
    const Finding& scan = holds.emplace(subject, missing).first->second.listed;
    if (scan.standing.is_provisional && !missing.found) continue;
    add_sources(scan);
    if (missing.found) add_sources(missing.found->unpack());
  }
  const auto is_wanted = [&](Key source, const Fibre& fibre) {
    const Key host = reader.labels[kDst][fibre.dst];
    const Key port = reader.labels[kPort][fibre.port];
    return std::ranges::any_of(by_source.at(source),
                               [&](const Subject& it) { return aims_at(it, host, port); }) &&
           !terms.known_good.covers(source, host, port);
  };
  using Crews = Sums<Subject, Crew>;
  const auto summarize = [&](Key source, const std::vector<Track>& tracks, Crews& crews) {
    for (const Subject& target : by_source.at(source))
      crews.values[target].add(source, tracks, holds.at(target), terms);
  };
  const auto sources = std::views::keys(by_source);
  const auto mine = read_tracks<Crews>(
      reader, counter.busy(), std::vector(sources.begin(), sources.end()), is_wanted, summarize);
  std::vector<Packed> found;
  for (const auto& [target, crew] : sum(team, mine).values) {
    if (is_mostly_in_use(fibres_of(crew.evidence), fibres_of(crew.kept)) &&
        !scan_of(target, crew.evidence))
      continue;
    // A scan that others carry on must not keep for good the sources whose shares have expired.
    const uint64_t of_share =
        target.is_network() ? kPolicy.regions.front().least_hosts : kPolicy.ports_of_share;
    if (const auto scan = scan_of(target, crew.kept, held.at(target).found ? of_share : 0))
      found.push_back(Packed::of(*scan));
  }
  return found;
}

// That of a recounted scan, unless it adds nothing to the survey or has nothing left that met a
// rule.
std::optional<Standing> standing_of(const Finding& scan, const Missing& missing) {
  const Finding before = missing.listed.shortened().unpack();
  bool is_provisional = before.standing.is_provisional;
  uint64_t matched = matched_bin(before);
  if (missing.found) {
    const Finding found = missing.found->unpack();
    const bool has_more = lacks_any(found, scan) || has_fewer_flows(found, scan);
    if (!has_more || lacks_any(scan, found)) return std::nullopt;
    is_provisional &= found.standing.is_provisional;
    matched = std::max(matched, matched_bin(found));
  }
  if (scan.first_seen.low > matched) return std::nullopt;
  return Standing{is_provisional, matched};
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
        const std::optional<Standing> standing = standing_of(scan, held.at(scan.subject()));
        if (!standing) continue;
        scan.standing = *standing;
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

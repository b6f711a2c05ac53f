#include "findings/survey/held.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "findings/reach.h"
#include "findings/rules/likeness.h"
#include "findings/rules/moving.h"
#include "findings/rules/scans.h"

namespace tidecp::findings {
namespace {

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
            const SourceCounter::IsHeld& is_held) {
  const tensor::Index index = counter.reader().store.indexes_of(kSrc, std::array{source}).front();
  // The dictionary is shared with the live store, so it may have grown.
  if (index >= counter.reader().labels[kSrc].size()) return {};
  return counter.count({source, index, counter.reader().tiles_of(source)}, targets,
                       SourceCounter::Keep::kAll, is_held);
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

// The labels that each source of a distributed scan has tried, if the scan knows them.
std::map<Key, Networks> labels_by_source(const Finding& scan) {
  std::map<Key, Networks> labels;
  if (scan.kind != Kind::kDistributedScan || scan.parts.empty()) return labels;
  for (const Share& share : shares_of(scan)) {
    std::vector<KeyRange> ranges;
    for (const KeySet& it : std::views::values(share.bins))
      std::ranges::copy(it.ranges(), std::back_inserter(ranges));
    labels.emplace(share.source, Networks::of(std::move(ranges)));
  }
  return labels;
}

// A scan that a survey has missed, or has found only a part of.
struct Missing {
  Packed listed;
  std::optional<Packed> found;
  bool is_new = false;  // `listed` is then the same as `found`.
};

// Says which fibres a missing scan has, though no rule may count them.
class Hold {
 public:
  explicit Hold(const Missing& scan)
      : listed(scan.listed.unpack()),
        found(scan.found ? std::optional(scan.found->unpack()) : std::nullopt),
        hosts_(destinations_of(listed)),
        ports_(ports_of(listed)),
        shares_(labels_by_source(listed)) {
    if (!is_of_one_source(listed.kind)) return;
    listed_targets = targets_of(listed);
    if (found) found_targets = targets_of(*found);
    // A finding of an earlier release does not say which fibres it left out.
    const bool knows_fibres = !scan.is_new && (listed.memory.uncounted ||
                                               std::min(listed.destinations, listed.ports) == 1);
    if (found && found->memory.uncounted) {
      for (const auto& [host, port, began_as_probe] : *found->memory.uncounted) {
        if (began_as_probe || !knows_fibres) exceptions_[{host, port}] = began_as_probe;
      }
    }
    if (!knows_fibres || !listed.memory.uncounted) return;
    for (const Uncounted& it : *listed.memory.uncounted) exceptions_[{it.host, it.port}] = false;
  }

  // Whether the survey lacks anything that the scan has.
  bool needs_recount() const {
    if (!found || lacks_any(*found, listed)) return true;
    if (is_of_one_source(listed.kind)) {
      return found->memory.uncounted &&
             std::ranges::any_of(*found->memory.uncounted,
                                 [&](const Uncounted& it) { return has(it.host, it.port); });
    }
    const std::map<Key, Networks> now = labels_by_source(*found);
    if (shares_.empty() || now.empty())
      return phase_of(listed) != Phase::kMatching || has_fewer_flows(*found, listed);
    return std::ranges::any_of(shares_, [&](const auto& it) {
      return !now.at(it.first).left_of(it.second.ranges()).empty();
    });
  }

  bool is_provisional(Key port) const {
    return listed.standing.is_provisional ||
           std::ranges::binary_search(listed.memory.provisional_ports, port);
  }

  // For one source's scan, of a fibre of its targets.
  bool counts(Key host, Key port, std::span<const Beat> beats, const Terms& terms) const {
    if (has(host, port)) return true;
    if (found_targets.destinations.contains(host))
      return found_targets.has_fibre_to(host, flows_of(beats));
    if (!is_probe(beats, port, terms.retained_bins)) return false;
    return listed.kind == Kind::kPortScan || !is_provisional(port) ||
           found_targets.has_probe(host, port) ||
           listed_targets.ports.at(port).networks.contains(network_of(host));
  }

  // For a distributed scan, of a fibre to its target. An older one that another source has tried is
  // taken for ordinary use.
  bool counts(Key source, const Track& fibre, const Terms& terms) const {
    if (is_probe(fibre.beats, fibre.port, terms.retained_bins)) return true;
    if (!has(fibre.destination, fibre.port)) return false;
    const auto share = shares_.find(source);
    return shares_.empty() || fibre.beats.front().bin >= listed.first_seen.low ||
           (share != shares_.end() &&
            share->second.contains(scans_ports(listed) ? fibre.port : fibre.destination));
  }

  Finding listed;
  std::optional<Finding> found;
  Targets listed_targets;
  Targets found_targets;

 private:
  bool has(Key host, Key port) const {
    const auto exception = exceptions_.find({host, port});
    if (exception != exceptions_.end()) return exception->second;
    return hosts_.contains(host) && ports_.contains(port);
  }

  Networks hosts_;
  Networks ports_;
  std::map<Endpoint, bool> exceptions_;  // Whether it has these fibres, whatever its labels say.
  std::map<Key, Networks> shares_;
};

using Holds = std::map<Subject, Hold>;

std::vector<Missing> missing_scans(const Book& book, const Scope& scope, const Scans& scans) {
  absl::flat_hash_map<Subject, const Packed*> known;
  for (const Subject& it : scans.crowded_out) known[it] = nullptr;
  for (const Packed& it : scans.found) known[it.subject()] = &it;
  std::vector<Missing> missing;
  const auto check = [&](Missing scan) {
    const Hold hold(scan);
    const bool has_too_many_targets =
        is_of_one_source(scan.listed.kind) && hold.found->detail.targets.empty();
    if (!has_too_many_targets && hold.needs_recount()) missing.push_back(std::move(scan));
  };
  for (const Packed& it : book.current()) {
    if (it.kind == Kind::kBeacon || !scope.contains(it.subject())) continue;
    const auto place = known.extract(it.subject());
    if (place.empty()) {
      missing.push_back({it});
    } else if (const Packed* now = place.mapped();
               now != nullptr && (now->summary != it.summary || now->whole != it.whole)) {
      check({it, *now});
    }
  }
  // An attack may have come in one batch with the sweep before it.
  for (const Packed& it : scans.found) {
    if (is_of_one_source(it.kind) && !it.whole.empty() && known.contains(it.subject()))
      check({it, it, true});
  }
  return missing;
}

// Those that the book does not hold yet.
std::vector<Missing> missing_lapsed(const Book& book, Scans& scans) {
  absl::flat_hash_map<Subject, Missing> missing;
  for (const Packed& it : std::exchange(scans.lapsed, {})) missing[it.subject()] = {it};
  if (missing.empty()) return {};
  for (const Packed& it : scans.found) {
    if (const auto own = missing.find(it.subject()); own != missing.end()) own->second.found = it;
  }
  for (const Packed& it : book.current()) {
    const auto own = it.kind == Kind::kHostScan ? missing.find(it.subject()) : missing.end();
    if (own == missing.end()) continue;
    const Finding listed = it.unpack();
    const Finding lapsed = own->second.listed.unpack();
    if (!lacks_any(listed, lapsed) && matched_bin(listed) >= matched_bin(lapsed))
      missing.erase(own);
  }
  const auto all = std::views::values(missing);
  std::vector<Missing> sorted(all.begin(), all.end());
  std::ranges::sort(sorted, {}, [](const Missing& it) { return it.listed.subject(); });
  return sorted;
}

// Lowers a scan's score if all of its ports look ordinary. If only those that are held do, they add
// nothing to it.
void weigh(Finding& scan, const Tally& tally, const Hold& hold) {
  Likenesses ports;
  bool are_ordinary = true;
  const bool has_found = hold.found && phase_of(*hold.found) != Phase::kOrdinary;
  for (const auto& [port, fan] : tally.counts.by_port) {
    if (has_found && hold.found_targets.ports.contains(port)) continue;
    if (hold.is_provisional(port)) scan.memory.provisional_ports.push_back(port);
    const Likeness likeness = likeness_of(port, fan, hold.is_provisional(port));
    are_ordinary &= likeness != Likeness::kNone;
    ports.add(likeness, fan.width);
  }
  if (!are_ordinary) return;
  const Likeness likeness = ports.of_most(1);
  if (!has_found) {
    mark_as_like(scan, likeness);
  } else if (likeness != Likeness::kNone) {
    scan.score = hold.found->score;
    scan.weight = hold.found->weight;
    scan.seen_before = hold.found->seen_before;
  }
}

// Collective, and so is recount_crews(). A source is read once, or twice if some of its targets
// have become too narrow.
std::vector<Finding> recount_sources(Team& team, const SourceCounter& counter, const Holds& holds,
                                     uint64_t oldest_bin) {
  const Terms& terms = counter.reader().terms;
  std::map<Subject, Targets> asked;
  for (const auto& [subject, hold] : holds) {
    if (!is_of_one_source(subject.kind) || terms.known_good.hosts().contains(subject.host))
      continue;
    asked[subject] = hold.found_targets;
    asked[subject].add(hold.listed_targets);
  }
  std::vector<Finding> scans;
  while (!asked.empty()) {
    Sums<Subject, Tally> mine;
    for (const auto& [subject, targets] : asked) {
      const Hold& hold = holds.at(subject);
      mine.values[subject] =
          count(counter, subject.host, targets, [&](Key host, Key port, std::span<const Beat> it) {
            return hold.counts(host, port, it, terms);
          });
    }
    std::map<Subject, Targets> narrowed;
    for (const auto& [subject, tally] : sum(team, mine).values) {
      const Hold& hold = holds.at(subject);
      Targets targets = asked.at(subject);
      if (hold.listed.first_seen.low < oldest_bin || terms.known_good.has_scopes(subject.host)) {
        targets = still_wide(targets, tally);
        targets.add(hold.found_targets);
      }
      if (targets.empty()) continue;
      if (!targets.has_all(tally.counts)) {
        narrowed[subject] = std::move(targets);
        continue;
      }
      limit_flows(targets, tally);
      for (const auto& [host, most] : hold.found_targets.destinations)
        targets.destinations[host] = most;
      for (const Packed& it : describe_scans(subject.host, targets, tally))
        weigh(scans.emplace_back(it.unpack()), tally, hold);
    }
    asked = team.agree(narrowed);
  }
  return scans;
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
  ByHost<Share> shares;
  Likenesses likenesses;

  void add(const Crew& other) {
    shares.add(other.shares);
    likenesses.add(other.likenesses);
  }

  // Monitors share out the hosts of a network, but not the ports of a host.
  void add(Key source, std::span<const Track> tracks, const Hold& hold, const Terms& terms) {
    const Subject& target = hold.listed.target;
    std::vector<const Track*> own;
    for (const Track& it : tracks) {
      if (aims_at(target, it.destination, it.port) && hold.counts(source, it, terms))
        own.push_back(&it);
    }
    if (own.empty()) return;
    const auto label = target.is_network() ? &Track::destination : &Track::port;
    shares.values[source].add(Share::of(source, own, label));
    const size_t polls = std::erase_if(own, [&](const Track* it) {
      return target.is_network() && likeness_of(it->beats, it->port, terms) == Likeness::kMonitor;
    });
    likenesses.add(Likeness::kMonitor, polls);
    likenesses.add(is_share_of_job(own, terms) ? Likeness::kJob : Likeness::kNone, own.size());
  }
};

std::optional<Finding> scan_of(const Subject& target, const Crew& crew, const Hold& hold) {
  // A scan that others carry on must not keep for good the sources whose shares have expired.
  const uint64_t of_share =
      target.is_network() ? kPolicy.regions.front().least_hosts : kPolicy.ports_of_share;
  std::vector<const Share*> shares;
  for (const Share& it : std::views::values(crew.shares.values)) {
    if (!hold.found || it.fibres >= of_share) shares.push_back(&it);
  }
  std::optional<Finding> scan = scan_if_wide(target, shares);
  if (!scan || hold.found) return scan;
  const Likeness of_most = crew.likenesses.of_most(kPolicy.distributed_targets);
  const bool are_clients = of_most == Likeness::kNone && hold.listed.standing.is_provisional;
  mark_as_like(*scan, are_clients ? Likeness::kClient : of_most);
  return scan;
}

std::vector<Finding> recount_crews(Team& team, const SourceCounter& counter, const Holds& holds) {
  const FibreReader& reader = counter.reader();
  const Terms& terms = reader.terms;
  std::map<Key, std::set<Subject>> by_source;
  const auto add_sources = [&](const Finding& scan) {
    for (const Key source :
         scan.scanners.is_exact ? keys_of(scan.scanners.ranges(), scan.sources) : scan.src)
      by_source[source].insert(scan.target);
  };
  for (const auto& [subject, hold] : holds) {
    if (subject.kind != Kind::kDistributedScan) continue;
    add_sources(hold.listed);
    if (hold.found) add_sources(*hold.found);
  }
  const auto is_wanted = [&](const Bundle& bundle, const Fibre& fibre) {
    const Key source = bundle.source;
    const Key host = bundle.host_of(fibre);
    const Key port = bundle.port_of(fibre);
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
  const auto mine =
      read_tracks<Crews>(reader, std::vector(sources.begin(), sources.end()), is_wanted, summarize);
  std::vector<Finding> scans;
  for (const auto& [target, crew] : sum(team, mine).values) {
    if (auto scan = scan_of(target, crew, holds.at(target))) scans.push_back(*std::move(scan));
  }
  return scans;
}

// That of a recounted scan, unless it adds nothing to the survey or has nothing left that met a
// rule.
std::optional<Standing> standing_of(const Finding& scan, const Hold& hold) {
  bool is_provisional = hold.listed.standing.is_provisional;
  uint64_t matched = matched_bin(hold.listed);
  if (hold.found) {
    const Finding& found = *hold.found;
    const bool has_more = lacks_any(found, scan) || has_fewer_flows(found, scan);
    if (!has_more || lacks_any(scan, found)) return std::nullopt;
    is_provisional &= found.standing.is_provisional;
    matched = std::max(matched, matched_bin(found));
  }
  if (scan.first_seen.low > matched) return std::nullopt;
  return Standing{is_provisional, matched};
}

// Collective. Puts the root's missing scans among its `scans`.
void recount(Team& team, const SourceCounter& counter, std::vector<Missing> missing, Scans& scans,
             Recounts& recounts) {
  auto last = std::exchange(recounts.by_subject, {});
  if (team.agree(missing.empty())) return;
  const uint64_t oldest = oldest_bin(team, counter.reader().store);
  Scans recounted;
  absl::flat_hash_set<Subject> subjects;
  const auto keep = [&](const Packed& scan) {
    recounted.found.push_back(scan);
    subjects.insert(scan.subject());
  };
  std::erase_if(missing, [&](const Missing& it) {
    const Subject subject = it.listed.subject();
    if (auto known = last.extract(subject); known && known.mapped().listed == it.listed &&
                                            known.mapped().found == it.found &&
                                            known.mapped().oldest_bin == oldest) {
      if (known.mapped().result) keep(*known.mapped().result);
      recounts.by_subject.insert(std::move(known));
      return true;
    }
    if (matched_bin(it.listed.shortened().unpack()) < oldest) return true;
    if (is_of_one_source(subject.kind))
      recounts.by_subject[subject] = {it.listed, it.found, oldest};
    return false;
  });
  for (size_t left = team.agree(missing.size()); left > 0;) {
    left -= std::min(left, kRecountedAtOnce);
    std::vector<Missing> some;
    for (; missing.size() > left; missing.pop_back()) some.push_back(std::move(missing.back()));
    Holds holds;
    for (const Missing& it : team.agree(some)) holds.emplace(it.listed.subject(), it);
    std::vector<Finding> counted = recount_sources(team, counter, holds, oldest);
    std::ranges::move(recount_crews(team, counter, holds), std::back_inserter(counted));
    for (Finding& scan : counted) {
      const std::optional<Standing> standing = standing_of(scan, holds.at(scan.subject()));
      if (!standing) continue;
      scan.standing = *standing;
      keep(Packed::of(scan));
      if (is_of_one_source(scan.kind))
        recounts.by_subject.at(scan.subject()).result = recounted.found.back();
    }
  }
  recounts.fit(counter.reader().terms.bytes_of_one_use());
  std::erase_if(scans.found, [&](const Packed& it) { return subjects.contains(it.subject()); });
  scans.add(std::move(recounted));
}

}  // namespace

void Recounts::forget(Team& team, const tensor::Cells* changes) {
  std::vector<Key> sources;
  for (const Subject& it : std::views::keys(by_subject)) sources.push_back(it.host);
  sources = team.agree(sources);
  if (sources.empty()) return;
  if (changes != nullptr) {
    const Networks named = Networks::of({}, keys_named(*changes, kSrc));
    std::erase_if(sources, [&](Key it) { return !named.contains(it); });
  }
  for (const std::vector<Key>& changed : team.gather(sources)) {
    for (const Key source : changed) {
      for (const Kind kind : {Kind::kPortScan, Kind::kHostScan}) by_subject.erase({kind, source});
    }
  }
}

void Recounts::fit(size_t room) {
  std::erase_if(by_subject, [&](const auto& it) {
    const auto& [listed, found, oldest_bin, result] = it.second;
    const size_t bytes =
        sizeof it + listed.bytes() + (found ? found->bytes() : 0) + (result ? result->bytes() : 0);
    if (bytes > room) return true;
    room -= bytes;
    return false;
  });
}

void hold_scans(Team& team, const SourceCounter& counter, const Book& book, const Scope& scope,
                Scans& scans, Recounts& recounts) {
  const std::vector<Missing> none;
  Recounts of_lapsed;
  recount(team, counter, team.is_root() ? missing_lapsed(book, scans) : none, scans, of_lapsed);
  recount(team, counter, team.is_root() ? missing_scans(book, scope, scans) : none, scans,
          recounts);
}

ByHost<Addresses> held_addresses(Team& team, const FibreReader& reader, const BusyHosts& busy,
                                 const Book& book) {
  std::map<Endpoint, std::vector<Key>> listed;  // By source and port.
  for (const Packed& it : book.current()) {
    if (!team.is_root() || it.kind != Kind::kBeacon || !it.subject().is_moving()) continue;
    const Finding beacon = it.shortened().unpack();
    std::ranges::copy(beacon.dst,
                      std::back_inserter(listed[{beacon.src.front(), beacon.port.front()}]));
  }
  listed = team.agree(listed);
  std::vector<Key> sources;
  for (const Endpoint& it : std::views::keys(listed)) sources.push_back(it.host);
  const auto is_wanted = [&](const Bundle& bundle, const Fibre& it) {
    return may_be_address(bundle, it, busy) && listed.contains({bundle.source, bundle.port_of(it)});
  };
  const auto summarize = [&](Key source, std::vector<Track> tracks, ByHost<Addresses>& candidates) {
    for (Track& it : tracks)
      it.is_listed = std::ranges::count(listed.at({source, it.port}), it.destination) > 0;
    candidates.values[source].add({std::move(tracks)});
    candidates.values[source].keep_likeliest(source, reader.terms.bin_seconds);
  };
  return read_tracks<ByHost<Addresses>>(reader, sources, is_wanted, summarize);
}

}  // namespace tidecp::findings

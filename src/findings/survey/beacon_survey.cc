#include "findings/survey/beacon_survey.h"

#include <ranges>

#include "base/parallel.h"
#include "findings/rules/moving.h"
#include "findings/rules/sweeps.h"
#include "findings/sites.h"

namespace tidecp::findings {
namespace {

using flows::kDst, flows::kSrc;
using tensor::Index;

// About what it takes to remember a destination.
constexpr size_t kBytesOfKnown = 1024;

// A destination with no more steady callers on a worker is read only once.
constexpr size_t kMostKeptCallers = 4096;

using Lonely = std::set<std::pair<Key, uint64_t>>;  // Destinations, each with a circle.

// Puts each moving timer in the place of those of its fibres.
void add_moving(ByHost<Addresses> candidates, const Terms& terms, std::vector<Beacon>& beacons) {
  std::map<std::pair<Key, Key>, size_t> places;
  for (size_t i = 0; i < beacons.size(); ++i)
    places.emplace(std::pair(beacons[i].destination, beacons[i].port), i);
  for (auto& [source, tracks] : candidates.values) {
    // The tracks of a listed one may have come twice.
    const auto endpoint = [](const Track& it) { return Endpoint{it.destination, it.port}; };
    std::ranges::sort(tracks.all, {},
                      [&](const Track& it) { return std::pair(endpoint(it), !it.is_listed); });
    tracks.all.erase(std::ranges::unique(tracks.all, {}, endpoint).begin(), tracks.all.end());
    std::erase_if(tracks.all, [&](const Track& it) {
      return terms.known_good.excuses_call(source, it.destination, it.port);
    });
    for (auto& [addresses, port, timer] : moving_timers(source, tracks.all, terms.bin_seconds)) {
      std::vector<Key> destinations(addresses.size());
      std::ranges::transform(addresses, destinations.begin(), &Beacon::Address::host);
      for (const Key destination : destinations) {
        if (!places.contains({destination, port})) continue;
        std::erase_if(beacons[places.at({destination, port})].members,
                      [&](const Beacon::Member& it) { return it.caller.source == source; });
      }
      beacons.push_back({destinations.front(),
                         port,
                         true,
                         {Beacon::Member::of(std::move(timer), 0)},
                         {destinations.begin() + 1, destinations.end()},
                         std::move(addresses)});
    }
  }
}

// Calls visit(key, index) for those of the destinations that the worker's labels have.
template <class Visit>
void for_each_known(const FibreReader& reader, std::span<const Key> destinations, Visit visit) {
  const std::vector<Index> indexes = reader.store.indexes_of(kDst, destinations);
  for (size_t i = 0; i < indexes.size(); ++i) {
    if (indexes[i] < reader.labels[kDst].size()) visit(destinations[i], indexes[i]);
  }
}

// Calls visit(bundle, fibre, sum) for the fibres to those destinations.
template <class Sum, class Visit>
ByHost<Sum> read(const FibreReader& reader, std::span<const Key> destinations, Visit visit) {
  std::vector<absl::flat_hash_map<Index, Sum>> by_slot(thread_count());
  reader.read_destinations(destinations, std::nullopt, [&](int slot, const Bundle& bundle) {
    for (const Fibre& it : bundle.fibres) visit(bundle, it, by_slot[slot][it.host]);
  });
  ByHost<Sum> all;
  for (auto& part : by_slot) {
    for (const auto& [host, sum] : std::exchange(part, {}))
      all.values[reader.labels[kDst][host]].add(sum);
  }
  return all;
}

struct Reading {
  Calls of_circle_0;  // Nearly all are, and a look into `counts` costs a cache miss.
  TargetCounts counts;
  uint64_t steady = 0;
  uint64_t hopeless = 0;
  uint64_t kept = 0;  // Of the steady callers,
  Flocks flocks;      // which are these.

  void add(const Reading& other) {
    counts.add(other.counts);
    if (other.of_circle_0.steady + other.of_circle_0.strangers > 0)
      counts.by_circle[0].add(other.of_circle_0);
    steady += other.steady;
    hopeless += other.hopeless;
    kept += other.kept;
    flocks.add(other.flocks);
  }
};

// The most callers that can meet a verdict.
uint64_t most_callers(const TargetCounts& counts, const Verdict& verdict) {
  uint64_t callers = 0;
  for (const uint64_t circle : std::views::keys(verdict.bars)) {
    const Calls& calls = counts.by_circle.at(circle);
    callers += calls.is_crowded() ? calls.sure : calls.steady;
  }
  return callers;
}

Lonely lonely_among(const ByHost<TargetCounts>& all) {
  Lonely lonely;
  for (const auto& [destination, counts] : all.values) {
    for (const auto& [circle, calls] : counts.by_circle) {
      if (calls.steady + calls.strangers <= kPolicy.most_fibres_of_address)
        lonely.emplace(destination, circle);
    }
  }
  return lonely;
}

// Of some destinations, in their order. There is none of one that no member knows.
struct Estimates {
  std::vector<std::optional<CallerCounter::Estimate>> all;

  void add(const Estimates& other) {
    all.resize(std::max(all.size(), other.all.size()));
    for (size_t i = 0; i < other.all.size(); ++i) {
      if (other.all[i]) (all[i] ? *all[i] : all[i].emplace()).add(*other.all[i]);
    }
  }
};

}  // namespace

// One call of judge().
struct BeaconSurvey::Run {
  Team& team;
  const FibreReader& reader;
  CallerCounter& callers;
  bool are_estimates_current;
  Result result;
  Lonely lonely;  // Every member has it.
  uint64_t room = kPolicy.most_callers_of_all;

  // The root's destinations that may have a beacon, with the calls of those that need no reading.
  std::map<Key, std::optional<Calls>> unsettled;

  // Collective. Settles the destinations that are crowded and have no sure caller.
  void estimate(std::span<const Key> destinations) {
    Estimates mine;
    mine.all.reserve(destinations.size());
    for (const Index it : reader.store.indexes_of(kDst, destinations)) {
      const bool is_known = it < reader.labels[kDst].size();
      mine.all.push_back(is_known ? std::optional(callers.estimate(it)) : std::nullopt);
    }
    const Estimates estimates = sum(team, mine);
    for (size_t i = 0; i < std::min(estimates.all.size(), destinations.size()); ++i) {
      const auto& it = estimates.all[i];
      if (it && (it->needs_reading || !it->calls.is_crowded())) {
        unsettled[destinations[i]] = std::nullopt;
      } else if (it && are_estimates_current && it->calls.sure > 0) {
        unsettled[destinations[i]] = it->calls;
      }
    }
  }

  // Collective. A source's candidates all come in one turn.
  void add_moving_in_turns(ByHost<Addresses> mine) {
    uint64_t tracks = 0;
    for (auto& [source, own] : mine.values) {
      std::erase_if(own.all, [&](const Track& it) {
        return !lonely.contains(
            {it.destination, reader.terms.circle_of_caller(source, it.destination)});
      });
      tracks += own.all.size();
    }
    std::erase_if(mine.values, [](const auto& it) { return it.second.all.empty(); });
    const std::vector all = team.gather(tracks);
    const uint64_t turns =
        team.agree((std::reduce(all.begin(), all.end()) + kPolicy.most_tracks_of_all - 1) /
                   kPolicy.most_tracks_of_all);
    for (uint64_t turn = 0; turn < turns; ++turn) {
      ByHost<Addresses> some;
      for (const auto& it : mine.values) {
        if (hash(it.first) % turns == turn) some.values.insert(it);
      }
      add_moving(sum(team, some), reader.terms, result.beacons);
    }
  }

  // The smallest flocks get room first.
  std::map<Key, Verdict> verdicts_of(const ByHost<TargetCounts>& all) {
    std::multimap<uint64_t, std::pair<Key, Verdict>> by_size;
    for (const auto& [destination, counts] : all.values) {
      if (const Verdict verdict = counts.judge(); !verdict.bars.empty())
        by_size.emplace(most_callers(counts, verdict), std::pair(destination, verdict));
    }
    std::map<Key, Verdict> verdicts;
    for (const auto& [size, it] : by_size) {
      if (size > room) {
        result.crowded_out.push_back({Kind::kBeacon, it.first});
      } else {
        room -= size;
        verdicts.insert(it);
      }
    }
    return verdicts;
  }
};

void BeaconSurvey::forget(std::span<const Key> destinations) {
  for (const Key destination : destinations) known_.erase(destination);
}

ByHost<TargetCounts> BeaconSurvey::count(const FibreReader& reader, CallerCounter& callers,
                                         std::span<const Key> destinations) {
  const size_t room = reader.terms.bytes_of_one_use() / sizeof(Timer);
  if (known_.size() > reader.terms.bytes_of_one_use() / kBytesOfKnown || kept_ >= room) *this = {};
  const std::atomic_ref kept(kept_);
  std::vector<Key> unknown;
  for_each_known(reader, destinations, [&](Key it, Index) {
    if (!known_.contains(it)) unknown.push_back(it);
  });
  auto readings =
      read<Reading>(reader, unknown, [&](const Bundle& bundle, const Fibre& it, Reading& sum) {
        const std::optional<Timer> timer = timer_of(it, reader.terms.bin_seconds);
        const uint64_t circle =
            reader.terms.circle_of_caller(bundle.source) == 0
                ? 0
                : reader.terms.circle_of_caller(bundle.source, bundle.host_of(it));
        (circle == 0 ? sum.of_circle_0 : sum.counts.by_circle[circle]).add(Calls::of(timer));
        timer ? ++sum.steady : sum.hopeless += callers.is_hopeless(it);
        if (!timer || sum.kept >= kMostKeptCallers || kept >= room) return;
        ++kept;
        ++sum.kept;
        sum.flocks.by_port[bundle.port_of(it)].push_back(*caller_of(bundle, it, reader.terms, 0));
      });
  for_each_known(reader, unknown, [&](Key it, Index index) {
    Reading& reading = readings.values[it];
    callers.correct(index, reading.steady, reading.hopeless);
    known_[it] = {std::move(reading.counts), std::move(reading.flocks),
                  reading.kept == reading.steady};
  });
  ByHost<TargetCounts> mine;
  for_each_known(reader, destinations,
                 [&](Key it, Index) { mine.values[it] = known_.at(it).counts; });
  return mine;
}

// A destination that was not read is crowded, or has no fibre here.
ByHost<Flocks> BeaconSurvey::gather(const FibreReader& reader, const CallerCounter& callers,
                                    const std::map<Key, Verdict>& verdicts) {
  std::vector<Key> stale;
  for (const auto& [destination, verdict] : verdicts) {
    const auto known = known_.find(destination);
    if (known != known_.end() && !known->second.has_all_steady &&
        std::exchange(known->second.verdict, verdict) != verdict)
      stale.push_back(destination);
  }
  auto fresh =
      read<Flocks>(reader, stale, [&](const Bundle& bundle, const Fibre& it, Flocks& flocks) {
        const double bar =
            verdicts.at(bundle.host_of(it))
                .bar_of(reader.terms.circle_of_caller(bundle.source, bundle.host_of(it)));
        if (std::optional<Timer> timer = caller_of(bundle, it, reader.terms, bar))
          flocks.by_port[bundle.port_of(it)].push_back(*std::move(timer));
      });
  for (const Key destination : stale)
    known_.at(destination).flocks = std::move(fresh.values[destination]);
  ByHost<Flocks> mine;
  for (const Key destination : std::views::keys(verdicts)) {
    if (known_.contains(destination)) {
      Flocks& flocks = mine.values[destination] = known_.at(destination).flocks;
      const auto is_below_bar = [&](const Timer& it) {
        return it.bits < verdicts.at(destination)
                             .bar_of(reader.terms.circle_of_caller(it.caller.source, destination));
      };
      for (std::vector<Timer>& it : std::views::values(flocks.by_port))
        std::erase_if(it, is_below_bar);
      std::erase_if(flocks.by_port, [](const auto& it) { return it.second.empty(); });
    } else if (callers.sure().values.contains(destination)) {
      mine.values[destination] = callers.sure().values.at(destination);
    }
  }
  // Threads find them in any order, and a message should differ little from the last survey's.
  for (Flocks& flocks : std::views::values(mine.values)) {
    for (std::vector<Timer>& timers : std::views::values(flocks.by_port))
      std::ranges::sort(timers, {}, [](const Timer& it) { return it.caller.source; });
  }
  return mine;
}

// Collective. Returns whether the root has any destinations left.
bool BeaconSurvey::judge_turn(Run& run) {
  ByHost<TargetCounts> counts;
  Turn turn;
  for (size_t i = 0; i < kPolicy.most_targets && !run.unsettled.empty(); ++i) {
    const auto it = run.unsettled.extract(run.unsettled.begin());
    if (const std::optional<Calls>& calls = it.mapped()) {
      counts.values[it.key()] = {{{0, *calls}}};
    } else {
      turn.hosts.push_back(run.result.read.emplace_back(it.key()));
    }
  }
  turn.left = run.unsettled.size();
  turn = run.team.agree(turn);
  counts.add(sum(run.team, count(run.reader, run.callers, turn.hosts)));
  const std::pair own(run.verdicts_of(counts),
                      run.are_estimates_current ? lonely_among(counts) : Lonely());
  auto [verdicts, lonely] = run.team.agree(own);
  run.lonely.merge(lonely);
  for (auto& [destination, flocks] :
       sum(run.team, gather(run.reader, run.callers, verdicts)).values) {
    const Verdict& verdict = verdicts.at(destination);
    for (auto& [port, timers] : flocks.by_port) {
      Beacon& beacon = run.result.beacons.emplace_back(Beacon{destination, port, verdict.is_rare});
      for (Timer& timer : timers) {
        const double bar =
            verdict.bar_of(run.reader.terms.circle_of_caller(timer.caller.source, destination));
        if (timer.bits >= bar) beacon.members.push_back(Beacon::Member::of(std::move(timer), bar));
      }
    }
  }
  return turn.left > 0;
}

// The suspects go to the root in turns, so that no message is large.
BeaconSurvey::Result BeaconSurvey::judge(Team& team, const FibreReader& reader,
                                         CallerCounter& callers, Suspects suspects) {
  Run run{team, reader, callers, suspects.are_estimates_current};
  std::vector<Key>& waiting = suspects.own;
  for (const Addresses& tracks : std::views::values(suspects.moving.values)) {
    for (const Track& track : tracks.all) waiting.push_back(track.destination);
  }
  make_distinct(waiting);
  // Members suspect much the same ones. Each begins elsewhere, or a turn would get few in all.
  size_t own = kPolicy.most_estimated / team.size();
  if (waiting.size() > own)
    std::ranges::rotate(waiting, waiting.begin() + waiting.size() * team.seat() / team.size());
  bool has_any = false;
  for (bool is_last = false; !is_last;) {
    const Turn turn = take_turn(team, waiting, own, std::exchange(suspects.listed, {}));
    std::erase_if(waiting, [&](Key it) { return std::ranges::binary_search(turn.hosts, it); });
    if (!turn.hosts.empty()) run.estimate(turn.hosts);
    has_any |= !turn.hosts.empty();
    is_last = turn.left == 0;
    if (!is_last) own = kPolicy.most_estimated * waiting.size() / turn.left + 1;
  }
  while (has_any) has_any = judge_turn(run);
  if (suspects.are_estimates_current) run.add_moving_in_turns(std::move(suspects.moving));
  return std::move(run.result);
}

std::set<Key> put_off_doubtful(Team& team, const FibreReader& reader,
                               std::vector<Beacon>& beacons) {
  const std::set<Ray> rays = team.agree(rays_across_hosts(beacons));
  if (rays.empty()) return {};
  std::vector<Key> sources;
  std::ranges::transform(rays, std::back_inserter(sources), &Ray::source);
  const tensor::LabelSet wanted = reader.set_of(kSrc, sources);
  std::vector<RayWidths> by_slot(thread_count());
  parallel_for(reader.store.tiles().size(), [&](size_t i, int slot) {
    reader.read(i, &wanted, [&](const Bundle& bundle) {
      for (const Fibre& fibre : bundle.fibres) {
        if (!timer_of(fibre, reader.terms.bin_seconds)) continue;
        for (const Ray& ray :
             rays_of(bundle.source, bundle.host_of(fibre), bundle.port_of(fibre))) {
          if (rays.contains(ray)) ++by_slot[slot].widths[ray];
        }
      }
    });
  });
  RayWidths mine;
  for (const RayWidths& part : by_slot) mine.add(part);
  return drop_doubtful(sum(team, mine), beacons);
}

}  // namespace tidecp::findings

#include "findings/deep_survey.h"

#include "base/parallel.h"
#include "findings/caller_counter.h"
#include "findings/clues.h"
#include "findings/moving.h"
#include "findings/policy.h"
#include "findings/scan_survey.h"
#include "findings/sites.h"
#include "findings/sweeps.h"

namespace tidecp::findings {
namespace {

using flows::kDst;
using flows::kSrc;
using tensor::Index;

// Calls visit(fibre) for the fibres whose source is not known to be good.
template <class Visit>
void for_each_doubtful(const tensor::Tile& tile, tensor::Selection selection,
                       const tensor::Labels& sources, const Terms& terms, Visit visit) {
  std::optional<Index> source;
  bool is_good = false;
  for_each_fibre(tile, sources, selection, [&](const Fibre& fibre) {
    if (!terms.known_good.hosts().empty() && std::exchange(source, fibre.src) != fibre.src)
      is_good = terms.known_good.hosts().contains(sources[fibre.src]);
    if (!is_good) visit(fibre);
    return true;
  });
}

struct Counted {
  Scans scans;
  std::map<Key, Clues> clues;  // By source. The root has those of the sources that span tiles.
};

// Counts the callers of every destination too.
Counted count_everything(Team& team, const tensor::CellStore& store,
                         std::span<const tensor::Labels> labels, const Terms& terms,
                         CallerCounter& callers) {
  Crowds crowds;
  crowds.update(labels[kDst]);
  BusyHosts busy;
  busy.update(store, {}, terms.known_good.hosts());
  ScanSurvey scans(store, labels, busy, terms);
  std::vector<std::map<Key, Clues>> clues(store.tiles().size());
  std::vector<ByHost<Tracks>> split(store.tiles().size());
  parallel_for(store.tiles().size(), [&](size_t i, int /*slot*/) {
    const tensor::Tile& tile = store.tiles()[i];
    Screen screen(labels, tile.nonzeros(), crowds);
    ClueFinder finder(labels, busy, terms);
    CallerCounter::Intake intake(callers);
    std::optional<Index> source;
    const auto finish = [&] {
      if (!source) return;
      scans.add(i, *source, screen.finish());
      const Key key = labels[kSrc][*source];
      if (const double share = Part{key, *source, {&tile}}.share(); share < 1) {
        split[i].values[key] = finder.take_tracks(share);
      } else if (Clues own = finder.take_clues(); !own.empty()) {
        clues[i][key] = std::move(own);
      }
    };
    for_each_doubtful(tile, {}, labels[kSrc], terms, [&](const Fibre& fibre) {
      if (fibre.src != source) finish();
      source = fibre.src;
      screen.add(fibre);
      finder.add(fibre);
      intake.add(fibre);
    });
    finish();
  });
  Counted counted{scans.finish(team).scans};
  ByHost<Tracks> mine;
  for (const ByHost<Tracks>& of_tile : split) mine.add(of_tile);
  for (const auto& [source, tracks] : sum(team, mine).values)
    counted.clues[source] = clues_of(source, tracks, terms);
  for (std::map<Key, Clues>& of_tile : clues) counted.clues.merge(of_tile);
  return counted;
}

// Most destinations prove popular within the first tiles, and later tiles then pass over them.
void count_unpopular(const tensor::CellStore& store, const tensor::Labels& sources,
                     const Terms& terms, tensor::LabelSet& popular, CallerCounter& callers) {
  const size_t tiles = store.tiles().size();
  for (size_t first = 0, end = 0; first < tiles; first = end) {
    end = std::min(std::max(2 * first, tiles / 8 + 1), tiles);
    tensor::LabelSet unpopular = popular;
    for (uint32_t& word : unpopular.words) word = ~word;
    parallel_for(end - first, [&](size_t i, int /*slot*/) {
      CallerCounter::Intake intake(callers);
      for_each_doubtful(store.tiles()[first + i], {kDst, &unpopular}, sources, terms,
                        [&](const Fibre& fibre) { intake.add(fibre); });
    });
    callers.mark_popular(popular);
  }
}

// Reads the cells of a few destinations again, for their steady callers. It borrows its fields.
struct FlockReader {
  const tensor::CellStore& store;
  std::span<const tensor::Labels> labels;
  const Terms& terms;
  const CallerCounter& callers;
  const tensor::LabelSet& passed_over;

  // Calls visit(fibre, sum) for the fibres to those of the destinations that `wants` them read.
  template <class Sum, class Wants, class Visit>
  ByHost<Sum> read(std::span<const Key> destinations, Wants wants, Visit visit) const {
    tensor::LabelSet wanted(labels[kDst].size());
    bool wants_any = false;
    for (const Index index : store.indexes_of(kDst, destinations)) {
      if (index >= labels[kDst].size() || !wants(index)) continue;
      wanted.insert(index);
      wants_any = true;
    }
    std::vector<ByHost<Sum>> by_tile(wants_any ? store.tiles().size() : 0);
    parallel_for(by_tile.size(), [&](size_t i, int /*slot*/) {
      for_each_doubtful(
          store.tiles()[i], {kDst, &wanted}, labels[kSrc], terms,
          [&](const Fibre& it) { visit(it, by_tile[i].values[labels[kDst][it.dst]]); });
    });
    ByHost<Sum> all;
    for (const ByHost<Sum>& part : by_tile) all.add(part);
    return all;
  }

  ByHost<TargetCounts> count(std::span<const Key> destinations) const {
    ByHost<TargetCounts> plain;
    const auto wants = [&](Index it) {
      const bool is_passed = passed_over.contains(it);
      if (!is_passed && (callers.has_sited_callers(it) || callers.calls(it).steady > 0))
        return true;
      plain.values[labels[kDst][it]] = {{{0, callers.calls(it)}}, is_passed};
      return false;
    };
    plain.add(read<TargetCounts>(destinations, wants, [&](const Fibre& it, TargetCounts& counts) {
      counts.by_circle[circle_of(labels[kSrc][it.src], labels[kDst][it.dst])].add(
          Calls::of(timer_of(it, labels[flows::kHour], terms.bin_seconds)));
    }));
    return plain;
  }

  ByHost<Flocks> gather(const std::map<Key, Verdict>& verdicts) const {
    const auto keys = std::views::keys(verdicts);
    const auto wants = [&](Index it) { return callers.calls(it).steady > 0; };
    const std::vector destinations(keys.begin(), keys.end());
    return read<Flocks>(destinations, wants, [&](const Fibre& fibre, Flocks& flocks) {
      const Beats beats = beats_of(fibre, labels[flows::kHour]);
      std::optional<Timer> timer = timer_of(beats, terms.bin_seconds);
      const Key source = labels[kSrc][fibre.src];
      const Key destination = labels[kDst][fibre.dst];
      const Key port = labels[flows::kPort][fibre.port];
      if (!timer || !verdicts.at(destination).admits(circle_of(source, destination), *timer))
        return;
      timer->caller.source = source;
      timer->caller.bins = bins_of(beats, terms.bin_seconds);
      timer->caller.is_probe = is_probe(beats, port, terms.retained_bins);
      flocks.by_port[port].push_back(*std::move(timer));
    });
  }
};

using Lonely = std::set<std::pair<Key, uint64_t>>;  // Destinations, each with a circle.

// Puts each moving timer in the place of those of its fibres.
void add_moving(ByHost<Tracks> candidates, const Lonely& lonely, const Terms& terms,
                std::vector<Beacon>& beacons) {
  std::map<std::pair<Key, Key>, size_t> places;
  for (const Beacon& it : beacons)
    places.emplace(std::pair(it.destination, it.port), places.size());
  for (auto& [source, tracks] : candidates.values) {
    std::erase_if(tracks.all, [&](const Track& it) {
      return !lonely.contains({it.destination, circle_of(source, it.destination)}) ||
             terms.known_good.excuses_call(source, it.destination, it.port);
    });
    for (auto& [destinations, port, timer] : moving_timers(source, tracks.all, terms.bin_seconds)) {
      for (const Key destination : destinations) {
        if (!places.contains({destination, port})) continue;
        std::erase_if(beacons[places.at({destination, port})].members,
                      [&](const Beacon::Member& it) { return it.caller.source == source; });
      }
      const auto [place, is_new] = places.try_emplace({destinations.front(), port}, beacons.size());
      if (is_new) beacons.push_back({destinations.front(), port, true});
      Beacon& beacon = beacons[place->second];
      beacon.members.push_back(Beacon::Member::of(std::move(timer), 0));
      std::vector<Key>& others = beacon.other_destinations;
      others.insert(others.end(), destinations.begin() + 1, destinations.end());
      make_distinct(others);
    }
  }
}

// The suspects go to the root in turns, so that no message is large. It judges their counts, and
// then gets the callers that meet the rule.
std::vector<Beacon> gather_beacons(Team& team, const FlockReader& reader, std::set<Key> listed,
                                   const std::map<Key, Clues>& clues, Scope& scope) {
  std::vector<Beacon> beacons;
  std::vector<Key> waiting = reader.callers.suspects();
  ByHost<Tracks> moving;
  for (const auto& [source, own] : clues) {
    if (!own.moving.empty()) moving.values[source] = {own.moving};
    for (const Track& track : own.moving) waiting.push_back(track.destination);
  }
  make_distinct(waiting);
  Lonely lonely;
  for (bool is_last = false; !is_last;) {
    Turn turn = take_turn(team, waiting, kPolicy.most_targets, std::exchange(listed, {}));
    is_last = turn.is_last;
    std::erase_if(waiting, [&](Key it) { return std::ranges::binary_search(turn.hosts, it); });
    std::map<Key, Verdict> verdicts;
    for (const auto& [destination, counts] : sum(team, reader.count(turn.hosts)).values) {
      if (counts.passed_over) {
        scope.passed_over.push_back(destination);
        continue;
      }
      if (Verdict verdict = counts.judge(); !verdict.bars.empty())
        verdicts.emplace(destination, std::move(verdict));
      for (const auto& [circle, calls] : counts.by_circle) {
        if (calls.steady + calls.strangers <= kPolicy.most_fibres_of_address)
          lonely.emplace(destination, circle);
      }
    }
    verdicts = team.agree(verdicts);
    if (verdicts.empty()) continue;
    for (auto& [destination, flocks] : sum(team, reader.gather(verdicts)).values) {
      for (auto& [port, callers] : flocks.by_port) {
        const Verdict& verdict = verdicts.at(destination);
        Beacon& beacon = beacons.emplace_back(Beacon{destination, port, verdict.is_rare});
        for (Timer& timer : callers) {
          const double bar = verdict.bars.at(circle_of(timer.caller.source, destination));
          beacon.members.push_back(Beacon::Member::of(std::move(timer), bar));
        }
      }
    }
  }
  add_moving(sum(team, moving), lonely, reader.terms, beacons);
  std::ranges::sort(scope.passed_over);
  return beacons;
}

// Collective. The steady fibres of the root's rays, to whatever destination.
RayWidths count_steady(Team& team, const tensor::CellStore& store,
                       std::span<const tensor::Labels> labels, const Terms& terms,
                       const std::set<Ray>& of_root) {
  const std::set<Ray> rays = team.agree(of_root);
  if (rays.empty()) return {};
  std::vector<Key> sources;
  sources.reserve(rays.size());
  for (const Ray& ray : rays) sources.push_back(ray.source);
  make_distinct(sources);
  tensor::LabelSet wanted(labels[kSrc].size());
  for (const Index index : store.indexes_of(kSrc, sources)) {
    if (index < labels[kSrc].size()) wanted.insert(index);
  }
  std::vector<RayWidths> by_tile(store.tiles().size());
  parallel_for(by_tile.size(), [&](size_t i, int /*slot*/) {
    for_each_fibre(store.tiles()[i], labels[kSrc], {kSrc, &wanted}, [&](const Fibre& fibre) {
      if (!timer_of(fibre, labels[flows::kHour], terms.bin_seconds)) return true;
      for (const Ray& ray : rays_of(labels[kSrc][fibre.src], labels[kDst][fibre.dst],
                                    labels[flows::kPort][fibre.port])) {
        if (rays.contains(ray)) ++by_tile[i].widths[ray];
      }
      return true;
    });
  });
  RayWidths mine;
  for (const RayWidths& part : by_tile) mine.add(part);
  return sum(team, mine);
}

// Collective. A survey of beacons has not seen the fibres to popular destinations, and those may
// show a caller to be a monitor. So it leaves such callers, and the listed beacons that have one,
// to a full survey.
void put_off_doubtful(Team& team, const tensor::CellStore& store,
                      std::span<const tensor::Labels> labels, const Terms& terms,
                      const std::set<Key>& listed, std::vector<Beacon>& beacons, Scope& scope) {
  const RayWidths widths = count_steady(team, store, labels, terms, rays_across_hosts(beacons));
  for (const Key destination : drop_callers_on(widths, beacons)) {
    if (listed.contains(destination)) scope.passed_over.push_back(destination);
  }
  make_distinct(scope.passed_over);
  std::erase_if(beacons, [&](const Beacon& it) {
    return std::ranges::binary_search(scope.passed_over, it.destination);
  });
}

}  // namespace

Surveyed DeepSurveyor::survey(Team& team, Depth depth, const tensor::CellStore& store,
                              const Book& book, const Terms& terms) {
  const std::vector<tensor::Labels> labels = store.labels();
  // A full survey passes over nothing, and learns anew which destinations are popular.
  if (depth == Depth::kFull || !labels[kDst].agrees_with(destinations_)) popular_ = {};
  destinations_ = labels[kDst];
  popular_.words.resize(destinations_.size() / 32 + 1);
  CallerCounter callers(store, labels, terms.bin_seconds);
  Surveyed surveyed;
  std::map<Key, Clues> clues;
  std::vector<const Packed*> scans;
  if (depth == Depth::kFull) {
    auto [all, found_clues] = count_everything(team, store, labels, terms, callers);
    clues = std::move(found_clues);
    surveyed = {.findings = std::move(all.found), .crowded_out = std::move(all.crowded_out)};
    for (const Packed& scan : surveyed.findings) scans.push_back(&scan);
  } else {
    surveyed.scope.sources.emplace();
    count_unpopular(store, labels[kSrc], terms, popular_, callers);
    for (const Packed& it : book.current()) {
      if (is_of_one_source(it.kind)) scans.push_back(&it);
      if (it.kind != Kind::kBeacon) continue;
      if (const std::vector<Key> addresses = it.shortened().unpack().dst; addresses.size() > 1)
        std::ranges::copy(addresses, std::back_inserter(surveyed.scope.passed_over));
    }
  }
  const std::set<Key> listed = listed_hosts(book, true);
  std::vector<Beacon> beacons = gather_beacons(team, {store, labels, terms, callers, popular_},
                                               listed, clues, surveyed.scope);
  if (depth == Depth::kFull) callers.mark_popular(popular_);
  drop_sweeps(beacons, scans);
  // Only now, since a monitor's polls of a known-good host show that it is one.
  for (Beacon& beacon : beacons) {
    std::erase_if(beacon.members, [&](const Beacon::Member& it) {
      return terms.known_good.excuses_call(it.caller.source, beacon.destination, beacon.port);
    });
  }
  std::erase_if(beacons, [](const Beacon& it) { return it.members.empty(); });
  if (depth == Depth::kBeacons)
    put_off_doubtful(team, store, labels, terms, listed, beacons, surveyed.scope);
  weigh_crowds(beacons);
  if (depth == Depth::kFull) {
    std::vector<const Shares*> shares;
    for (const Clues& it : std::views::values(clues)) shares.push_back(&it.shares);
    std::ranges::move(distributed_scans(team, shares), std::back_inserter(surveyed.findings));
  }
  for (Beacon& it : beacons)
    surveyed.findings.push_back(Packed::of(describe(std::move(it), terms.bin_seconds)));
  return surveyed;
}

}  // namespace tidecp::findings

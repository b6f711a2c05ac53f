#include "findings/deep_survey.h"

#include "base/parallel.h"
#include "findings/caller_counter.h"
#include "findings/pace.h"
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

// Counts the callers of every destination, and returns the scans.
Scans count_everything(Team& team, const tensor::CellStore& store,
                       std::span<const tensor::Labels> labels, const Terms& terms,
                       CallerCounter& callers) {
  Crowds crowds;
  crowds.update(labels[kDst]);
  BusyHosts busy;
  busy.update(store, {}, terms.known_good.hosts());
  ScanSurvey scans(store, labels, busy, terms);
  parallel_for(store.tiles().size(), [&](size_t i, int /*slot*/) {
    const tensor::Tile& tile = store.tiles()[i];
    Screen screen(labels, tile.nonzeros(), crowds);
    CallerCounter::Intake intake(callers);
    std::optional<Index> source;
    const auto finish = [&] {
      if (source) scans.add(i, *source, screen.finish());
    };
    for_each_doubtful(tile, {}, labels[kSrc], terms, [&](const Fibre& fibre) {
      if (fibre.src != source) finish();
      source = fibre.src;
      screen.add(fibre);
      intake.add(fibre);
    });
    finish();
  });
  return scans.finish(team).scans;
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
  uint64_t bin_seconds;

  KeySet bins_of(const Fibre& fibre) const {
    std::vector<Key> bins;
    bins.reserve(fibre.cells.size());
    for (const Fibre::Cell& it : fibre.cells)
      bins.push_back({0, labels[flows::kHour][it.bin].low / bin_seconds});
    make_distinct(bins);
    return KeySet::of(bins);
  }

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
      if (!is_passed && callers.has_sited_callers(it)) return true;
      plain.values[labels[kDst][it]] = {{{0, callers.calls(it)}}, is_passed};
      return false;
    };
    plain.add(read<TargetCounts>(destinations, wants, [&](const Fibre& it, TargetCounts& counts) {
      const std::optional<Caller> caller = steadiness(it, labels[flows::kHour]);
      counts.by_circle[circle_of(labels[kSrc][it.src], labels[kDst][it.dst])].add(
          {caller ? 1U : 0U, caller ? 0U : 1U, caller && is_lasting(*caller)});
    }));
    return plain;
  }

  ByHost<Flocks> gather(const std::map<Key, Verdict>& verdicts) const {
    const auto keys = std::views::keys(verdicts);
    const auto wants = [&](Index it) { return callers.calls(it).steady > 0; };
    const std::vector destinations(keys.begin(), keys.end());
    return read<Flocks>(destinations, wants, [&](const Fibre& fibre, Flocks& flocks) {
      std::optional<Caller> caller = steadiness(fibre, labels[flows::kHour]);
      if (!caller) return;
      const Key destination = labels[kDst][fibre.dst];
      const Key port = labels[flows::kPort][fibre.port];
      caller->source = labels[kSrc][fibre.src];
      if (!is_lasting(*caller) &&
          !verdicts.at(destination).circles.contains(circle_of(caller->source, destination))) {
        return;
      }
      caller->bins = bins_of(fibre);
      caller->is_probe = is_probe(fibre, port, labels[flows::kHour], terms.retained_bins);
      flocks.by_port[port].push_back(*std::move(caller));
    });
  }
};

// The suspects go to the root in turns, so that no message is large. It judges their counts, and
// then gets the callers that meet the rule.
std::vector<Beacon> gather_beacons(Team& team, const FlockReader& reader, std::set<Key> listed,
                                   Scope& scope) {
  std::vector<Beacon> beacons;
  std::vector<Key> waiting = reader.callers.suspects();
  for (bool is_last = false; !is_last;) {
    Turn turn = take_turn(team, waiting, kPolicy.most_targets, std::exchange(listed, {}));
    is_last = turn.is_last;
    std::erase_if(waiting, [&](Key it) { return std::ranges::binary_search(turn.hosts, it); });
    std::map<Key, Verdict> verdicts;
    for (const auto& [destination, counts] : sum(team, reader.count(turn.hosts)).values) {
      if (counts.passed_over) {
        scope.passed_over.push_back(destination);
      } else if (std::optional<Verdict> verdict = counts.judge()) {
        verdicts.emplace(destination, *std::move(verdict));
      }
    }
    verdicts = team.agree(verdicts);
    if (verdicts.empty()) continue;
    for (auto& [destination, flocks] : sum(team, reader.gather(verdicts)).values) {
      for (auto& [port, callers] : flocks.by_port)
        beacons.push_back(
            {destination, port, verdicts.at(destination).is_rare, std::move(callers)});
    }
  }
  std::ranges::sort(scope.passed_over);
  return beacons;
}

// Collective. The steady fibres of the root's rays, to whatever destination.
RayWidths count_steady(Team& team, const tensor::CellStore& store,
                       std::span<const tensor::Labels> labels, const std::set<Ray>& of_root) {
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
      if (!steadiness(fibre, labels[flows::kHour])) return true;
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
                      std::span<const tensor::Labels> labels, const std::set<Key>& listed,
                      std::vector<Beacon>& beacons, Scope& scope) {
  const RayWidths widths = count_steady(team, store, labels, rays_across_hosts(beacons));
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
  CallerCounter callers(store, labels, bin_seconds_);
  Surveyed surveyed;
  std::vector<const Packed*> scans;
  if (depth == Depth::kFull) {
    Scans all = count_everything(team, store, labels, terms, callers);
    surveyed = {.findings = std::move(all.found), .crowded_out = std::move(all.crowded_out)};
    for (const Packed& scan : surveyed.findings) scans.push_back(&scan);
  } else {
    surveyed.scope.sources.emplace();
    count_unpopular(store, labels[kSrc], terms, popular_, callers);
    for (const Packed& it : book.current()) {
      if (it.kind != Kind::kBeacon) scans.push_back(&it);
    }
  }
  const std::set<Key> listed = listed_hosts(book, true);
  std::vector<Beacon> beacons = gather_beacons(
      team, {store, labels, terms, callers, popular_, bin_seconds_}, listed, surveyed.scope);
  if (depth == Depth::kFull) callers.mark_popular(popular_);
  drop_sweeps(beacons, scans);
  // Only now, since a monitor's polls of a known-good host show that it is one.
  for (Beacon& beacon : beacons) {
    std::erase_if(beacon.callers, [&](const Caller& it) {
      return terms.known_good.excuses_call(it.source, beacon.destination, beacon.port);
    });
  }
  std::erase_if(beacons, [](const Beacon& it) { return it.callers.empty(); });
  if (depth == Depth::kBeacons)
    put_off_doubtful(team, store, labels, listed, beacons, surveyed.scope);
  for (Beacon& it : beacons)
    surveyed.findings.push_back(Packed::of(describe(std::move(it), bin_seconds_)));
  return surveyed;
}

}  // namespace tidecp::findings

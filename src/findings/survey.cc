#include "findings/survey.h"

#include <ranges>

#include "base/parallel.h"
#include "findings/caller_counter.h"
#include "findings/policy.h"
#include "findings/scans.h"
#include "findings/source_counter.h"

namespace tidecp::findings {
namespace {

using tensor::Index;

// What some tiles tell the root. The reports of disjoint tiles add up.
struct Report {
  std::vector<Finding> scans;           // Of sources that lie in one tile.
  std::map<Key, SourceCounts> sources;  // Those that the root must judge.
  std::map<Key, TargetCounts> targets;

  void add_source(const tensor::Tile& tile, Key source, SourceCounts counts) {
    if (counts.abandoned || is_split(tile, source)) return sources[source].add(counts);
    std::ranges::move(find_scans(source, counts), std::back_inserter(scans));
  }

  void add(Report other) {
    std::ranges::move(other.scans, std::back_inserter(scans));
    for (const auto& [source, counts] : other.sources) sources[source].add(counts);
    for (const auto& [destination, counts] : other.targets) targets[destination].add(counts);
    if (scans.size() <= kPolicy.most_current) return;
    std::ranges::stable_sort(scans, std::greater(), &Finding::score);
    scans.resize(kPolicy.most_current);
  }
};

// The sum of every member's reports, on the root.
Report sum(Team& team, std::vector<Report> reports) {
  Report mine;
  for (Report& report : reports) mine.add(std::move(report));
  const Bytes all = team.reduce(wire::encode(mine), [](BytesView earlier, BytesView later) {
    auto report = wire::decode<Report>(earlier);
    report.add(wire::decode<Report>(later));
    return wire::encode(report);
  });
  return team.is_root() ? wire::decode<Report>(all) : Report();
}

// On every member, ascending: at most about `most` of all members' keys, the first of each.
std::vector<Key> pooled(Team& team, std::vector<Key> mine, size_t most) {
  mine.resize(std::min(mine.size(), std::max<size_t>(most / team.size(), 16)));
  std::set<Key> all;
  for (const std::vector<Key>& keys : team.gather(mine)) all.insert(keys.begin(), keys.end());
  return team.agree(std::vector(all.begin(), all.end()));
}

std::vector<Finding> scans_in(const Report& report) {
  std::vector<Finding> found = report.scans;
  for (const auto& [source, counts] : report.sources) {
    if (!counts.abandoned) std::ranges::move(find_scans(source, counts), std::back_inserter(found));
  }
  return found;
}

SourceCounts count_quickly(const tensor::Tile& tile, Index source, SourceCounter& counter) {
  uint64_t cells = 0;
  for_each_fibre(tile, source, [&](const Fibre& fibre) {
    if (fibre.src != source) return false;
    counter.add(fibre);
    cells += fibre.cells.size();
    return cells <= kPolicy.most_quickly_counted_cells;
  });
  if (cells <= kPolicy.most_quickly_counted_cells) return counter.finish();
  counter.abandon();
  return {.abandoned = true};
}

}  // namespace

Surveyed full_survey(Team& team, const tensor::CellStore& store, uint64_t bin_seconds) {
  const std::vector<tensor::Labels> labels = store.labels();
  const std::vector<tensor::Tile>& tiles = store.tiles();
  CallerCounter callers(labels, bin_seconds, tiles.size());
  Crowds crowds;
  crowds.update(labels[flows::kDst]);
  std::vector<Report> reports(tiles.size() + 1);
  parallel_for(tiles.size(), [&](size_t i, int /*slot*/) {
    SourceCounter counter(tiles[i], labels, tiles[i].nonzeros(), crowds);
    std::optional<Index> source;
    const auto finish = [&] {
      if (source) reports[i].add_source(tiles[i], labels[flows::kSrc][*source], counter.finish());
    };
    for_each_fibre(tiles[i], 0, [&](const Fibre& fibre) {
      if (fibre.src != source) finish();
      source = fibre.src;
      counter.add(fibre);
      callers.add(i, fibre);
      return true;
    });
    finish();
  });
  reports.back().targets =
      callers.count(pooled(team, callers.suspects(), 4 * kPolicy.most_current));
  const Report all = sum(team, std::move(reports));
  std::vector<Finding> found = scans_in(all);
  for (const auto& [destination, counts] : all.targets) {
    std::ranges::move(find_beacons(destination, counts, bin_seconds), std::back_inserter(found));
  }
  return {std::move(found)};
}

Surveyed quick_survey(Team& team, const tensor::CellStore& store, std::vector<Key> suspects,
                      Crowds& crowds) {
  // All members count each suspect, since any may hold a part of it.
  std::vector<Key> sources = pooled(team, std::move(suspects), kPolicy.most_tripped);
  if (sources.empty()) return {{}, sources};

  const std::vector<Index> indexes = store.indexes_of(flows::kSrc, sources);
  const std::vector<tensor::Labels> labels = store.labels();
  crowds.update(labels[flows::kDst]);
  std::vector<Report> reports(store.tiles().size());
  parallel_for(reports.size(), [&](size_t i, int /*slot*/) {
    const tensor::Tile& tile = store.tiles()[i];
    std::optional<SourceCounter> counter;
    for (size_t s = 0; s < sources.size(); ++s) {
      const Range slice = slice_of(sources[s]);
      if (indexes[s] == tensor::Dictionary::kAbsent || slice.last < tile.range.first ||
          slice.first > tile.range.last) {
        continue;
      }
      if (!counter) counter.emplace(tile, labels, kPolicy.most_quickly_counted_cells, crowds);
      reports[i].add_source(tile, sources[s], count_quickly(tile, indexes[s], *counter));
    }
  });

  const Report all = sum(team, std::move(reports));
  std::vector<Key> too_large;
  for (const auto& [source, counts] : all.sources) {
    if (counts.abandoned) too_large.push_back(source);
  }
  too_large = team.agree(too_large);
  std::erase_if(sources, [&](Key it) { return std::ranges::binary_search(too_large, it); });
  return {scans_in(all), std::move(sources), std::move(too_large)};
}

}  // namespace tidecp::findings

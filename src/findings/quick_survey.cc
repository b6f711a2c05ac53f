#include "findings/quick_survey.h"

#include "base/parallel.h"
#include "findings/policy.h"
#include "findings/source_counter.h"

namespace tidecp::findings {
namespace {

using flows::kSrc;
using tensor::Index;

SourceCounts count_quickly(const tensor::Runs& runs, Index source, SourceCounter& counter) {
  uint64_t cells = 0;
  for_each_fibre(runs, source, [&](const Fibre& fibre) {
    counter.add(fibre);
    cells += fibre.cells.size();
    return cells <= kPolicy.most_quickly_counted_cells;
  });
  if (cells <= kPolicy.most_quickly_counted_cells) return counter.finish();
  counter.abandon();
  return {.abandoned = true};
}

// The later survey has the last word on the sources that it counted.
Surveyed updated(Surveyed deep, Surveyed quick) {
  std::erase_if(deep.findings, [&](const Finding& it) { return quick.scope.contains(it); });
  std::ranges::move(quick.findings, std::back_inserter(deep.findings));
  if (!deep.scope.is_full()) deep.scope.sources = std::move(quick.scope.sources);
  return deep;
}

}  // namespace

void QuickSurveyor::enqueue(std::span<const Key> suspects) {
  const absl::flat_hash_set<Key> known(waiting_.begin(), waiting_.end());
  for (const Key source : suspects) {
    if (waiting_.size() < kPolicy.most_waiting && !known.contains(source))
      waiting_.push_back(source);
  }
}

std::vector<Report> QuickSurveyor::count(const tensor::CellStore& store,
                                         std::span<const Key> sources) {
  if (sources.empty()) return {};
  const std::vector<Index> indexes = store.indexes_of(kSrc, sources);
  const std::vector<tensor::Labels> labels = store.labels();
  std::vector<Report> by_tile(store.tiles().size());
  parallel_for(store.tiles().size(), [&](size_t i, int /*slot*/) {
    const tensor::Tile& tile = store.tiles()[i];
    std::optional<SourceCounter> counter;
    for (size_t s = 0; s < sources.size(); ++s) {
      const Range slice = slice_of(sources[s]);
      if (indexes[s] == tensor::Dictionary::kAbsent || slice.last < tile.range.first ||
          slice.first > tile.range.last) {
        continue;
      }
      if (!counter)
        counter.emplace(tile, labels, kPolicy.most_quickly_counted_cells, tripwire_.crowds(),
                        tripwire_.busy());
      by_tile[i].add_source(tile, sources[s], count_quickly(tile.runs(), indexes[s], *counter));
    }
  });
  return by_tile;
}

Surveyed QuickSurveyor::survey(Team& team, const tensor::CellStore& store,
                               const tensor::Cells& changes, const Book& book,
                               std::optional<Surveyed> deep) {
  enqueue(tripwire_.watch(changes, store));
  // All members count each suspect, since any may hold a part of it.
  Turn turn = take_turn(team, waiting_, kPolicy.most_tripped,
                        deep ? listed_hosts(book, false) : std::set<Key>());
  has_suspects_left_ = !turn.is_last;
  const Report all = sum(team, count(store, turn.hosts));

  std::vector<Key> too_large;
  for (const auto& [source, counts] : all.sources) {
    if (counts.abandoned) too_large.push_back(source);
  }
  tripwire_.ignore(team.agree(too_large));
  std::erase_if(turn.hosts, [&](Key it) { return std::ranges::binary_search(too_large, it); });
  Surveyed quick{all.all_scans(), {.sources = std::move(turn.hosts), .beacons = false}};
  return deep ? updated(*std::move(deep), std::move(quick)) : quick;
}

}  // namespace tidecp::findings

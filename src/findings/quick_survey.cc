#include "findings/quick_survey.h"

#include "base/parallel.h"
#include "findings/policy.h"

namespace tidecp::findings {
namespace {

using flows::kSrc;
using tensor::Index;

// Returns false if the source is too large.
bool screen_quickly(const tensor::Runs& runs, Index source, Screen& screen) {
  uint64_t cells = 0;
  for_each_fibre(runs, source, [&](const Fibre& fibre) {
    screen.add(fibre);
    cells += fibre.cells.size();
    return cells <= kPolicy.most_quickly_counted_cells;
  });
  return cells <= kPolicy.most_quickly_counted_cells;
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

ScanSurvey::Result QuickSurveyor::count(Team& team, const tensor::CellStore& store,
                                        std::span<const Key> sources, const Terms& terms) {
  if (sources.empty() && !terms.is_mixed) return {};
  const std::vector<Index> indexes = store.indexes_of(kSrc, sources);
  const std::vector<tensor::Labels> labels = store.labels();
  ScanSurvey scans(store, labels, tripwire_.busy(), terms);
  parallel_for(store.tiles().size(), [&](size_t i, int /*slot*/) {
    const tensor::Tile& tile = store.tiles()[i];
    std::optional<Screen> screen;
    for (size_t s = 0; s < sources.size(); ++s) {
      const Range slice = slice_of(sources[s]);
      if (indexes[s] == tensor::Dictionary::kAbsent || slice.last < tile.range.first ||
          slice.first > tile.range.last || terms.known_good.contains(sources[s])) {
        continue;
      }
      if (!screen) screen.emplace(labels, kPolicy.most_quickly_counted_cells, tripwire_.crowds());
      const bool is_done = screen_quickly(tile.runs(), indexes[s], *screen);
      const Screen::Result screened = screen->finish();
      if (screened.fibres > 0) scans.add(i, indexes[s], screened, !is_done);
    }
  });
  return scans.finish(team);
}

Surveyed QuickSurveyor::survey(Team& team, const tensor::CellStore& store,
                               const tensor::Cells& changes, const Book& book,
                               std::optional<Surveyed> deep, const Terms& terms) {
  enqueue(tripwire_.watch(changes, store, terms.known_good));
  // All members count each suspect, since any may hold a part of it.
  Turn turn = take_turn(team, waiting_, kPolicy.most_tripped,
                        deep ? listed_hosts(book, false) : std::set<Key>());
  has_suspects_left_ = !turn.is_last;
  ScanSurvey::Result counted = count(team, store, turn.hosts, terms);

  const std::vector<Key>& too_large = counted.abandoned;
  tripwire_.ignore(team.agree(too_large));
  std::erase_if(turn.hosts, [&](Key it) { return std::ranges::binary_search(too_large, it); });
  Surveyed quick{std::move(counted.scans), {.sources = std::move(turn.hosts), .beacons = false}};
  return deep ? updated(*std::move(deep), std::move(quick)) : quick;
}

}  // namespace tidecp::findings

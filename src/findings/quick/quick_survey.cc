#include "findings/quick/quick_survey.h"

#include "base/parallel.h"
#include "findings/policy.h"
#include "findings/survey/held.h"

namespace tidecp::findings {
namespace {

using flows::kSrc;
using tensor::Index;

// Returns false if the source is too large.
bool screen_quickly(const FibreReader& reader, size_t tile, Index source, Screen& screen) {
  const Key key = reader.labels[kSrc][source];
  const double most = std::max<double>(
      share_of(key, reader.store.tiles()[tile].range) * kPolicy.most_quickly_counted_cells,
      kPolicy.least_quickly_counted_cells);
  if (reader.sealed_cells(tile, key) > most) return false;
  uint64_t cells = 0;
  reader.read_source(tile, source, {}, [&](const Fibre& fibre) {
    screen.add(fibre);
    cells += fibre.cells.size();
    return cells <= most;
  });
  return cells <= most;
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
  if (sources.empty()) return {};
  const std::vector<Index> indexes = store.indexes_of(kSrc, sources);
  const FibreReader reader(store, terms);
  const SourceCounter counter(reader, tripwire_.busy());
  std::vector<ScanSurvey::Finds> by_tile(store.tiles().size());
  parallel_for(store.tiles().size(), [&](size_t i, int /*slot*/) {
    const tensor::Tile& tile = store.tiles()[i];
    std::optional<Screen> screen;
    for (size_t s = 0; s < sources.size(); ++s) {
      const Range slice = slice_of(sources[s]);
      if (indexes[s] == tensor::Dictionary::kAbsent || slice.last < tile.range.first ||
          slice.first > tile.range.last || terms.known_good.hosts().contains(sources[s])) {
        continue;
      }
      if (!screen)
        screen.emplace(reader.labels, kPolicy.most_quickly_counted_cells, tripwire_.crowds());
      const bool is_done = screen_quickly(reader, i, indexes[s], *screen);
      const Screen::Result screened = screen->finish();
      if (screened.fibres > 0 || !is_done)
        by_tile[i].add(counter, i, tile.range, indexes[s], screened, !is_done);
    }
  });
  ScanSurvey scans;
  for (ScanSurvey::Finds& finds : by_tile) scans.add(std::move(finds));
  return scans.finish(team, counter);
}

std::set<Key> QuickSurveyor::take_listed(const Book& book) {
  const std::set<Key> listed = listed_hosts(book, false);
  std::set<Key> taken;
  for (auto it = listed.upper_bound(last_recounted_);
       taken.size() < std::min(listed.size(), kPolicy.most_recounted); ++it) {
    if (it == listed.end()) it = listed.begin();
    taken.insert(last_recounted_ = *it);
  }
  return taken;
}

Surveyed QuickSurveyor::survey(Team& team, const tensor::CellStore& store,
                               const tensor::Cells& changes, const Book& book,
                               std::optional<Surveyed> deep, const Terms& terms) {
  watch(changes, store, terms);
  const bool recounts = team.is_root() && deep && !deep->scope.is_full();
  // All members count each suspect, since any may hold a part of it.
  Turn turn = take_turn(team, waiting_, kPolicy.most_tripped,
                        recounts ? take_listed(book) : std::set<Key>());
  has_suspects_left_ = !turn.is_last;
  ScanSurvey::Result counted = count(team, store, turn.hosts, terms);

  const std::vector<Key>& too_large = counted.abandoned;
  tripwire_.ignore(team.agree(too_large));
  const bool has_counted = !turn.hosts.empty();
  std::erase_if(turn.hosts, [&](Key it) { return std::ranges::binary_search(too_large, it); });
  last_counted_ = turn.hosts;
  Scope scope{.sources = std::move(turn.hosts)};
  if (has_counted) {
    Recounts none;
    hold_scans(team, {FibreReader(store, terms), tripwire_.busy()}, book, scope, counted.scans,
               none);
  }
  Surveyed quick{std::move(counted.scans.found), std::move(scope),
                 std::move(counted.scans.crowded_out)};
  if (since_deep_) since_deep_->update(quick);
  if (!deep) return quick;
  deep->update(since_deep_ ? *since_deep_ : quick);
  since_deep_.reset();
  return *std::move(deep);
}

}  // namespace tidecp::findings

#include "findings/quick/quick_survey.h"

#include "base/parallel.h"
#include "findings/policy.h"
#include "findings/survey/held.h"
#include "findings/survey/screen.h"

namespace tidecp::findings {
namespace {

using flows::kSrc;
using tensor::Index;

// Whether any tile has more than its share of the cells that a quick survey reads of one source.
bool is_too_large(const FibreReader& reader, const Part& part) {
  return std::ranges::any_of(part.tiles, [&](size_t tile) {
    const double share = share_of(part.source, reader.store.tiles()[tile].range);
    return reader.least_cells(tile, part.source) >
           std::max<double>(share * kPolicy.most_quickly_counted_cells,
                            kPolicy.least_quickly_counted_cells);
  });
}

// Those of some sources in narrow slices that may scan.
std::vector<Part> screened(const SourceCounter& counter, std::vector<Part> parts) {
  const FibreReader& reader = counter.reader();
  std::vector<std::optional<Screen>> screens(thread_count());
  parallel_for(parts.size(), [&](size_t i, int slot) {
    if (!screens[slot]) screens[slot].emplace(reader, counter.busy().has_sited_hosts());
    Screen& screen = *screens[slot];
    Part& part = parts[i];
    part.cells = 0;
    const auto take = [&](Screened& it) { part.cells = it.may_scan ? it.cells : 0; };
    reader.read_source(part.tiles, part.index, [&](int /*slot*/, const Bundle& it) {
      screen.add(it, neighbourhoods_of(it), take);
    });
    screen.finish(take);
  });
  std::erase_if(parts, [](const Part& it) { return it.cells == 0; });
  return parts;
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
  const std::vector<Position> wide = reader.wide_slices();
  ScanSurvey scans;
  std::vector<Part> narrow;
  for (size_t i = 0; i < sources.size(); ++i) {
    if (indexes[i] == tensor::Dictionary::kAbsent || terms.known_good.hosts().contains(sources[i]))
      continue;
    if (!std::ranges::binary_search(wide, slice_of(sources[i]).first)) {
      if (std::vector tiles = reader.tiles_of(sources[i]); !tiles.empty())
        narrow.push_back({sources[i], indexes[i], std::move(tiles), 1});
    } else if (const Part part = Part::of(reader, indexes[i]); is_too_large(reader, part)) {
      scans.abandon(part);
    } else {
      scans.add_shared(counter, part, [](int /*slot*/, const Bundle& /*bundle*/) {});
    }
  }
  scans.add_own(counter, screened(counter, std::move(narrow)));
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
  Turn turn = take_turn(team, waiting_, kPolicy.most_tripped / team.size(),
                        recounts ? take_listed(book) : std::set<Key>());
  has_suspects_left_ = turn.left > 0;
  ScanSurvey::Result counted = count(team, store, turn.hosts, terms);

  const std::vector<Key>& too_large = counted.abandoned;
  const bool has_counted = !turn.hosts.empty();
  if (has_counted) tripwire_.ignore(team.agree(too_large));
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

// Merges runs a little at a time. A large merge is cut into *segments* by cell, which threads make
// side by side, over as many calls as it takes. Each becomes a run of its own.

#include "tensor/cell_store.h"
#include "tensor/loops.h"
#include "tensor/merge.h"

namespace tidecp::tensor {
namespace {

constexpr size_t kSegmentPieces = size_t{1} << 19;
constexpr size_t kSampleStep = kSegmentPieces / 64;

// Segments of one merge count as one run.
bool continues(const Run& earlier, const Run& later) {
  return earlier.size() >= kSegmentPieces / 16 && precedes(earlier.last_cell(), later.first_cell());
}

// A merge that is due and has not begun.
struct Due {
  size_t runs = 0;
  Tile* tile;
  size_t first;
};

// A run is merged with all that follow it once they are some three times its size. The first is
// merged much sooner, because a cell that is also in a later run takes memory and time twice.
// Tiles fill at the same rate, so each has its own thresholds, or they would all merge at once.
Due due_in(Tile& tile) {
  constexpr size_t kLeastSize = 64;  // A run costs about this much, however small.
  const double stagger = 0.7 + 0.6 * static_cast<double>(mix(tile.range.first + 1) >> 11) * 0x1p-53;
  const size_t busy = tile.merges.empty() ? 0 : tile.merges.back().end;
  Due due{.tile = &tile};
  double later = 0;
  double size = 0;
  for (size_t i = tile.runs.size(), runs = 0; i-- > busy;) {
    size += std::max(tile.runs[i]->size(), kLeastSize);
    if (i > busy && continues(*tile.runs[i - 1], *tile.runs[i])) continue;
    ++runs;
    if (later >= stagger * (i == 0 ? 0.5 : 3) * size) due = {runs, &tile, i};
    later += std::exchange(size, 0);
  }
  return due;
}

void begin(const Due& due) {
  const auto runs = std::span(due.tile->runs).subspan(due.first);
  const size_t pieces = count_pieces(runs);
  const size_t segments = divide_up(pieces, kSegmentPieces);
  std::vector<Tuple> bounds{Tuple{}};
  if (segments > 1) {
    std::vector<Piece> sample = sample_evenly(runs, kSampleStep);
    std::ranges::sort(sample, precedes, &Piece::cell);
    for (size_t i = 1; i < segments; ++i)
      bounds.push_back(sample[i * sample.size() / segments].cell);
  }
  bounds.push_back(kAfterAllCells);
  due.tile->merges.push_back(
      {due.first, due.tile->runs.size(), pieces / segments, std::move(bounds)});
}

// The segments that one call makes.
class Schedule {
 public:
  // Takes on the next segments of a tile's merge while less than `budget` is spent.
  void take(Tile& tile, size_t merge, size_t budget) {
    Tile::Merge& from = tile.merges[merge];
    for (; spent_ < budget && from.segments_left() > 0; spent_ += from.segment_pieces) {
      segments_.push_back({&tile, merge, from.made.size(), from.segment_pieces});
      from.made.emplace_back();
    }
  }

  size_t spent() const { return spent_; }

  void run(int modes, Values values) {
    std::ranges::sort(segments_, std::greater(), &Segment::pieces);
    parallel_if_large(spent_ / 4, segments_.size(), [&](size_t i, int /*slot*/) {
      const auto [tile, number, segment, pieces] = segments_[i];
      Tile::Merge& from = tile->merges[number];
      // Entries seldom name time bins that are older than all in the tile's newest run.
      const Run::Kind kind{modes, values, true, tile->runs.back()->first_time()};
      from.made[segment] = merge(slice(tile->runs, from.first, from.end - from.first), kind, pieces,
                                 from.bounds[segment], from.bounds[segment + 1]);
    });
  }

 private:
  struct Segment {
    Tile* tile;
    size_t merge;
    size_t number;
    size_t pieces;
  };

  std::vector<Segment> segments_;
  size_t spent_ = 0;
};

// Puts the segments of each finished merge in place of its runs.
void finish_merges(Tile& tile) {
  for (auto merge = tile.merges.begin(); merge != tile.merges.end();) {
    if (merge->segments_left() > 0) {
      ++merge;
      continue;
    }
    std::erase(merge->made, nullptr);
    const auto place =
        tile.runs.erase(tile.runs.begin() + merge->first, tile.runs.begin() + merge->end);
    tile.runs.insert(place, merge->made.begin(), merge->made.end());
    const size_t fewer = merge->end - merge->first - merge->made.size();
    merge = tile.merges.erase(merge);
    for (Tile::Merge& later : std::span(merge, tile.merges.end())) {
      later.first -= fewer;
      later.end -= fewer;
    }
  }
}

}  // namespace

size_t CellStore::compact(size_t budget_cells) {
  std::vector<std::pair<Tile*, size_t>> begun;
  std::vector<Due> due;
  for (Tile& tile : tiles_) {
    for (size_t i = 0; i < tile.merges.size(); ++i) begun.emplace_back(&tile, i);
    if (const Due merge = due_in(tile); merge.runs > 0) due.push_back(merge);
  }
  // Until a merge is finished its cells take memory twice, so those that have made most go first.
  std::ranges::stable_sort(begun, std::greater(), [](auto merge) {
    return merge.first->merges[merge.second].made.size();
  });
  // A tile that is passed over gains runs, and so moves up.
  std::ranges::stable_sort(due, std::greater(), &Due::runs);

  Schedule schedule;
  for (const auto& [tile, merge] : begun) schedule.take(*tile, merge, budget_cells / 2);
  for (const Due& merge : due) {
    if (schedule.spent() >= budget_cells) break;
    begin(merge);
    schedule.take(*merge.tile, merge.tile->merges.size() - 1, budget_cells);
  }
  for (const auto& [tile, merge] : begun) schedule.take(*tile, merge, budget_cells);
  schedule.run(modes(), values_);
  for (Tile& tile : tiles_) finish_merges(tile);
  return schedule.spent();
}

}  // namespace tidecp::tensor

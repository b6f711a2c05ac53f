#include "partition/forecast.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <queue>

namespace tidecp::partition {
namespace {

constexpr uint64_t kSamplesPerWorker = 512;
constexpr size_t kLeastSamples = 4;

// These are shares of a worker's mean load in the round. The alarm leaves room for the chance
// that the forecast cannot see.
constexpr double kHeavy = 1.0 / 16;
constexpr double kPiece = 1.0 / 16;
constexpr double kAlarm = 1.1;

// Fewer entries than these are not worth the cutting of a tile, or a tile of their own.
constexpr double kLeastHeavy = 96;
constexpr double kLeastPiece = 16;

// A cut rewrites a whole tile. Only a source that stays for some rounds repays this many cells.
constexpr double kCellsCutPerEntry = 6000;

constexpr size_t kMostTilesCut = 3;  // By one worker in a round.

double width_of(Range range) { return static_cast<double>(range.last - range.first) + 1; }

// The positions of a heavy slice in one tile.
struct Part {
  Range range;
  double entries = 0;
};

class Spreader {
 public:
  Spreader(const Placement& placement, std::span<const NodeId> workers, const Forecast& forecast)
      : placement_(placement),
        workers_(workers),
        mean_(static_cast<double>(forecast.entries) / workers.size()),
        least_(least_heavy(forecast.entries, forecast.stored, workers.size())),
        light_(forecast.entries),
        loads_(kMaxNodes),
        parts_(kMaxNodes) {}

  void count_slice(uint32_t slice, double entries) {
    if (entries < least_) return;
    light_ -= entries;
    const Range all{(Position{slice} << 32) + 1, Position{slice} << 32 | ~kSliceMask};
    for (auto [tile, end] = placement_.tiles_in(all); tile < end; ++tile) {
      const Range range = overlap(all, placement_.range(tile));
      const Part part{range, entries * width_of(range) / width_of(all)};
      loads_[placement_.owner(tile)] += part.entries;
      if (part.entries >= kHeavy * mean_) parts_[placement_.owner(tile)].push_back(part);
    }
  }

  // Call it once all slices are counted.
  Edits plan(Strategy strategy) && {
    const double density = std::max(light_, 0.0) / width_of(Range());
    for (size_t tile = 0; tile < placement_.size(); ++tile) {
      loads_[placement_.owner(tile)] += density * width_of(placement_.range(tile));
    }
    for (const NodeId worker : workers_) {
      if (loads_[worker] > kAlarm * mean_) shed(worker);
    }
    strategy == Strategy::kMaxMinFit ? give_to_lightest() : fill_in_order();
    return std::move(edits_);
  }

 private:
  // The hottest part is most likely the newcomer, which has the fewest cells for each entry.
  void shed(NodeId worker) {
    std::vector<Part>& parts = parts_[worker];
    std::ranges::stable_sort(parts, std::greater(), &Part::entries);
    parts.resize(std::min(parts.size(), kMostTilesCut));
    const double piece = std::max(kPiece * mean_, kLeastPiece);
    for (const Part& part : parts) {
      const double excess = loads_[worker] - mean_;
      if (excess < piece / 2) break;
      // A crumb is not left behind.
      const double leaving = excess + piece / 2 < part.entries ? excess : part.entries;
      cut_off(part, leaving, static_cast<size_t>(std::ceil(leaving / piece)));
      loads_[worker] -= leaving;
    }
  }

  void cut_off(const Part& part, double entries, size_t pieces) {
    const auto width = static_cast<Position>(width_of(part.range) * (entries / part.entries));
    for (size_t i = 0; i < pieces; ++i) {
      const Position first = part.range.last - width + 1;
      const Range range{first + width * i / pieces, first + width * (i + 1) / pieces - 1};
      if (range.first <= range.last && range.first >= first) {
        pieces_.push_back({range, entries / pieces});
      }
    }
    const size_t tile = placement_.tile_at(part.range.last);
    if (part.range.last < placement_.range(tile).last) {
      edits_.push_back({part.range.last + 1, placement_.owner(tile)});
    }
  }

  void give_to_lightest() {
    std::ranges::stable_sort(pieces_, std::greater(), &Part::entries);
    std::priority_queue<std::pair<double, NodeId>> lightest;
    for (const NodeId worker : workers_) lightest.emplace(-loads_[worker], worker);
    for (const Part& piece : pieces_) {
      const NodeId worker = lightest.top().second;
      lightest.pop();
      give(piece, worker);
      lightest.emplace(-loads_[worker], worker);
    }
  }

  // Stays with one worker for as long as that brings it nearer the mean.
  void fill_in_order() {
    std::ranges::sort(pieces_, {}, &Part::range);
    auto worker = workers_.begin();
    auto piece = pieces_.begin();
    while (piece != pieces_.end() && worker != workers_.end()) {
      loads_[*worker] + piece->entries / 2 < mean_ ? give(*piece++, *worker) : void(++worker);
    }
    pieces_.erase(pieces_.begin(), piece);
    give_to_lightest();
  }

  void give(const Part& piece, NodeId worker) {
    loads_[worker] += piece.entries;
    edits_.push_back({piece.range.first, worker});
  }

  const Placement& placement_;
  const std::span<const NodeId> workers_;
  const double mean_;
  const double least_;
  double light_;                          // The entries of no heavy slice.
  std::vector<double> loads_;             // By node.
  std::vector<std::vector<Part>> parts_;  // By node: those worth cutting.
  std::vector<Part> pieces_;              // Cut off, and waiting for an owner.
  Edits edits_;
};

}  // namespace

SliceCounter::SliceCounter(uint64_t entries, size_t writers, size_t workers)
    : most_listed_(64 + 32 * workers / writers),
      stride_(1 + entries / (kSamplesPerWorker * workers)),
      // Half of this writer's part of the lightest heavy slice, were all writers alike.
      least_(std::max<size_t>(
          kLeastSamples, least_heavy(entries * writers, 0, workers) / (2 * writers * stride_))) {}

void SliceCounter::add(std::span<const Key> sources) {
  // Steps of uneven length, since a log may take its sources in turn.
  for (; skip_ < sources.size(); skip_ += 1 + mix(sample_.size()) % (2 * stride_ - 1)) {
    sample_.push_back(row_position(0, sources[skip_]) >> 32);
  }
  skip_ -= sources.size();
}

std::vector<HeavySlice> SliceCounter::heavy() && {
  absl::flat_hash_map<uint32_t, uint32_t> counts(sample_.size());
  std::vector<HeavySlice> slices;
  for (const uint32_t slice : sample_) {
    if (++counts[slice] == least_) slices.push_back({slice});
  }
  for (HeavySlice& heavy : slices) heavy.entries = counts[heavy.slice] * stride_;
  std::ranges::stable_sort(slices, std::greater(), &HeavySlice::entries);
  slices.resize(std::min(slices.size(), most_listed_));
  return slices;
}

double least_heavy(double round_entries, double stored, size_t workers) {
  const double tile_cells = limits({stored}, workers, Strategy::kMaxMinFit).stored;
  return std::max({kHeavy * round_entries / workers, kLeastHeavy, tile_cells / kCellsCutPerEntry});
}

Edits spread(const Placement& placement, Forecast forecast, std::span<const NodeId> workers,
             Strategy strategy) {
  if (strategy == Strategy::kNaive || forecast.heavy.empty()) return {};
  Spreader spreader(placement, workers, forecast);
  std::ranges::sort(forecast.heavy, {}, &HeavySlice::slice);
  for (auto next = forecast.heavy.begin(); next != forecast.heavy.end();) {
    const uint32_t slice = next->slice;
    double entries = 0;
    for (; next != forecast.heavy.end() && next->slice == slice; ++next) entries += next->entries;
    spreader.count_slice(slice, entries);
  }
  return std::move(spreader).plan(strategy);
}

}  // namespace tidecp::partition

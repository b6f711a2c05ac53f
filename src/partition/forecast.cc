#include "partition/forecast.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

namespace tidecp::partition {
namespace {

constexpr uint64_t kSamplesPerWorker = 512;
constexpr size_t kLeastSamples = 4;

constexpr double kHeavy = 1.0 / 16;  // Of a worker's mean load in the round.

double least_heavy(double round_entries, size_t workers) {
  return std::max<double>(kHeavy * round_entries / workers, kLeastHeavy);
}

}  // namespace

SliceCounter::SliceCounter(uint64_t entries, size_t writers, size_t workers)
    : most_listed_(64 + 32 * workers / writers),
      stride_(1 + entries / (kSamplesPerWorker * workers)),
      // Half of this writer's part of the lightest heavy slice, were all writers alike.
      least_(std::max<size_t>(kLeastSamples,
                              least_heavy(entries * writers, workers) / (2 * writers * stride_))) {}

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

// In a small cluster a round is so quick that one more exchange would show. And among fewer entries
// the chance of single ones would move bursts everywhere.
bool bursts_matter(uint64_t round_entries, size_t workers) {
  return workers > 256 && round_entries >= 400 * workers && round_entries <= 16'000 * workers;
}

double tile_cells(double stored, size_t workers) {
  return limits({stored}, workers, Strategy::kMaxMinFit).stored;
}

WorthCutting worth_cutting(Forecast forecast, size_t workers) {
  std::ranges::sort(forecast.heavy, {}, &HeavySlice::slice);
  std::vector<HeavySlice> slices;
  std::vector<HeavySlice> bursts;
  for (const HeavySlice& listed : forecast.heavy) {
    if (slices.empty() || slices.back().slice != listed.slice) {
      slices.push_back({listed.slice});
      bursts.push_back(listed);
    } else if (!bursts.empty() && bursts.back().slice == listed.slice) {
      bursts.pop_back();
    }
    slices.back().entries += listed.entries;
  }
  std::ranges::stable_sort(slices, {}, &HeavySlice::entries);

  const double least = std::max(least_heavy(forecast.entries, workers),
                                tile_cells(forecast.stored, workers) / kCellsCutPerEntry);
  double squares = forecast.entries;  // Of the lighter slices. Over `workers`, it is the variance.
  auto first = slices.begin();
  for (; first != slices.end(); ++first) {
    const double entries = first->entries;
    if (entries >= std::max(least, kLeastDeviations * std::sqrt(squares / workers))) break;
    squares += entries * entries;
  }
  const auto lesser = std::ranges::lower_bound(
      slices.begin(), first, least_heavy(forecast.entries, workers), {}, &HeavySlice::entries);
  if (first != slices.end()) {
    std::erase_if(bursts, [&](const HeavySlice& burst) { return burst.entries >= first->entries; });
  }
  return {{first, slices.end()}, {lesser, first}, std::move(bursts), std::sqrt(squares / workers)};
}

}  // namespace tidecp::partition

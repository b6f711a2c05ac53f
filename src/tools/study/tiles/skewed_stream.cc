#include "tools/study/tiles/skewed_stream.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tidecp::partition {
namespace {

constexpr std::array kHeavyShares = {0.05, 0.03, 0.02};
constexpr double kZipfShare = 0.9;
constexpr double kZipfExponent = 0.9;
constexpr double kSliceWidth = 0x1p32;

}  // namespace

SkewedStream::SkewedStream(uint64_t seed, int source_bits, double entries_per_second)
    : random_(seed),
      entries_per_second_(entries_per_second),
      shift_(64 - source_bits),
      zipf_(size_t{1} << source_bits),
      stored_(zipf_.size() + 1) {
  for (size_t i = 0; i < zipf_.size(); ++i) zipf_[i] = std::pow(i + 1, -kZipfExponent);
  const double scale = kZipfShare / std::reduce(zipf_.begin(), zipf_.end());
  for (double& share : zipf_) share *= scale;
  std::ranges::shuffle(zipf_, random_);
  for (size_t& source : heavy_) source = random_() % zipf_.size();
  sum_rates();
}

void SkewedStream::sum_rates() {
  std::vector<double> shares = zipf_;
  for (size_t i = 0; i < heavy_.size(); ++i) shares[heavy_[i]] += kHeavyShares[i];
  rates_.assign(1, 0);
  for (const double share : shares) rates_.push_back(rates_.back() + share * entries_per_second_);
}

void SkewedStream::advance(double seconds) {
  for (size_t i = 0; i < stored_.size(); ++i) stored_[i] += rates_[i] * seconds;
}

void SkewedStream::change_sources() {
  heavy_[changes_++ % heavy_.size()] = random_() % zipf_.size();
  for (size_t swaps = zipf_.size() * 15 / 200; swaps > 0; --swaps) {
    const size_t one = random_() % zipf_.size();
    std::swap(zipf_[one], zipf_[random_() % zipf_.size()]);
  }
  sum_rates();
}

void SkewedStream::forget_stored() { std::ranges::fill(stored_, 0); }

double SkewedStream::below(const Sums& sums, Position position) const {
  const size_t source = position >> shift_;
  const double inside = std::min(1.0, (position - (Position{source} << shift_)) / kSliceWidth);
  return std::lerp(sums[source], sums[source + 1], inside);
}

std::pair<double, double> SkewedStream::bounds(const Sums& sums, Range range) const {
  return {below(sums, range.first), below(sums, std::max(range.last, range.last + 1))};
}

TileLoad SkewedStream::load(Range range) const {
  const auto [stored_before, stored_through] = bounds(stored_, range);
  const auto [rate_before, rate_through] = bounds(rates_, range);
  return {static_cast<uint64_t>(std::max(0.0, stored_through - stored_before)),
          (rate_through - rate_before) * kDecaySeconds};
}

std::vector<Position> SkewedStream::sample(Range range, bool by_arriving, size_t count) {
  const Sums& sums = by_arriving ? rates_ : stored_;
  const auto [before, through] = bounds(sums, range);
  const auto first = sums.begin() + (range.first >> shift_) + 1;
  const auto last = sums.begin() + (range.last >> shift_) + 1;
  std::vector<Position> positions(count);
  for (Position& position : positions) {
    const double drawn = std::uniform_real_distribution(before, through)(random_);
    const Position source = std::upper_bound(first, last, drawn) - sums.begin() - 1;
    const double inside = (drawn - sums[source]) / (sums[source + 1] - sums[source]);
    position = std::clamp((source << shift_) + static_cast<Position>(inside * (kSliceWidth - 1)),
                          range.first, range.last);
  }
  return positions;
}

}  // namespace tidecp::partition

#include "findings/patterns/matcher.h"

#include <algorithm>
#include <cmath>

#include "flows/schema.h"

namespace tidecp::patterns {
namespace {

constexpr double kLeastLikeness = 0.5;
constexpr double kMostValueChange = 1.2;  // In log1p.
constexpr uint64_t kLongestSilence = 25;  // In periods.
constexpr uint64_t kClosePeriods = 2;
constexpr size_t kMinHashes = 3;
constexpr size_t kMostCompared = 8;  // For each signature: the latest that had it.

// Two factors that are alike most likely share one of these.
std::vector<uint64_t> min_hashes(const Factor& factor) {
  if (const std::optional<Key> label = factor.dominant()) return {hash(*label)};
  std::vector<uint64_t> hashes;
  hashes.reserve(factor.loadings.size());
  for (const Loading& it : factor.loadings) hashes.push_back(hash(it.label));
  const auto end = hashes.begin() + static_cast<ptrdiff_t>(std::min(kMinHashes, hashes.size()));
  std::ranges::partial_sort(hashes, end);
  return {hashes.begin(), end};
}

// Blocks that may match have a signature in common.
std::vector<uint64_t> signatures_of(uint64_t site, const Block& block) {
  std::vector<uint64_t> signatures;
  signatures.reserve(block.anchors.size());
  for (const auto& [anchor, burst] : block.anchors) signatures.push_back(anchor.digest() + site);
  const std::vector<uint64_t> sources = min_hashes(block.factors[flows::kSrc]);
  for (const int mode : {flows::kDst, flows::kPort}) {
    for (const uint64_t label : min_hashes(block.factors.at(mode))) {
      for (const uint64_t source : sources)
        signatures.push_back(hash({source, label}, site * kLabelModes + mode));
    }
  }
  return signatures;
}

double mean_value(const Block& block) {
  double weight = 0;
  for (const auto& [start, activity] : block.periods)
    weight += static_cast<double>(activity.weight);
  return kWeightUnit * weight / static_cast<double>(block.cells);
}

uint64_t distance(Burst a, Burst b) {
  return std::max(a.first, b.first) - std::min({a.last, b.last, std::max(a.first, b.first)});
}

Burst span_of(const Block& block) { return {block.periods.begin()->first, block.last_seen()}; }

// Zero if they are two patterns. Unrelated events often have the same server and port, so those
// with other sources must also follow each other closely.
double affinity(const Block& one, const Block& other, uint64_t period_seconds) {
  if (distance(span_of(one), span_of(other)) > kLongestSilence * period_seconds) return 0;
  bool share_anchor = false;
  bool follow_closely = false;
  for (const auto& [anchor, burst] : one.anchors) {
    const auto found = other.anchors.find(anchor);
    if (found == other.anchors.end()) continue;
    const uint64_t apart = distance(burst, found->second);
    if (apart == 0 && anchor.kind != Anchor::Kind::kFibre) return 3;
    share_anchor |= anchor.source != 0;
    follow_closely |= apart <= kClosePeriods * period_seconds;
  }
  const auto likeness_in = [&](int mode) {
    return likeness(one.factors.at(mode), other.factors.at(mode));
  };
  const bool is_of_a_size = std::abs(mean_value(one) - mean_value(other)) <= kMostValueChange;
  if (is_of_a_size && (share_anchor || follow_closely)) return 1;
  const double sources = likeness_in(flows::kSrc);
  if (sources < kLeastLikeness) return 0;
  const auto [less, more] = std::minmax({likeness_in(flows::kDst), likeness_in(flows::kPort)});
  if (less >= kLeastLikeness) return 1 + less;
  return is_of_a_size && more >= kLeastLikeness ? std::min(sources, more) : 0;
}

void note(std::vector<size_t>& numbers, size_t number) {
  std::erase(numbers, number);
  if (numbers.size() == kMostCompared) numbers.erase(numbers.begin());
  numbers.push_back(number);
}

}  // namespace

void Matcher::add(size_t number, uint64_t site, const Block& block) {
  for (const uint64_t signature : signatures_of(site, block)) note(numbers_[signature], number);
}

std::optional<size_t> Matcher::find(uint64_t site, const Block& block, Blocks blocks) const {
  std::map<size_t, double> compared;
  for (const uint64_t signature : signatures_of(site, block)) {
    const auto found = numbers_.find(signature);
    if (found == numbers_.end()) continue;
    for (const size_t number : found->second) {
      const Block* const other = blocks(number);
      if (other != nullptr && !compared.contains(number))
        compared[number] = affinity(block, *other, period_seconds_);
    }
  }
  const auto best = std::ranges::max_element(compared, {}, [](auto& it) { return it.second; });
  if (best == compared.end() || best->second == 0) return std::nullopt;
  return best->first;
}

}  // namespace tidecp::patterns

#include "findings/patterns/matcher.h"

#include <algorithm>

namespace tidecp::patterns {
namespace {

constexpr double kLeastLikeness = 0.5;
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

std::vector<uint64_t> signatures_of(uint64_t site, const Block& block) {
  std::array<std::vector<uint64_t>, kLabelModes> hashes;
  std::ranges::transform(block.factors, hashes.begin(), min_hashes);
  std::vector<uint64_t> signatures;
  for (int mode = 0; mode < kLabelModes; ++mode) {
    for (const uint64_t one : hashes.at(mode)) {
      for (const uint64_t other : hashes.at((mode + 1) % kLabelModes))
        signatures.push_back(hash({one, other}, site * kLabelModes + mode));
    }
  }
  return signatures;
}

// That of the second most alike mode.
double likeness(const Block& one, const Block& other) {
  std::array<double, kLabelModes> by_mode{};
  for (int mode = 0; mode < kLabelModes; ++mode)
    by_mode.at(mode) = likeness(one.factors.at(mode), other.factors.at(mode));
  std::ranges::sort(by_mode);
  return by_mode[1];
}

void note(std::vector<size_t>& numbers, size_t number) {
  std::erase(numbers, number);
  if (numbers.size() == kMostCompared) numbers.erase(numbers.begin());
  numbers.push_back(number);
}

}  // namespace

void Matcher::add(size_t number, uint64_t site, const Block& block) {
  for (const auto& [anchor, burst] : block.anchors)
    note(by_anchor_[anchor.digest() + site], number);
  for (const uint64_t signature : signatures_of(site, block)) note(by_labels_[signature], number);
}

std::optional<size_t> Matcher::find(uint64_t site, const Block& block, Blocks blocks) const {
  for (const auto& [anchor, burst] : block.anchors) {
    const auto found = by_anchor_.find(anchor.digest() + site);
    if (found == by_anchor_.end()) continue;
    for (const size_t number : found->second) {
      if (blocks(number) != nullptr) return number;
    }
  }
  std::map<size_t, double> compared;
  for (const uint64_t signature : signatures_of(site, block)) {
    const auto found = by_labels_.find(signature);
    if (found == by_labels_.end()) continue;
    for (const size_t number : found->second) {
      const Block* const other = blocks(number);
      if (other != nullptr && !compared.contains(number))
        compared[number] = likeness(block, *other);
    }
  }
  const auto best = std::ranges::max_element(compared, {}, [](auto& it) { return it.second; });
  if (best == compared.end() || best->second < kLeastLikeness) return std::nullopt;
  return best->first;
}

}  // namespace tidecp::patterns

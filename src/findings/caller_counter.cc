#include "findings/caller_counter.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "findings/policy.h"

namespace tidecp::findings {

using flows::kDst;
using flows::kHour;
using tensor::Index;

CallerCounter::CallerCounter(std::span<const tensor::Labels> labels, uint64_t bin_seconds,
                             size_t tiles)
    : labels_(labels), bin_seconds_(bin_seconds), strangers_(labels[kDst].size()), steady_(tiles) {}

void CallerCounter::add(size_t tile, const Fibre& fibre) {
  std::atomic<uint8_t>& strangers = strangers_[fibre.dst];
  uint8_t seen = strangers.load(std::memory_order_relaxed);
  // Nearly all fibres end here, so the counts of busy destinations are only read.
  const bool popular = seen > kPolicy.most_strangers;
  if (popular && fibre.cells.size() < kPolicy.popular_target_bins) return;

  std::optional<Caller> caller = steadiness(fibre, labels_[kHour], bin_seconds_);
  if (!caller) {
    while (seen <= kPolicy.most_strangers &&
           !strangers.compare_exchange_weak(seen, seen + 1, std::memory_order_relaxed)) {
    }
    return;
  }
  caller->source = labels_[flows::kSrc][fibre.src];
  steady_[tile].push_back({fibre.dst, fibre.port, *caller});
}

// If every worker had too many strangers for its steady callers, so would all of them together.
std::vector<Key> CallerCounter::suspects() const {
  struct Promise {
    uint64_t callers = 0;
    uint32_t bins = 0;
  };
  absl::flat_hash_map<Index, Promise> by_destination;
  for (const Steady& steady : std::views::join(steady_)) {
    Promise& promise = by_destination[steady.dst];
    ++promise.callers;
    promise.bins = std::max(promise.bins, steady.caller.bins);
  }
  std::vector<std::tuple<uint8_t, int64_t, Key>> ranked;
  for (const auto& [index, promise] : by_destination) {
    const uint8_t strangers = strangers_[index];
    if (is_rare(strangers, promise.callers) || promise.bins >= kPolicy.popular_target_bins) {
      ranked.emplace_back(strangers, -int64_t{promise.bins}, labels_[kDst][index]);
    }
  }
  std::ranges::sort(ranked);
  std::vector<Key> keys;
  keys.reserve(ranked.size());
  for (const auto& [strangers, bins, key] : ranked) keys.push_back(key);
  return keys;
}

std::map<Key, TargetCounts> CallerCounter::count(std::span<const Key> destinations) const {
  std::map<Key, TargetCounts> counts;
  if (destinations.empty()) return counts;
  const absl::flat_hash_set<Key> wanted(destinations.begin(), destinations.end());
  for (size_t index = 0; index < strangers_.size(); ++index) {
    const Key key = labels_[kDst][index];
    if (strangers_[index] > 0 && wanted.contains(key)) counts[key].strangers = strangers_[index];
  }
  for (const Steady& steady : std::views::join(steady_)) {
    const Key key = labels_[kDst][steady.dst];
    if (!wanted.contains(key)) continue;
    counts[key].by_port[labels_[flows::kPort][steady.port]].add({1, {steady.caller}});
  }
  return counts;
}

}  // namespace tidecp::findings

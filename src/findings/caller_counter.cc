#include "findings/caller_counter.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "findings/policy.h"

namespace tidecp::findings {

using flows::kDst;
using flows::kHour;
using tensor::Index;

CallerCounter::CallerCounter(const tensor::CellStore& store, std::span<const tensor::Labels> labels,
                             uint64_t bin_seconds)
    : store_(store),
      labels_(labels),
      bin_seconds_(bin_seconds),
      strangers_(labels[kDst].size()),
      steady_(store.tiles().size()) {
  // A few stray rows from the future must not make every young beacon look as if it had stopped.
  const std::map<Key, int64_t> by_time = store.nonzeros_by_time();
  for (const auto& [bin, nonzeros] : by_time) {
    if (100 * nonzeros * static_cast<int64_t>(by_time.size()) >= store.nonzeros())
      newest_bin_ = bin.low;
  }
}

// Of a fibre that is not steady: whether it has shown enough of itself, or has missed too many
// bins.
bool CallerCounter::is_hopeless(const Fibre& fibre) const {
  double flows = 0;
  uint64_t first = newest_bin_;
  for (const Fibre::Cell& cell : fibre.cells) {
    flows += cell.flows;
    first = std::min(first, labels_[kHour][cell.bin].low);
  }
  return (fibre.cells.size() > kPolicy.steady_bins && flows >= kPolicy.steady_flows) ||
         fibre.cells.size() * bin_seconds_ < kPolicy.steady_share * (newest_bin_ - first);
}

void CallerCounter::add(size_t tile, const Fibre& fibre) {
  Strangers strangers = strangers_[fibre.dst].load(std::memory_order_relaxed);
  const bool popular = strangers.all > kPolicy.most_strangers;
  if (popular && fibre.cells.size() < kPolicy.popular_target_bins) return;

  std::optional<Caller> caller = steadiness(fibre, labels_[kHour], bin_seconds_);
  if (!caller) {
    if (popular) return;
    ++strangers.all;
    strangers.for_good += is_hopeless(fibre);
    return strangers_[fibre.dst].store(strangers, std::memory_order_relaxed);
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
  std::vector<Key> keys;
  for (const auto& [index, promise] : by_destination) {
    if (is_rare(strangers_[index].load().all, promise.callers) ||
        promise.bins >= kPolicy.popular_target_bins) {
      keys.push_back(labels_[kDst][index]);
    }
  }
  std::ranges::sort(keys);
  return keys;
}

void CallerCounter::mark_popular(tensor::LabelSet& popular) const {
  absl::flat_hash_map<Index, uint64_t> callers;
  for (const Steady& steady : std::views::join(steady_)) ++callers[steady.dst];
  for (size_t index = 0; index < strangers_.size(); ++index) {
    const uint8_t strangers = strangers_[index].load(std::memory_order_relaxed).for_good;
    if (strangers < kPolicy.strangers_of_popular) continue;
    const auto steady = callers.find(index);
    if (steady == callers.end() || !is_rare(strangers, steady->second)) popular.insert(index);
  }
}

std::map<Key, TargetCounts> CallerCounter::count(std::span<const Key> destinations,
                                                 const tensor::LabelSet& passed_over) const {
  std::map<Key, TargetCounts> counts;
  const std::vector<Index> indexes = store_.indexes_of(kDst, destinations);
  absl::flat_hash_set<Index> wanted;
  for (size_t i = 0; i < indexes.size(); ++i) {
    if (indexes[i] >= strangers_.size()) continue;
    wanted.insert(indexes[i]);
    counts[destinations[i]] = {.strangers = strangers_[indexes[i]].load().all,
                               .passed_over = passed_over.contains(indexes[i])};
  }
  for (const Steady& steady : std::views::join(steady_)) {
    if (!wanted.contains(steady.dst)) continue;
    counts[labels_[kDst][steady.dst]].by_port[labels_[flows::kPort][steady.port]].add(
        {1, {steady.caller}});
  }
  return counts;
}

}  // namespace tidecp::findings

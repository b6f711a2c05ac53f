#include "findings/caller_counter.h"

#include "findings/pace.h"
#include "findings/policy.h"
#include "findings/sites.h"

namespace tidecp::findings {

using flows::kDst;
using flows::kHour;

CallerCounter::CallerCounter(const tensor::CellStore& store, std::span<const tensor::Labels> labels,
                             uint64_t bin_seconds)
    : labels_(labels), bin_seconds_(bin_seconds), counts_(labels[kDst].size()) {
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
  uint64_t first = newest_bin_;
  for (const Fibre::Cell& cell : fibre.cells) first = std::min(first, labels_[kHour][cell.bin].low);
  return (fibre.cells.size() > kPolicy.steady_bins && fibre.flows() >= kPolicy.steady_flows) ||
         fibre.cells.size() * bin_seconds_ < kPolicy.steady_share * (newest_bin_ - first);
}

CallerCounter::Intake::~Intake() {
  for (const Pending& pending : pending_) flush(pending);
  for (const Pending& pending : evicted_) flush(pending);
}

void CallerCounter::Intake::flush(const Pending& pending) {
  if (pending.strangers == 0) return;
  Counts& counts = counter_.counts_[pending.destination];
  counts.strangers.fetch_add(pending.strangers, std::memory_order_relaxed);
  counts.hopeless.store(counts.hopeless + pending.hopeless, std::memory_order_relaxed);
}

void CallerCounter::Intake::add(const Fibre& fibre) {
  Counts& counts = counter_.counts_[fibre.dst];
  if (std::exchange(source_, fibre.src) != fibre.src)
    source_is_sited_ = site_of(counter_.labels_[flows::kSrc][fibre.src]) != 0;
  if (source_is_sited_ && !counts.is_shared && site_of(counter_.labels_[kDst][fibre.dst]) == 0)
    counts.is_shared = true;
  if (const std::optional<Timer> timer =
          timer_of(fibre, counter_.labels_[kHour], counter_.bin_seconds_)) {
    counts.steady.fetch_add(1, std::memory_order_relaxed);
    if (timer->bits >= kPolicy.sure_bits) counts.has_lasting = true;
    return;
  }
  Pending& pending = pending_[fibre.dst & (pending_.size() - 1)];
  if (pending.destination != fibre.dst) {
    __builtin_prefetch(&counter_.counts_[pending.destination], 1);
    Pending& place = evicted_[evictions_++ % evicted_.size()];
    flush(std::exchange(place, std::exchange(pending, {fibre.dst})));
  }
  ++pending.strangers;
  pending.hopeless += counter_.is_hopeless(fibre);
}

Calls CallerCounter::calls(tensor::Index destination) const {
  const Counts& it = counts_[destination];
  return {it.steady, it.strangers};
}

// If every worker had too many strangers for its steady callers, so would all of them together.
std::vector<Key> CallerCounter::suspects() const {
  std::vector<Key> keys;
  for (size_t index = 0; index < counts_.size(); ++index) {
    const Counts& it = counts_[index];
    if (it.steady > 0 && (it.has_lasting || it.is_shared || !calls(index).is_crowded()))
      keys.push_back(labels_[kDst][index]);
  }
  std::ranges::sort(keys);
  return keys;
}

void CallerCounter::mark_popular(tensor::LabelSet& popular) const {
  for (size_t index = 0; index < counts_.size(); ++index) {
    const Counts& it = counts_[index];
    if (it.hopeless >= kPolicy.strangers_of_popular && Calls{it.steady, it.hopeless}.bar() > 0)
      popular.insert(index);
  }
}

}  // namespace tidecp::findings

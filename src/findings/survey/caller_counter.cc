#include "findings/survey/caller_counter.h"

#include <atomic>
#include <ranges>

#include "findings/rules/precedent.h"
#include "findings/sites.h"

namespace tidecp::findings {

using flows::kDst;
using flows::kHour;
using std::memory_order_relaxed;

std::optional<Timer> caller_of(const FibreReader& reader, const Fibre& fibre, double least_bits) {
  const Beats beats = beats_of(fibre, reader.labels[kHour]);
  std::optional<Timer> timer = timer_of(beats, reader.terms.bin_seconds);
  if (!timer || timer->bits < least_bits) return std::nullopt;
  timer->caller.source = reader.labels[flows::kSrc][fibre.src];
  timer->caller.bins = bins_of(beats, reader.terms.bin_seconds);
  timer->caller.is_probe =
      is_probe(beats, reader.labels[flows::kPort][fibre.port], reader.terms.retained_bins);
  return timer;
}

// Threads that race may lose a stranger, which is much cheaper than to prevent it.
void CallerCounter::Intake::add(const Fibre& fibre) {
  const std::vector<tensor::Labels>& labels = reader_.labels;
  __builtin_prefetch(&counter_.hopeless_[fibre.coming_dst], 1);
  if (std::exchange(source_, fibre.src) != fibre.src)
    source_is_sited_ = site_of(labels[flows::kSrc][fibre.src]) != 0;
  if (source_is_sited_) {
    const std::atomic_ref word(counter_.shared_.words[fibre.dst / 32]);
    const uint32_t bit = 1U << fibre.dst % 32;
    if ((word.load(memory_order_relaxed) & bit) == 0 && site_of(labels[kDst][fibre.dst]) == 0)
      word |= bit;
  }
  if (const std::optional<Timer> timer = timer_of(fibre, labels[kHour], counter_.bin_seconds_)) {
    ++steady_[fibre.dst];
    if (timer->bits >= kPolicy.sure_bits &&
        std::atomic_ref(counter_.sure_count_)++ < counter_.most_sure_) {
      Flocks& flocks = sure_.values[labels[kDst][fibre.dst]];
      flocks.by_port[labels[flows::kPort][fibre.port]].push_back(*caller_of(reader_, fibre, 0));
    }
  } else if (!is_recount_ && counter_.is_hopeless(fibre, labels[kHour])) {
    const std::atomic_ref count(counter_.hopeless_[fibre.dst]);
    if (const uint16_t before = count.load(memory_order_relaxed); before < UINT16_MAX)
      count.store(before + 1, memory_order_relaxed);
  }
}

void CallerCounter::Intake::finish() {
  for (const auto& [destination, count] : steady_) {
    counter_.steady_[destination] += count;
    uint16_t& hopeless = counter_.hopeless_[destination];
    if (is_recount_) hopeless -= std::min<uint32_t>(hopeless, count);
  }
  counter_.sure_.add(std::exchange(sure_, {}));
}

void CallerCounter::prepare(const FibreReader& reader) {
  if (!reader.labels[kDst].agrees_with(destinations_)) *this = {};
  destinations_ = reader.labels[kDst];
  hopeless_.reserve(destinations_.size());
  hopeless_.resize(destinations_.size());
  shared_.words.resize(destinations_.size() / 32 + 1);
  bin_seconds_ = reader.terms.bin_seconds;
  newest_bin_ = KnownTimes::of(reader.store.nonzeros_by_time()).last;
  most_sure_ = std::min(most_sure_, reader.terms.bytes_of_one_use() / sizeof(Timer));
}

void CallerCounter::forget(const Networks& sources, Flocks& flocks) {
  for (std::vector<Timer>& timers : std::views::values(flocks.by_port)) {
    const size_t dropped =
        std::erase_if(timers, [&](const Timer& it) { return sources.contains(it.caller.source); });
    if (sure_count_ <= most_sure_) sure_count_ -= dropped;
  }
}

void CallerCounter::forget(const Networks& sources) {
  for (Flocks& flocks : std::views::values(sure_.values)) forget(sources, flocks);
}

void CallerCounter::forget(Key source, std::span<const Key> destinations) {
  for (const Key destination : destinations) {
    if (const auto it = sure_.values.find(destination); it != sure_.values.end())
      forget(Networks::of({{source, source}}), it->second);
  }
}

bool CallerCounter::is_hopeless(const Fibre& fibre, const tensor::Labels& bins) const {
  if (fibre.cells.size() > kPolicy.steady_bins && fibre.flows() >= kPolicy.steady_flows)
    return true;
  uint64_t first = newest_bin_;
  for (const Fibre::Cell& cell : fibre.cells) first = std::min(first, bins[cell.bin].low);
  return fibre.cells.size() * bin_seconds_ < kPolicy.steady_share * (newest_bin_ - first);
}

void CallerCounter::Estimate::add(const Estimate& other) {
  calls.add(other.calls);
  needs_reading |= other.needs_reading;
}

CallerCounter::Estimate CallerCounter::estimate(tensor::Index destination) const {
  const auto steady = steady_.find(destination);
  Estimate it{{steady == steady_.end() ? 0 : steady->second, hopeless_[destination]}};
  it.needs_reading =
      shared_.contains(destination) || (it.calls.steady > 0 && sure_count_ > most_sure_);
  if (const auto sure = sure_.values.find(destinations_[destination]); sure != sure_.values.end()) {
    for (const auto& timers : std::views::values(sure->second.by_port))
      it.calls.sure += timers.size();
  }
  if (it.calls.sure > 0) it.calls.most_bits = static_cast<float>(kPolicy.sure_bits);
  return it;
}

// If every worker had too many strangers for its steady callers, so would all of them together.
std::vector<Key> CallerCounter::suspects() const {
  std::vector<Key> keys;
  for (const auto& [destination, steady] : steady_) {
    const Estimate it = estimate(destination);
    if (steady > 0 && (it.needs_reading || it.calls.sure > 0 || !it.calls.is_crowded()))
      keys.push_back(destinations_[destination]);
  }
  std::ranges::sort(keys);
  return keys;
}

void CallerCounter::correct(tensor::Index destination, uint64_t steady, uint64_t hopeless) {
  steady_[destination] = steady;
  hopeless_[destination] = std::min<uint64_t>(hopeless, UINT16_MAX);
}

}  // namespace tidecp::findings

#include "intake/batch.h"

#include "intake/policy.h"

namespace tidecp::intake {
namespace {

ledger::CountKinds kinds_of(std::span<const double> counts) {
  constexpr double kLargestExact = 0x1p40;  // Thousands of these still add up without rounding.
  ledger::CountKinds kinds;
  for (const double count : counts) {
    kinds.inexact |= std::abs(count) > kLargestExact ||
                     count != static_cast<double>(static_cast<int64_t>(count));
    if (count < 0) kinds.negative_squares += count * count;
  }
  return kinds;
}

TimeCounts count_times(const tensor::Entries& entries) {
  TimeCounts times;
  auto bin = times.end();
  for (size_t i = 0; i < entries.size(); ++i) {
    const uint64_t time = entries.keys.back()[i].low;
    if (bin == times.end() || bin->first != time) bin = times.try_emplace(time).first;
    ++bin->second;
  }
  return times;
}

uint64_t median(const TimeCounts& times, uint64_t entries) {
  uint64_t seen = 0;
  for (const auto& [time, count] : times) {
    seen += count;
    if (2 * seen >= entries) return time;
  }
  return 0;
}

}  // namespace

uint64_t horizon(const ledger::State& state, int64_t wall_seconds) {
  const uint64_t now = std::max<int64_t>(wall_seconds, 0);
  return std::max(now, state.window_end().value_or(0)) + kPolicy.most_seconds_ahead;
}

std::pair<Batch, TimeCounts> make_batch(ledger::BatchId id, tensor::Entries entries,
                                        std::optional<uint64_t> horizon) {
  Batch batch{{std::move(id), entries.digest(), entries.size(), 0, kinds_of(entries.counts)}};
  TimeCounts times;
  if (horizon) {
    times = count_times(entries);
    if (const auto ahead = times.upper_bound(*horizon); ahead != times.end()) {
      times.erase(ahead, times.end());
      entries.keep_times({}, {0, *horizon});
      batch.stub.ahead_of_clock = batch.stub.entries - entries.size();
    }
    batch.time = median(times, entries.size());
  }
  batch.entries = wire::encode(entries);
  return {std::move(batch), std::move(times)};
}

uint64_t entries_before(const TimeCounts& times, std::optional<Key> window_start) {
  uint64_t entries = 0;
  for (const auto& [time, count] : times) {
    if (window_start && time < window_start->low) entries += count;
  }
  return entries;
}

}  // namespace tidecp::intake

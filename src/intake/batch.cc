#include "intake/batch.h"

#include "flows/batch.h"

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

// By linear counting: each label sets one of m bits, and n different ones leave m exp(-n / m)
// unset.
uint64_t count_labels(const tensor::Entries& entries, LabelSample* sample) {
  std::vector<uint64_t> words(std::bit_ceil(entries.size() * entries.modes() / 64 + 1));
  const double bits = 64.0 * words.size();
  double unset = bits;
  for (int mode = 0; mode < entries.modes(); ++mode) {
    for (const Key key : entries.keys[mode]) {
      const uint64_t place = hash(key, mode);
      uint64_t& word = words[(place / 64) & (words.size() - 1)];
      const uint64_t bit = uint64_t{1} << (place % 64);
      if (sample != nullptr && sample->known.samples(place) && (word & bit) == 0) {
        sample->hashes.push_back(place);
      }
      word |= bit;
    }
  }
  for (const uint64_t word : words) unset -= std::popcount(word);
  return std::llround(bits * std::log(bits / unset));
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

uint32_t digest_rows(const tensor::Entries& entries) {
  static_assert(flows::kMaxBatchEntries < size_t{1} << ledger::SentRows::kCountBits);
  uint64_t sum = 0;
  for (size_t i = 0; i < entries.size(); ++i) {
    auto row = std::bit_cast<uint64_t>(entries.counts[i] + 0.0);  // Either zero is the same.
    for (const std::vector<Key>& keys : entries.keys) row = hash(keys[i], row);
    sum += row;
  }
  return std::max<uint32_t>(sum >> (64 - ledger::SentRows::kDigestBits), 1);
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

Batch make_batch(ledger::BatchId id, std::optional<ledger::CursorMove> move,
                 tensor::Entries entries, TimeCounts& times, std::optional<uint64_t> horizon,
                 LabelSample* sample) {
  Batch batch{{std::move(id), entries.digest(), entries.size(), {}, kinds_of(entries.counts)}};
  if (horizon) {
    times.erase(times.upper_bound(*horizon), times.end());
    entries.keep_times({}, {0, *horizon});
    batch.stub.rows.ahead_of_clock = batch.stub.entries - entries.size();
  }
  // With no entries, the times are such as to add nothing to a stripe's.
  batch.times = {{.first = tensor::Times().last, .last = {}}};
  if (!entries.empty()) {
    const auto [first, last] = std::ranges::minmax(entries.keys.back());
    batch.times = {{first, last}};
    if (move) move->last_row = last.low;
  }
  batch.move = {std::move(move)};
  batch.time = median(times, entries.size());
  batch.labels = {count_labels(entries, sample)};
  batch.entries = wire::encode(entries);
  return batch;
}

}  // namespace tidecp::intake

#include "intake/batch.h"

#include "flows/batch.h"
#include "tensor/columns/hashing.h"
#include "tensor/columns/loops.h"
#include "tensor/columns/packing.h"
#include "tensor/entries/packed_entries.h"

namespace tidecp::intake {
namespace {

ledger::CountKinds kinds_of(std::span<const double> counts) {
  constexpr double kLargestExact = 0x1p40;  // Thousands of these still add up without rounding.
  ledger::CountKinds kinds;
  std::array<uint32_t, 1024> whole;
  while (!counts.empty() && tensor::to_whole(tensor::slice(counts, 0, whole.size()), whole.data()))
    counts = counts.subspan(std::min(counts.size(), whole.size()));
  for (const double count : counts) {
    kinds.inexact |= std::abs(count) > kLargestExact ||
                     count != static_cast<double>(static_cast<int64_t>(count));
    if (count < 0) kinds.negative_squares += count * count;
  }
  return kinds;
}

// It frees each column before it packs the next.
tensor::PackedEntries pack(tensor::Entries entries) {
  tensor::PackedEntries packed;
  for (std::vector<Key>& column : entries.keys) packed.keys.emplace_back(std::exchange(column, {}));
  packed.counts.assign(entries.counts.begin(), entries.counts.end());
  return packed;
}

// Counts labels by linear counting: each sets one of m bits, and n different ones leave
// m exp(-n / m) unset.
class LabelCounter {
 public:
  LabelCounter(size_t keys, LabelSample* sample)
      : words_(std::bit_ceil(keys / 64 + 1)), sample_(sample) {}

  // `hashes` are the labels' digest_term().
  void add(std::span<const uint64_t> hashes) {
    uint64_t* const words = words_.data();
    const size_t mask = words_.size() - 1;
    for (const uint64_t hash : hashes) {
      uint64_t& word = words[hash / 64 & mask];
      const uint64_t bit = uint64_t{1} << hash % 64;
      if (sample_ != nullptr && sample_->known.samples(hash) && (word & bit) == 0)
        sample_->hashes.push_back(hash);
      word |= bit;
    }
  }

  uint64_t count() const {
    const double bits = 64.0 * words_.size();
    double unset = bits;
    for (const uint64_t word : words_) unset -= std::popcount(word);
    return std::llround(bits * std::log(bits / unset));
  }

 private:
  std::vector<uint64_t> words_;
  LabelSample* sample_;
};

// Returns Entries::digest(), and counts the labels by the same hashes.
uint64_t digest_and_count(const tensor::PackedEntries& entries, LabelCounter& labels) {
  static constexpr std::array<double, 512> kZeros{};
  std::array<uint64_t, kZeros.size()> room;
  uint64_t digest = 0;
  for (size_t first = 0; first < entries.size(); first += room.size()) {
    const std::span terms = tensor::slice(room, 0, entries.size() - first);
    std::array<uint64_t, room.size()> names{};
    for (int mode = 0; mode < entries.modes(); ++mode) {
      entries.keys[mode].all().slice(first, terms.size()).hash(mode, terms.data());
      std::ranges::transform(terms, names, names.begin(), std::plus());
      const bool has_streaks = mode + 1 == entries.modes();
      labels.add(has_streaks ? std::span(terms.begin(), std::ranges::unique(terms).begin())
                             : terms);
    }
    digest += tensor::digest_changes(tensor::slice(names, 0, terms.size()), kZeros.data(),
                                     &entries.counts[first]);
  }
  return digest;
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
  if (entries.empty()) return times;
  const std::span keys(entries.keys.back());
  tensor::for_each_streak(keys,
                          [&](size_t first, size_t end) { times[keys[first].low] += end - first; });
  return times;
}

Batch make_batch(ledger::BatchId id, std::optional<ledger::CursorMove> move,
                 tensor::Entries entries, TimeCounts& times, std::optional<uint64_t> horizon,
                 LabelSample* sample, bool may_compress) {
  Batch batch{{std::move(id), 0, entries.size(), {}, kinds_of(entries.counts)}};
  // The digest is of what was sent.
  std::optional<uint64_t> digest;
  if (horizon && (times.empty() || times.rbegin()->first > *horizon)) {
    digest = entries.digest();
    times.erase(times.upper_bound(*horizon), times.end());
    entries.keep_times({}, {0, *horizon});
    batch.stub.rows.ahead_of_clock = batch.stub.entries - entries.size();
  }
  const tensor::PackedEntries packed = pack(std::move(entries));
  LabelCounter labels(packed.size() * packed.modes(), sample);
  batch.stub.digest = digest.value_or(digest_and_count(packed, labels));
  // With no entries, the times are such as to add nothing to a stripe's.
  batch.times = {{.first = tensor::Times().last, .last = {}}};
  if (!packed.empty()) {
    const auto [first, last] = packed.times().bounds();
    batch.times = {{first, last}};
    if (move) move->last_row = last.low;
  }
  batch.move = {std::move(move)};
  batch.time = median(times, packed.size());
  batch.labels = {labels.count()};
  batch.entries = may_compress ? packed.compressed() : wire::encode(packed);
  return batch;
}

}  // namespace tidecp::intake

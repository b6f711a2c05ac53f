#include "findings/quick/repeats.h"

#include <absl/container/fixed_array.h>

#include <atomic>
#include <ranges>

#include "findings/policy.h"
#include "flows/schema.h"
#include "flows/unsure.h"

namespace tidecp::findings {

using flows::kDst;

// Doubling copies the slots, since the bits of a hash that were used stay the same.
void Repeats::prepare(const tensor::Labels& destinations, size_t bytes) {
  for (size_t half = slots_.size(); 2 * half * sizeof slots_[0] <= bytes; half *= 2) {
    slots_.resize(2 * half);
    std::copy_n(slots_.data(), half, slots_.data() + half);
  }
  if (!destinations.agrees_with(std::exchange(known_, destinations))) is_service_ = {};
  is_service_.words.resize(destinations.size() / 32 + 1);
}

// Hashes are of keys, so that they outlast a renumbering. Each step is a loop of its own, so that
// its cache misses overlap.
void Repeats::watch(const tensor::Table& cells, std::span<const tensor::Labels> labels,
                    std::vector<tensor::Index>& named) {
  absl::FixedArray<uint32_t, 256> risen(cells.size());
  size_t size = 0;
  for (uint32_t row = 0; row < cells.size(); ++row) {
    risen[size] = row;
    size += int{cells.after[row] >= kPolicy.repeated_flows} &
            int{cells.before[row] < kPolicy.repeated_flows};
  }
  for (const uint32_t row : std::span(risen).first(std::exchange(size, 0))) {
    risen[size] = row;
    size += int{!is_service_.contains(cells.index[kDst][row])};
  }
  const auto index = [&](size_t i, int mode) { return cells.index[mode][risen[i]]; };
  const auto key = [&](size_t i, int mode) { return labels[mode][index(i, mode)]; };
  for (size_t i = 0; i < size; ++i) {
    labels[kDst].prefetch(index(i, kDst));
    labels[flows::kSrc].prefetch(index(i, flows::kSrc));
  }
  absl::FixedArray<uint64_t, 256> spots(size);
  for (size_t i = 0; i < size; ++i) {
    spots[i] = hash(key(i, kDst), hash(key(i, flows::kSrc), key(i, flows::kPort).low));
    __builtin_prefetch(&slots_[spots[i] & (slots_.size() - 1)]);
  }
  for (size_t i = 0; i < size; ++i) {
    if (flows::is_unsure(key(i, flows::kPort))) continue;
    const std::atomic_ref slot(slots_[spots[i] & (slots_.size() - 1)]);
    const uint16_t held = slot.load(std::memory_order_relaxed);
    const auto mark = static_cast<uint16_t>(spots[i] >> 50 << 2);
    const int bins = (held & ~3) == mark ? held & 3 : 0;
    slot.store(mark | std::min(bins + 1, 3), std::memory_order_relaxed);
    if (bins == 2) named.push_back(index(i, kDst));
  }
}

void Repeats::note(std::span<const tensor::Index> named) {
  for (const tensor::Index it : named) {
    if (named_.size() < kPolicy.most_waiting && ++named_[known_[it]] >= kPolicy.repeats_of_service)
      is_service_.insert(it);
  }
}

std::vector<Key> Repeats::take() {
  const auto named = std::views::keys(std::exchange(named_, {}));
  return {named.begin(), named.end()};
}

}  // namespace tidecp::findings

#include "findings/quick/repeats.h"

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
void Repeats::watch(std::span<const tensor::Piece> pieces, std::span<const tensor::Labels> labels) {
  std::array<const tensor::Tuple*, tensor::kBlockCells> risen;
  size_t size = 0;
  for (const auto& [cell, before, after] : pieces) {
    risen[size] = &cell;
    size += int{after >= kPolicy.repeated_flows} & int{before < kPolicy.repeated_flows} &
            int{!is_service_.contains(cell[kDst])};
  }
  const auto key = [&](size_t i, int mode) { return labels[mode][(*risen[i])[mode]]; };
  for (size_t i = 0; i < size; ++i) labels[kDst].prefetch((*risen[i])[kDst]);
  std::array<uint64_t, tensor::kBlockCells> spots;
  for (size_t i = 0; i < size; ++i) {
    spots[i] = hash(key(i, kDst), hash(key(i, flows::kSrc), key(i, flows::kPort).low));
    __builtin_prefetch(&slots_[spots[i] & (slots_.size() - 1)]);
  }
  for (size_t i = 0; i < size; ++i) {
    if (flows::is_unsure(key(i, flows::kPort))) continue;
    uint16_t& slot = slots_[spots[i] & (slots_.size() - 1)];
    const auto mark = static_cast<uint16_t>(spots[i] >> 50 << 2);
    if ((slot & ~3) != mark) slot = mark;
    if ((slot & 3) == 3) continue;
    ++slot;
    if ((slot & 3) < 3 || named_.size() >= kPolicy.most_waiting) continue;
    if (++named_[key(i, kDst)] >= kPolicy.repeats_of_service) is_service_.insert((*risen[i])[kDst]);
  }
}

std::vector<Key> Repeats::take() {
  const auto named = std::views::keys(std::exchange(named_, {}));
  return {named.begin(), named.end()};
}

}  // namespace tidecp::findings

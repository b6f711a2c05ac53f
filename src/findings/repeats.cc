#include "findings/repeats.h"

#include "findings/policy.h"
#include "flows/schema.h"

namespace tidecp::findings {

using flows::kDst;

// Doubling copies the slots, since the bits of a hash that were used stay the same.
void Repeats::prepare(const tensor::Labels& destinations, size_t bytes) {
  for (size_t half = slots_.size(); 2 * half * sizeof slots_[0] <= bytes; half *= 2) {
    slots_.resize(2 * half);
    std::copy_n(slots_.data(), half, slots_.data() + half);
  }
  if (!destinations.agrees_with(std::exchange(known_, destinations))) is_named_ = {};
  is_named_.words.resize(destinations.size() / 32 + 1);
}

// Hashes are of keys, so that they outlast a renumbering. The two loops overlap their cache misses.
void Repeats::watch(std::span<const tensor::Piece> pieces, std::span<const tensor::Labels> labels) {
  std::array<std::pair<uint64_t, tensor::Index>, tensor::kBlockCells> risen;
  size_t size = 0;
  for (const auto& [cell, before, after] : pieces) {
    if (after < kPolicy.repeated_flows || before >= kPolicy.repeated_flows ||
        is_named_.contains(cell[kDst]))
      continue;
    const uint64_t spot = hash(
        labels[kDst][cell[kDst]],
        hash(labels[flows::kSrc][cell[flows::kSrc]], labels[flows::kPort][cell[flows::kPort]].low));
    __builtin_prefetch(&slots_[spot & (slots_.size() - 1)]);
    risen[size++] = {spot, cell[kDst]};
  }
  for (const auto& [spot, destination] : std::span(risen).first(size)) {
    uint16_t& slot = slots_[spot & (slots_.size() - 1)];
    const auto mark = static_cast<uint16_t>(spot >> 50 << 2);
    if ((slot & ~3) != mark) slot = mark;
    if ((slot & 3) == 3) continue;
    ++slot;
    if ((slot & 3) < 3 || is_named_.contains(destination)) continue;
    is_named_.insert(destination);
    named_.push_back(labels[kDst][destination]);
  }
}

std::vector<Key> Repeats::take() {
  is_named_ = {};
  return std::exchange(named_, {});
}

}  // namespace tidecp::findings

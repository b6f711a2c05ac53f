#include "findings/patterns/pattern.h"

#include <algorithm>
#include <cmath>

namespace tidecp::patterns {

// If the other two modes have one label each, then each fibre has a label of its own in this.
uint64_t Block::label_count(int mode) const {
  const Factor& factor = factors.at(mode);
  const auto estimate = static_cast<uint64_t>(std::llround(factor.label_count()));
  if (!factor.is_sample()) return estimate;
  const auto is_single = [&](int step) {
    return factors.at((mode + step) % kLabelModes).loadings.size() == 1;
  };
  const bool is_exact = is_single(1) && is_single(2) && 4 * fibres < 5 * estimate;
  uint64_t count = is_exact ? fibres : std::min(estimate, cells);
  const auto [first, last] = factor.span;
  if (first.high == last.high && last.low - first.low < count) count = last.low - first.low + 1;
  return std::max<uint64_t>(count, factor.loadings.size() + 1);
}

bool Block::is_sweep(int mode) const {
  const auto [first, last] = factors.at(mode).span;
  return factors.at(mode).is_sample() && first.high == last.high &&
         (last.low - first.low) / 2 < label_count(mode);
}

void Block::add(const Block& other) {
  for (int mode = 0; mode < kLabelModes; ++mode) factors.at(mode).add(other.factors.at(mode));
  for (const auto& [start, activity] : other.periods) {
    periods[start].weight += activity.weight;
    periods[start].surprise += activity.surprise;
  }
  while (periods.size() > kMostPeriods) periods.erase(periods.begin());
  for (const auto& [anchor, burst] : other.anchors) {
    Burst& own = anchors.try_emplace(anchor, burst).first->second;
    own = {std::min(own.first, burst.first), std::max(own.last, burst.last)};
  }
  while (anchors.size() > kMostAnchors)
    anchors.erase(std::ranges::min_element(anchors, {}, [](auto& it) { return it.second.last; }));
  first_seen = std::min(first_seen, other.first_seen);
  cells += other.cells;
  fibres += other.fibres;
  flows += other.flows;
}

Block Pattern::whole() const {
  Block sum = closed;
  sum.add(open);
  return sum;
}

bool Pattern::is_sound() const {
  const auto has_all = [](const Block& block) {
    return !block.empty() && !block.anchors.empty() &&
           std::ranges::none_of(block.factors, [](auto& it) { return it.loadings.empty(); });
  };
  return has_all(closed) || has_all(open);
}

size_t Pattern::bytes() const {
  constexpr size_t kMapNodeBytes = 80;
  size_t sum = sizeof(Pattern);
  for (const Block* block : {&closed, &open}) {
    sum += kMapNodeBytes * (block->periods.size() + block->anchors.size());
    for (const Factor& factor : block->factors) sum += factor.loadings.size() * sizeof(Loading);
  }
  return sum;
}

}  // namespace tidecp::patterns

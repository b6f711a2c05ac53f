#include "findings/patterns/overlap.h"

#include <set>

#include "findings/reach.h"
#include "flows/schema.h"

namespace tidecp::patterns {

using findings::Networks;
using flows::kDst, flows::kPort, flows::kSrc;

bool names_any(const Block& block, int mode, const Networks& labels) {
  const Factor& factor = block.factors.at(mode);
  if (!labels.meets(factor.span)) return false;
  return block.is_sweep(mode) ||
         std::ranges::any_of(factor.loadings, [&](auto& it) { return labels.contains(it.label); });
}

std::vector<std::vector<const findings::Packed*>> findings_meeting(
    std::span<const Block* const> blocks, uint64_t period_seconds, const findings::Book& book,
    Version version) {
  // A finding that meets a block names a host of the block's narrower end.
  std::multimap<Key, size_t> by_host;
  for (size_t i = 0; i < blocks.size(); ++i) {
    const auto& factors = blocks[i]->factors;
    const int mode = factors[kSrc].label_count() <= factors[kDst].label_count() ? kSrc : kDst;
    for (const Loading& it : factors.at(mode).loadings) by_host.emplace(it.label, i);
  }
  const auto keys = std::views::keys(by_host);
  const Networks hosts = Networks::of({}, std::vector(keys.begin(), keys.end()));

  std::vector<std::vector<const findings::Packed*>> found(blocks.size());
  book.for_each_in(version, [&](const findings::Packed& packed) {
    if (!packed.names_any(hosts)) return;
    const findings::Finding finding = packed.unpack();
    const std::array labels{sources_of(finding), destinations_of(finding), ports_of(finding)};
    std::set<size_t> near;
    for (const int mode : {kSrc, kDst}) {
      for (const auto [first, last] : labels.at(mode).ranges()) {
        for (auto it = by_host.lower_bound(first); it != by_host.end() && it->first <= last; ++it)
          near.insert(it->second);
      }
    }
    for (const size_t i : near) {
      const Block& block = *blocks[i];
      const auto meets = [&](int mode) { return names_any(block, mode, labels.at(mode)); };
      if (block.first_seen <= finding.hours.back().low &&
          finding.first_seen.low < block.last_seen() + period_seconds && meets(kPort) &&
          meets(kSrc) && meets(kDst)) {
        found[i].push_back(&packed);
      }
    }
  });
  for (auto& it : found) std::ranges::sort(it, {}, &findings::Packed::id);
  return found;
}

}  // namespace tidecp::patterns

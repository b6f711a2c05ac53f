#include "cluster/ledger/coverage.h"

#include <algorithm>

namespace tidecp::ledger {
namespace {

// The first range that ends at or after `seq`.
auto reaching(auto& ranges, uint64_t seq) {
  return std::ranges::lower_bound(ranges, seq, {}, &std::pair<uint64_t, uint64_t>::second);
}

}  // namespace

bool covers(const Coverage& coverage, const BatchId& id) {
  const auto producer = coverage.find(id.producer);
  if (producer == coverage.end()) return false;
  const auto range = reaching(producer->second, id.seq);
  return range != producer->second.end() && range->first <= id.seq;
}

void insert(SeqRanges& ranges, uint64_t seq) {
  auto range = ranges.insert(reaching(ranges, seq), {seq, seq});
  if (const auto next = range + 1; next != ranges.end() && next->first - 1 == seq) {
    range->second = next->second;
    range = ranges.erase(next) - 1;
  }
  if (range != ranges.begin() && (range - 1)->second + 1 == seq) {
    (range - 1)->second = range->second;
    ranges.erase(range);
  }
}

void erase(SeqRanges& ranges, uint64_t first, uint64_t last) {
  auto range = reaching(ranges, first);
  const auto [least, greatest] = *range;
  range = ranges.erase(range);
  if (last < greatest) range = ranges.insert(range, {last + 1, greatest});
  if (least < first) ranges.insert(range, {least, first - 1});
}

}  // namespace tidecp::ledger

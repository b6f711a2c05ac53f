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

void insert(Coverage& coverage, const BatchId& id) {
  auto& ranges = coverage[id.producer];
  auto range = ranges.insert(reaching(ranges, id.seq), {id.seq, id.seq});
  if (const auto next = range + 1; next != ranges.end() && next->first - 1 == id.seq) {
    range->second = next->second;
    range = ranges.erase(next) - 1;
  }
  if (range != ranges.begin() && (range - 1)->second + 1 == id.seq) {
    (range - 1)->second = range->second;
    ranges.erase(range);
  }
}

void erase(Coverage& coverage, const BatchId& id) {
  auto& ranges = coverage.at(id.producer);
  auto range = reaching(ranges, id.seq);
  const auto [first, last] = *range;
  range = ranges.erase(range);
  if (id.seq < last) range = ranges.insert(range, {id.seq + 1, last});
  if (first < id.seq) ranges.insert(range, {first, id.seq - 1});
  if (ranges.empty()) coverage.erase(id.producer);
}

}  // namespace tidecp::ledger

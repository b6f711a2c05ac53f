#include "cluster/ledger/history_view.h"

#include <algorithm>

namespace tidecp::ledger {
namespace {

template <class Part>
std::vector<Part> parts_within(const std::vector<Part>& parts, tensor::Times times) {
  std::vector<Part> inside;
  for (const Part& part : parts) {
    if (part.times.meets(times)) inside.emplace_back(part).times = shared_times(part.times, times);
  }
  return inside;
}

}  // namespace

HistoryView HistoryView::within(tensor::Times times) const {
  if (times.last < times.first) return {};
  return {parts_within(packs, times), parts_within(late, times)};
}

uint64_t HistoryView::cells() const {
  uint64_t sum = 0;
  for (const Pack& pack : packs) sum += pack.cells;
  for (const LateStripe& one : late) sum += one.stripe.entries;
  return sum;
}

std::vector<tensor::Times> HistoryView::packed_times() const {
  std::vector<tensor::Times> sorted(packs.size());
  std::ranges::transform(packs, sorted.begin(), &Pack::times);
  std::ranges::sort(sorted, {}, &tensor::Times::first);
  std::vector<tensor::Times> periods;
  for (const tensor::Times times : sorted) {
    if (!periods.empty() && periods.back().meets(times)) {
      periods.back().last = std::max(periods.back().last, times.last);
    } else {
      periods.push_back(times);
    }
  }
  return periods;
}

std::vector<tensor::Times> HistoryView::periods() const {
  std::vector<tensor::Times> periods = packed_times();
  // Late rows may lie between two packs.
  for (size_t i = 1; i < periods.size(); ++i) periods[i - 1].last = key_before(periods[i].first);
  for (const LateStripe& one : late) {
    if (periods.empty()) periods.push_back(one.times);
    periods.front().first = std::min(periods.front().first, one.times.first);
    periods.back().last = std::max(periods.back().last, one.times.last);
  }
  return periods;
}

}  // namespace tidecp::ledger

#include "cluster/ledger/arrival_book.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

void ArrivalBook::apply(const Entry& entry, const NoteBins& note) {
  add(note);
  if (const Published* latest = entry.state.latest()) {
    bins.erase(bins.begin(), bins.lower_bound(latest->stored_start().value_or(Key()).low));
  }
}

bool ArrivalBook::knows(uint64_t time, bool has_traffic) const {
  const auto bin = bins.find(time);
  return bin != bins.end() && (bin->second.has_traffic || !has_traffic);
}

void ArrivalBook::add(const NoteBins& note) {
  for (const auto& [time, has_traffic] : note.has_traffic) {
    const Bin first{note.were_live ? static_cast<int64_t>(time) : note.clock};
    bins.try_emplace(time, first).first->second.has_traffic |= has_traffic;
  }
}

}  // namespace tidecp::ledger

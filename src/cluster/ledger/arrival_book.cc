#include "cluster/ledger/arrival_book.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {
namespace {

constexpr int64_t kUndated = INT64_MAX / 2;

}  // namespace

void ArrivalBook::apply(const Entry& entry, const NoteBins& note) {
  const State& state = entry.state;
  NoteBins kept = note;
  if (state.roster.protocol() >= kLevel9) {
    date_restored(note.clock);
    // A bin that came after the decision stays new, by which its batch is told that it is too late.
    const uint64_t decided = state.expiry.decided_start(state);
    std::erase_if(kept.has_traffic, [&](const auto& bin) { return bin.first < decided; });
  }
  add(kept);
  if (const Published* latest = state.latest()) {
    bins.erase(bins.begin(), bins.lower_bound(latest->stored_start().value_or(Key()).low));
  }
}

bool ArrivalBook::knows(uint64_t time, bool has_traffic) const {
  const auto bin = bins.find(time);
  return bin != bins.end() && (bin->second.has_traffic || !has_traffic);
}

std::optional<uint64_t> ArrivalBook::first_new_bin(tensor::Times times, uint64_t start,
                                                   uint64_t width) const {
  const uint64_t first = std::max({times.first.low, start, released_before});
  if (Key{0, first} > times.last) return std::nullopt;
  uint64_t time = (first + width - 1) / width * width;
  while (bins.contains(time)) time += width;
  return Key{0, time} <= times.last ? std::optional(time) : std::nullopt;
}

void ArrivalBook::forget_traffic() {
  for (Bin& bin : std::views::values(bins)) bin.has_traffic = false;
}

bool ArrivalBook::date_restored(int64_t clock) {
  bool any = false;
  for (Bin& bin : std::views::values(bins)) {
    if (bin.arrived_at != kUndated) continue;
    bin.arrived_at = clock;
    any = true;
  }
  return any;
}

void ArrivalBook::note_restore(uint64_t stored_seconds) {
  for (auto& [time, bin] : bins) {
    if (!bin.came_within(time, stored_seconds)) bin.arrived_at = kUndated;
  }
}

void ArrivalBook::add(const NoteBins& note) {
  for (const auto& [time, has_traffic] : note.has_traffic) {
    const Bin first{note.were_live ? static_cast<int64_t>(time) : note.clock};
    bins.try_emplace(time, first).first->second.has_traffic |= has_traffic;
  }
}

}  // namespace tidecp::ledger

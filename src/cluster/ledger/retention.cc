#include "cluster/ledger/retention.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

// Format 5 has no such field, so the former starts stand in for it.
std::optional<Key> Retention::complete_from(const Published& version) const {
  const std::optional<Key> own = std::max(version.complete_from, version.stored_start());
  if (former_starts.empty() || former_starts.begin()->first > version.version) return own;
  return std::max(own, std::optional(Key{0, former_starts.begin()->second}));
}

bool Retention::change(const State& state, const Retain& retain) {
  const uint64_t stored_before = stored_bins();
  const uint64_t before = std::exchange(bins, retain.bins);
  history_bins = retain.history_bins;
  if (state.roster.is_of_first_releases()) return false;
  const bool is_longer = keeps_more(bins, before);
  const bool may_be_short = before == 0 || is_longer;
  if (state.history.span) return may_be_short || keeps_more(stored_bins(), stored_before);
  if ((state.has_window() || state.catalog.newest().window_start) && may_be_short) {
    window_is_short = true;
  }
  return is_longer || state.history.is_kept(state);
}

void Retention::note_version(const State& state, std::optional<Key> start_before) {
  if (!state.has_window()) window_is_short = false;
  if (state.latest()->stored_start() >= start_before || state.roster.is_of_first_releases()) return;
  std::erase_if(former_starts,
                [&](const auto& former) { return former.second <= start_before->low; });
  // The history takes a batch's rows as it is admitted, and the window as its version is computed.
  former_starts[state.latest_version() + (state.latest()->history_start ? 1 : 0)] =
      start_before->low;
}

Flaw Retention::flaw(const State& /*state*/) const {
  const auto starts = std::views::values(former_starts);
  return std::ranges::is_sorted(starts, std::greater()) ? "" : "former starts descend";
}

}  // namespace tidecp::ledger

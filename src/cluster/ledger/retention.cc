#include "cluster/ledger/retention.h"

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

bool Retention::change(const State& state, const Retain& retain) {
  const uint64_t before = std::exchange(bins, retain.bins);
  if (state.roster.is_of_first_releases()) return false;
  const bool is_longer = keeps_more(bins, before);
  if ((state.has_window() || state.catalog.newest().window_start) && (before == 0 || is_longer)) {
    window_is_short = true;
  }
  return is_longer;
}

void Retention::note_version(const State& state, std::optional<Key> start_before) {
  if (state.has_window()) return;
  window_is_short = false;
  if (!start_before || state.roster.is_of_first_releases()) return;
  std::erase_if(opened_windows,
                [&](const auto& opened) { return opened.second <= start_before->low; });
  opened_windows[state.latest_version()] = start_before->low;
}

Flaw Retention::flaw(const State& /*state*/) const {
  const auto starts = std::views::values(opened_windows);
  return std::ranges::is_sorted(starts, std::greater()) ? "" : "opened windows descend";
}

}  // namespace tidecp::ledger

#include "engine/refresh_schedule.h"

#include "cp/gate.h"

namespace tidecp::engine {

std::optional<uint64_t> RefreshSchedule::take_start(const cp::Summary& summary) {
  const cp::Need need = cp::need(summary);
  // Even a model that explains everything is refreshed now and then, to free the recent changes.
  const bool wanted = need == cp::Need::kRefreshNow || entries_ > 100'000 + summary.nonzeros / 4 ||
                      (entries_ > 0 && need == cp::Need::kRefreshSoon);
  if (!wanted) return std::nullopt;
  entries_ = replayed_ = last_replay_ = 0;
  return attempt_.env().random();
}

// Finishing a refresh holds up the rounds while it replays what it missed. So more than a round's
// worth is replayed in the background first, for as long as that gains on the stream.
bool RefreshSchedule::take_replay() {
  const uint64_t missed = entries_ - replayed_;
  if (missed <= attempt_.site.options.round_entries * attempt_.workers->size()) return false;
  if (last_replay_ > 0 && 2 * missed >= last_replay_) return false;
  last_replay_ = missed;
  replayed_ = entries_;
  return true;
}

}  // namespace tidecp::engine

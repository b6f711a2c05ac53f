#include "engine/backlog.h"

#include <algorithm>

#include "cluster/ledger/messages.h"

namespace tidecp::engine {

void Backlog::note_admission(Time now, double entries, double most_entries) {
  if (entries < ledger::PleaseAdmitMore::kLeastShare * most_entries) return note_caught_up();
  entries_ = (began_at_ ? entries_ : 0) + entries;
  if (!began_at_) began_at_ = now;
  last_step_at_ = now;
}

// It has also ended if no admission follows a step. The longer it was, the less a pause means.
std::optional<Duration> Backlog::age(Time now) const {
  if (!began_at_) return std::nullopt;
  const Duration age = now - *began_at_;
  return now < last_step_at_ + std::clamp<Duration>(age / 20, 1s, 10s) ? std::optional(age)
                                                                       : std::nullopt;
}

}  // namespace tidecp::engine

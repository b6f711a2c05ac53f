#include "engine/backlog.h"

#include <algorithm>

#include "cluster/ledger/messages.h"

namespace tidecp::engine {
namespace {

// A steady stream also fills admissions, if the leader waits for it. Workers that only store its
// cells are then idle for so much of the time that they could keep the model current too.
constexpr double kMostIdleShare = 2.0 / 3;
constexpr Duration kWatch = 1s;

}  // namespace

void Backlog::note_idle(Time now, bool idle) {
  if (idle_since_) idled_ += now - *idle_since_;
  idle_since_ = idle ? std::optional(now) : std::nullopt;
  const Duration watched = now - watched_since_;
  if (idle || watched < kWatch) return;
  if (idled_ > kMostIdleShare * watched) note_caught_up();
  watched_since_ = now;
  idled_ = {};
}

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

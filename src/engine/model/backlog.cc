#include "engine/model/backlog.h"

#include <algorithm>
#include <utility>

#include "cluster/ledger/messages.h"

namespace tidecp::engine {
namespace {

// After a stall, senders come back in bunches, since they were all answered or refused together.
constexpr int kLullsAfterStall = 4;

bool is_small(double entries, double most_entries) {
  return entries < ledger::PleaseAdmitMore::kLeastShare * most_entries;
}

}  // namespace

void Backlog::note_admission(Time now, double entries, double most_entries) {
  in_lull_ = false;
  was_small_ = is_small(entries, most_entries);
  if (was_small_) return note_caught_up();
  if (!age(now)) {
    *this = {};
    began_at_ = busy_since_ = now;
  }
  entries_ += entries;
}

void Backlog::note_invited(Time now, double entries, double most_entries) {
  if (is_small(entries, most_entries) && !std::exchange(was_small_, true)) return;
  note_admission(now, entries, most_entries);
}

void Backlog::note_caught_up() {
  if (std::exchange(in_lull_, true)) return;
  if (lulls_left_ == 0) return began_at_.reset();
  --lulls_left_;
}

void Backlog::note_starved(Time now, bool starved) {
  if (!age(now)) began_at_.reset();
  if (!began_at_ || starved == starved_since_.has_value()) return;
  if (starved) {
    slack_ = std::max<Duration>(slack_ - (now - busy_since_), 0s);
    starved_since_ = now;
  } else {
    slack_ += now - *std::exchange(starved_since_, {});
    busy_since_ = now;
  }
}

void Backlog::note_stall() {
  ++stalls_;
  lulls_left_ = kLullsAfterStall;
}

// Rounds that only store cells publish nothing, so they never catch up. The backlog has then ended
// once they wait more than they work.
std::optional<Duration> Backlog::age(Time now) const {
  if (!began_at_) return std::nullopt;
  const Duration age = now - *began_at_;
  const Duration slack = slack_ + (now - starved_since_.value_or(now));
  return slack < longest_pause(now) ? std::optional(age) : std::nullopt;
}

// The longer a backlog was, the less a pause means.
Duration Backlog::longest_pause(Time now) const {
  return std::clamp<Duration>((now - began_at_.value_or(now)) / 20, 1s, 10s);
}

}  // namespace tidecp::engine

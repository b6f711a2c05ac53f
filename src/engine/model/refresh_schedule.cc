#include "engine/model/refresh_schedule.h"

#include "cluster/ledger/refusals.h"
#include "cp/gate.h"

FILE_RUNS_LOCKED

namespace tidecp::engine {
namespace {

// A refresh that is merely useful waits so many times as long as the last one took. So those take a
// third of the time at most, however fast the tensor changes.
constexpr int kRest = 2;

// The stream has stopped once it has paused for all of these, so that a feed with short pauses does
// not keep a large tensor refreshing. The last is in seconds, for each nonzero of a worker.
constexpr Duration kLeastPause = 2s;
constexpr double kPauseInRefreshes = 3;
constexpr double kPauseForANonzero = 1e-7;

// A trickle never pauses, and hardly grows the tensor. Its flows wait as long as this many pauses.
constexpr double kLongestWaitInPauses = 5;

// By then the leader refuses batches, if a worker lacks the memory to search an inherited model.
constexpr Duration kWordOfRoom = 2s;
constexpr Duration kWordOfRoomByWorker = 8ms;

}  // namespace

void RefreshSchedule::observe(bool is_backlogged) {
  is_backlogged_ = is_backlogged;
  const ledger::Published* latest = attempt_.state().latest();
  if (!published_at_ && latest != nullptr && latest->attempt == attempt_.number)
    published_at_ = attempt_.env().now();
}

double RefreshSchedule::pause_seconds(const cp::Summary& summary) const {
  return std::max({to_seconds(kLeastPause), kPauseInRefreshes * to_seconds(took_),
                   kPauseForANonzero * summary.nonzeros / attempt_.workers->size()});
}

bool RefreshSchedule::is_owed(const cp::Summary& summary) const {
  if (attempt_.state().refusal() == ledger::Refusal::kMemoryForRefresh) return false;
  if (cp::is_inherited(summary)) {
    return attempt_.env().now() >
           began_at_ + kWordOfRoom + kWordOfRoomByWorker * attempt_.workers->size();
  }
  if (!published_at_) return false;
  const double pause = pause_seconds(summary);
  const Time now = attempt_.env().now();
  const bool stopped = attempt_.state().backlog.pending_entries == 0 &&
                       to_seconds(now - std::max(last_round_at_, *published_at_)) > pause;
  const bool overdue = !is_backlogged_ && to_seconds(now - unswept_since_.value_or(now)) >
                                              kLongestWaitInPauses * pause;
  return !summary.exact && (stopped || overdue) && upkeep_.is_paid(now, summary);
}

bool RefreshSchedule::has_rested() const {
  return attempt_.env().now() >= finished_at_ + kRest * took_;
}

bool RefreshSchedule::is_outgrown(const cp::Summary& summary) const {
  return entries_ > 100'000 + summary.nonzeros / 4;
}

bool RefreshSchedule::is_stale() const {
  return since_start_ > 0 && attempt_.env().now() - started_at_ < took_ / 2;
}

// Finishing a refresh holds up the rounds while it replays what it missed. So more than two rounds'
// worth is replayed in the background first, for as long as that gains on the stream.
bool RefreshSchedule::take_replay() {
  const uint64_t full = attempt_.version_entries();
  if (missed_ <= std::clamp(2 * last_round_, full / 8, full)) return false;
  if (last_replay_ > 0 && 2 * missed_ >= last_replay_) return false;
  last_replay_ = std::exchange(missed_, 0);
  return true;
}

void RefreshSchedule::note_start() {
  started_at_ = attempt_.env().now();
  since_start_ = missed_ = last_replay_ = 0;
}

void RefreshSchedule::note_finish(bool swept) {
  entries_ = since_start_;
  if (!swept) return;
  finished_at_ = attempt_.env().now();
  took_ = finished_at_ - started_at_;
  unswept_since_.reset();
  upkeep_.note_start();
  upkeep_.note_entries(started_at_, entries_);
}

void RefreshSchedule::note_entries(uint64_t entries) {
  if (entries == 0) return;
  entries_ += entries;
  since_start_ += entries;
  missed_ += entries;
  last_round_ = entries;
  last_round_at_ = attempt_.env().now();
  upkeep_.note_entries(last_round_at_, entries);
  if (!unswept_since_) unswept_since_ = last_round_at_;
}

}  // namespace tidecp::engine

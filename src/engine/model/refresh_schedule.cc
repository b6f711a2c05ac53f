#include "engine/model/refresh_schedule.h"

#include "cluster/ledger/refusals.h"
#include "cp/gate.h"

FILE_RUNS_LOCKED

namespace tidecp::engine {
namespace {

// A check starts between these shares of the gate's room. The second counts another round, and so
// many times the entries that came during the last check.
constexpr double kEarliestCheck = 0.3;
constexpr double kLatestCheck = 0.9;
constexpr double kChecksInReserve = 1.5;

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

bool is_closed(const cp::Summary& summary) { return cp::need(summary) == cp::Need::kRefreshNow; }

}  // namespace

void RefreshSchedule::observe(const cp::Model& model, bool is_backlogged) {
  is_backlogged_ = is_backlogged;
  const ledger::Published* latest = attempt_.state().latest();
  if (!published_at_ && latest != nullptr && latest->attempt == attempt_.number)
    published_at_ = attempt_.env().now();
  has_check_failed_ |= !checking_since_ && unchecked_ == 0 && checked_ == cp::Depth::kLook;
  has_check_failed_ &= is_closed(model.summary);
}

bool RefreshSchedule::awaits_refresh(const cp::Model& model) const {
  return is_closed(model.summary) && (has_check_failed_ || !cp::can_check(model));
}

// A check costs much the same whenever it comes. So where checks end before much more has arrived,
// they start late, and are fewer.
bool RefreshSchedule::wants_check(const cp::Summary& summary) const {
  const double coming = last_round_ + kChecksInReserve * during_check_;
  const double used = cp::room_used(summary);
  return used > kEarliestCheck &&
         used * (1 + coming / std::max<double>(unchecked_, 1)) >= kLatestCheck;
}

// With nothing new, only a deeper check than the last can do more.
bool RefreshSchedule::take_check(const cp::Model& model, cp::Depth depth) {
  if (!cp::can_check(model) || has_check_failed_ || (unchecked_ == 0 && checked_ >= depth))
    return false;
  const cp::Summary& summary = model.summary;
  const bool wants_look =
      depth == cp::Depth::kLook && cp::sweep_due(summary) &&
      (model.watch->refresh == cp::Urgency::kNone || cp::sweep_presses(summary));
  if (!is_closed(summary) && !wants_check(summary) && !wants_look) return false;
  unchecked_ = 0;
  checked_ = depth;
  checking_since_ = attempt_.env().now();
  return true;
}

// Little is admitted behind a closed gate, so more would have come during a check that was late.
void RefreshSchedule::note_check_end(bool was_late) {
  during_check_ = std::max(unchecked_ + (was_late ? last_round_ : 0), 3 * during_check_ / 4);
  check_took_ = attempt_.env().now() - std::exchange(checking_since_, {}).value();
}

bool RefreshSchedule::is_due(const cp::Model& model) const {
  const cp::Summary& summary = model.summary;
  if (cp::is_inherited(summary) || is_owed(summary)) return is_owed(summary);
  if (awaits_refresh(model)) return true;
  // Even a model that explains everything is refreshed now and then, to free the recent changes.
  const bool is_old = entries_ > 100'000 + summary.nonzeros / 4;
  if (!cp::can_check(model)) {
    return is_old || (entries_ > 0 && (cp::sweep_due(summary) || wants_check(summary)));
  }
  const bool is_useful = is_old || model.watch->refresh == cp::Urgency::kUseful;
  return model.watch->refresh == cp::Urgency::kPressing ||
         (is_useful && attempt_.env().now() >= finished_at_ + kRest * took_);
}

double RefreshSchedule::pause_seconds(const cp::Summary& summary) const {
  return std::max({to_seconds(kLeastPause), kPauseInRefreshes * to_seconds(took_),
                   kPauseForANonzero * summary.nonzeros / attempt_.workers->size()});
}

// Whether the stream has stopped or only trickles, and has left a model that only rounds have
// brought up to date. One full refresh then does all that was put off for more cells to come, once
// that is paid for (upkeep.h). One is also owed to a model that release 0.4.0 fitted. None is while
// a node may lack the memory for it.
bool RefreshSchedule::is_owed(const cp::Summary& summary) const {
  if (attempt_.state().refusal() == ledger::Refusal::kMemoryForRefresh) return false;
  const Time now = attempt_.env().now();
  if (cp::is_inherited(summary)) {
    return now > began_at_ + kWordOfRoom + kWordOfRoomByWorker * attempt_.workers->size();
  }
  if (!published_at_) return false;
  const double pause = pause_seconds(summary);
  const bool stopped = attempt_.state().backlog.pending_entries == 0 &&
                       to_seconds(now - std::max(last_round_at_, *published_at_)) > pause;
  const bool overdue = !is_backlogged_ && to_seconds(now - unswept_since_.value_or(now)) >
                                              kLongestWaitInPauses * pause;
  return !summary.exact && (stopped || overdue) && upkeep_.is_paid(now, summary);
}

void RefreshSchedule::note_none_running() {
  started_at_ = attempt_.env().now();
  since_start_ = missed_ = last_replay_ = 0;
}

void RefreshSchedule::note_finish(bool swept) {
  checked_.reset();
  has_check_failed_ = false;
  unchecked_ = missed_;
  entries_ = since_start_;
  if (!swept) return;
  finished_at_ = attempt_.env().now();
  took_ = finished_at_ - started_at_;
  unswept_since_.reset();
  upkeep_.note_start();
  upkeep_.note_entries(started_at_, entries_);
}

// Finishing a refresh holds up the rounds while it replays what it missed. So more than a round's
// worth is replayed in the background first, for as long as that gains on the stream.
bool RefreshSchedule::take_replay() {
  if (missed_ <= attempt_.version_entries()) return false;
  if (last_replay_ > 0 && 2 * missed_ >= last_replay_) return false;
  last_replay_ = std::exchange(missed_, 0);
  return true;
}

void RefreshSchedule::note_entries(uint64_t entries) {
  if (entries == 0) return;
  unchecked_ += entries;
  entries_ += entries;
  since_start_ += entries;
  missed_ += entries;
  last_round_ = entries;
  last_round_at_ = attempt_.env().now();
  upkeep_.note_entries(last_round_at_, entries);
  if (!unswept_since_) unswept_since_ = last_round_at_;
}

}  // namespace tidecp::engine

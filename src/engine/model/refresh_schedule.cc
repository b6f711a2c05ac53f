#include "engine/model/refresh_schedule.h"

#include "cluster/ledger/messages.h"
#include "cluster/ledger/refusals.h"
#include "cp/gate.h"

FILE_RUNS_LOCKED

namespace tidecp::engine {
namespace {

// A backlog is only the tail of a stall until it is this old, and has brought this many entries for
// each stored nonzero. Refreshes cost such a tail little, and its versions are still wanted.
constexpr Duration kLeastBacklog = 1s;
constexpr double kLeastBacklogShare = 0.25;

// Or until it has itself met this many long stalls, or has lasted this long and twice as long as a
// refresh, since it then gains little on the stream.
constexpr int kLeastStalls = 2;
constexpr Duration kLongBacklog = 60s;

// A stream that the cluster has kept up with is no load until it is this far behind, and two
// refreshes' time. Up to there it catches up with its versions coming as usual.
constexpr Duration kLongestLag = 2min;

// The most entries between refreshes, for each stored nonzero. After a long refresh only time
// counts, unless old cells are waiting to expire.
constexpr double kMostGrowth = 0.5;
constexpr Duration kLongRefresh = 2s;

// A backlog goes on without a refresh for at most this share of its age.
constexpr double kMostRestShare = 0.75;

// A backlog may bring this many entries for each published nonzero before it is old enough for the
// rules above. Nothing of the model would last, so it is then a load at once, for up to this long.
constexpr double kDwarfing = 8;
constexpr Duration kFirstRest = 30s;

// A sender with one batch in flight hides its backlog during a stall. So while the tensor doubles
// from version to version, the next refresh waits up to this long for it, or until such a silence.
constexpr Duration kMostForSenders = 1s;
constexpr Duration kSendersSilence = 300ms;

constexpr int kSilencesInAPause = 5;

// Outside a backlog, about this many may share the refresh that opens the gate.
constexpr double kAdmissionsForARefresh = 3.5;

// A probe starts between these shares of the gate's room. The second counts another round, and so
// many times the entries that came during the last probe.
constexpr double kEarliestProbe = 0.3;
constexpr double kLatestProbe = 0.9;
constexpr double kProbesInReserve = 1.5;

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

bool RefreshSchedule::is_due(const cp::Summary& summary) const {
  if (cp::is_inherited(summary)) return is_owed(summary);
  const cp::Need need = cp::need(summary);
  // Even a model that explains everything is refreshed now and then, to free the recent changes.
  const bool wanted = need == cp::Need::kRefreshNow || entries_ > 100'000 + summary.nonzeros / 4 ||
                      (entries_ > 0 && (cp::sweep_due(summary) || wants_probe(summary)));
  return (wanted && !yields_to_backlog(summary)) || is_owed(summary);
}

// A probe costs much the same whenever it comes. So where probes end before much more has arrived,
// they start late, and are fewer.
bool RefreshSchedule::wants_probe(const cp::Summary& summary) const {
  const double coming = last_round_ + kProbesInReserve * during_probe_;
  const double used = cp::room_used(summary);
  return used > kEarliestProbe &&
         used * (1 + coming / std::max<double>(unaudited_, 1)) >= kLatestProbe;
}

// With nothing new, the last audit has failed, and only a deeper one can do more.
bool RefreshSchedule::take_audit(const cp::Summary& summary, cp::Depth depth) {
  if (!wants_probe(summary) || (unaudited_ == 0 && audited_ >= depth)) return false;
  unaudited_ = 0;
  audited_ = depth;
  return true;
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
  const bool overdue = !is_backlogged() && to_seconds(now - unswept_since_.value_or(now)) >
                                               kLongestWaitInPauses * pause;
  return !summary.exact && (stopped || overdue) && upkeep_.is_paid(now, summary);
}

bool RefreshSchedule::wants_more_first(const cp::Summary& summary, uint64_t entries) const {
  if (!are_dear()) return false;
  const double turnover = entries * summary.energy / std::max<double>(summary.nonzeros, 1);
  const bool closes = cp::need(summary) == cp::Need::kRefreshNow ||
                      cp::kLeadPerTurnover * turnover > cp::allowance(summary);
  return closes && entries_ < kAdmissionsForARefresh * attempt_.version_entries();
}

std::optional<uint64_t> RefreshSchedule::take_start(const cp::Summary& summary) {
  if (!is_due(summary)) return std::nullopt;
  entries_ = unaudited_ = 0;
  audited_.reset();
  is_probing_ = !cp::sweep_due(summary);
  return attempt_.env().random();
}

// A refresh costs much the same however much is new, so a backlog clears sooner with fewer of them.
// Each must be followed by a version, or none might ever be published.
bool RefreshSchedule::yields_to_backlog(const cp::Summary& summary) const {
  const Time now = attempt_.env().now();
  const Duration age = backlog_.age(now).value_or(0s);
  const Duration longest_rest = attempt_.site.options.refresh_rest * took_;
  if (!are_dear() || is_merely_behind()) return false;
  if (attempt_.state().latest_version() <= finished_in_) return false;
  if (dwarfs_the_tensor() || awaits_senders()) return true;
  // The next refresh will take longer than the last by as much as the tensor has grown.
  const double growth = entries_ / std::max<double>(summary.nonzeros, 1);
  const double rest =
      std::min(kMostRestShare * to_seconds(age), (1 + growth) * to_seconds(longest_rest));
  const bool may_grow = growth < kMostGrowth || (took_ > kLongRefresh && !outgrew_window_);
  const bool lasts = backlog_.entries() > kLeastBacklogShare * summary.nonzeros ||
                     backlog_.stalls() >= kLeastStalls || age > std::max(kLongBacklog, 2 * took_);
  return age >= kLeastBacklog && lasts && to_seconds(now - finished_at_) < rest && may_grow;
}

bool RefreshSchedule::is_merely_behind() const {
  const std::optional<Duration> age = backlog_.age(attempt_.env().now());
  return age && pace_.explains(*age, backlog_.entries(), kLongestLag + 2 * longest_);
}

// Whether refreshes cost enough to be worth putting off.
bool RefreshSchedule::are_dear() const {
  return attempt_.site.options.refresh_rest * took_ >= kLeastBacklog;
}

bool RefreshSchedule::dwarfs_the_tensor() const {
  const ledger::Published* latest = attempt_.state().latest();
  return latest != nullptr && !outgrew_window_ &&
         backlog_.age(attempt_.env().now()).value_or(kFirstRest) < kFirstRest &&
         backlog_.entries() >=
             std::max<double>(kDwarfing * latest->figures.nonzeros, attempt_.version_entries());
}

bool RefreshSchedule::awaits_senders() const {
  const ledger::Published* latest = attempt_.state().latest();
  return latest != nullptr && entries_ > latest->figures.nonzeros &&
         attempt_.env().now() < std::min(finished_at_ + std::min(took_, kMostForSenders),
                                         last_round_at_ + kSendersSilence);
}

Duration RefreshSchedule::pause_before_the_rest() const {
  return awaits_senders() ? 0s : backlog_.longest_pause(attempt_.env().now()) / kSilencesInAPause;
}

// Skipping the model costs one full refresh. That is surely worth it only once the backlog has
// lasted longer than refreshes take, so a short one never stops the versions of a large tensor.
bool RefreshSchedule::is_loading() const {
  if (is_merely_behind()) return false;
  return dwarfs_the_tensor() || backlog_.age(attempt_.env().now()).value_or(0s) >
                                    std::max(2 * longest_, 3 * kLeastBacklog);
}

void RefreshSchedule::note_admissions(bool are_invited, bool are_beside_refresh) {
  const ledger::State& state = attempt_.state();
  const ledger::Catalog& catalog = state.catalog;
  if (!published_at_ && state.latest() != nullptr && state.latest()->attempt == attempt_.number)
    published_at_ = attempt_.env().now();
  if (state.published_through() == catalog.last()) backlog_.note_caught_up();
  if (!is_backlogged()) pace_.note_caught_up(attempt_.env().now());
  if (admitted_ == catalog.last()) return;
  const double entries =
      catalog.entries(std::max(admitted_, catalog.saved_through), catalog.last());
  admitted_ = catalog.last();
  pace_.note_entries(entries);
  if (are_beside_refresh) return;
  const auto note = are_invited ? &Backlog::note_invited : &Backlog::note_admission;
  (backlog_.*note)(attempt_.env().now(), entries, attempt_.version_entries());
}

// Little is admitted behind a closed gate, so more would have come during a probe that was late.
void RefreshSchedule::note_probe(bool was_late) {
  during_probe_ = std::max(unaudited_ + (was_late ? last_round_ : 0), 3 * during_probe_ / 4);
}

void RefreshSchedule::note_finish(bool swept, bool stalled) {
  finished_at_ = attempt_.env().now();
  // A probe says nothing about the full refresh that a backlog puts off.
  if (swept) {
    took_ = finished_at_ - started_at_;
    unswept_since_.reset();
    upkeep_.note_start();
    upkeep_.note_entries(started_at_, entries_);
  }
  if (std::exchange(is_probing_, false) && !swept) note_probe(stalled);
  if (swept && stalled && took_ > kLongRefresh) backlog_.note_stall();
  longest_ = std::max(longest_, finished_at_ - started_at_);
  finished_in_ = attempt_.state().latest_version();
}

void RefreshSchedule::note_none_running() {
  started_at_ = attempt_.env().now();
  missed_ = last_replay_ = 0;
}

// Finishing a refresh holds up the rounds while it replays what it missed. So more than a round's
// worth is replayed in the background first, for as long as that gains on the stream.
bool RefreshSchedule::take_replay() {
  if (missed_ <= attempt_.version_entries()) return false;
  if (last_replay_ > 0 && 2 * missed_ >= last_replay_) return false;
  last_replay_ = std::exchange(missed_, 0);
  return true;
}

}  // namespace tidecp::engine

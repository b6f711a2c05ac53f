#include "engine/scheduler/pace.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidecp::engine {
namespace {

struct Policy {
  // Shares of a full admission. Less than the first is no sign that batches are left waiting, and
  // less than the second makes no backlog, even of senders with little in flight.
  double full = 0.75;
  double trickle = 0.125;
  double trickle_of_tensor = 0.25;  // This share of the tensor is none, however many workers wait.

  // A version takes batches for so many times as long as it then takes to open the gate. In a load,
  // the same multiple of the load's age is a bound too.
  int taking = 3;

  // No version is held this long for batches, and no batch this long for a version, unless that
  // gains much.
  Duration noticeable = 1s;

  // A batch may wait this long to spare a version a second refresh. Soon after, it is turned away.
  Duration longest_hold = 3s;

  // So many entries need not wait even that long, however little room the gate has.
  uint64_t small_entries = 1000;

  // A feed goes on beside so many of a version's holds. Each may call for another.
  int holds_beside_feed = 2;

  // A backlog is a load once it has lasted as long as the cluster had kept up, but this long at
  // most, or has brought so many entries for each one that was there before. The first version of
  // such a load may wait this long.
  Duration longest_lag = 2min;
  double dwarfing = 8;
  Duration first_wait = 30s;

  // A check can vouch for a refreshed model that has missed about this share of its tensor. It is
  // also what a load may add while old bins wait to expire.
  double most_growth = 0.5;

  // A load has eased once it needs less than this share of the rounds' time. It is above a half,
  // so that half of a load's rate is none. It must also have brought less than this share of the
  // tensor in a refresh's time, or it would outgrow the refresh.
  double least_pressure = 0.6;
  double least_growth = 0.25;

  // Nor has it eased while it brings more entries a second than the peak of any feed. On many nodes
  // it may still leave the rounds waiting, since its batches take seconds to store.
  double fastest_feed = 6e6;

  // After a pause, batches at this share of a load's rate are that load again. To take a feed for
  // it costs a part of a refresh, and the opposite mistake one or two more.
  double resumed_rate = 0.25;

  // A round that takes over so many times its entries' best has waited for a job, and that says
  // nothing of the senders.
  int slowest_round = 4;

  uint64_t most_unstored = 4;  // These two are in full admissions.
  uint64_t far_ahead = 2;
};
constexpr Policy kPolicy;

}  // namespace

void Pace::Pressure::note(uint64_t entries, Duration took, uint64_t full_admission) {
  if (entries > 0) {
    entries_ += entries;
    largest_ = std::max(largest_, entries);
    seconds_an_entry_ = std::min(seconds_an_entry_, to_seconds(took) / entries);
    const Duration at_best = from_seconds(entries * seconds_an_entry_);
    const bool is_large = entries >= std::min<double>(kPolicy.full * largest_, full_admission);
    if (is_large) took = std::min(took, kPolicy.slowest_round * at_best);
    needed_ += is_large ? took : at_best;
  }
  passed_ += took;
}

bool Pace::Pressure::has_eased(Duration span, int spans, uint64_t tensor) {
  if (passed_ < spans * span) return false;
  const bool has_eased = needed_ < kPolicy.least_pressure * passed_ &&
                         entries_ < spans * kPolicy.least_growth * tensor &&
                         entries_ < kPolicy.fastest_feed * to_seconds(passed_);
  passed_ = needed_ = {};
  entries_ = 0;
  return has_eased;
}

void Pace::observe(const Facts& facts) {
  const Facts before = std::exchange(facts_, facts);
  if (facts_.refresh == 0s) facts_.refresh = before.refresh;
  if (before.version != 0) follow_credit(before);
  if (before.is_held) turn_.held += facts.now - before.now;
  turn_.has_refused |= before.turns_away;
  if (backlog_ && is_over(before)) {
    if (puts_off_model()) {
      turn_.interrupted = backlog_;
      turn_.has_paused = has_paused();
    }
    backlog_.reset();
  }
  if (facts.version != before.version) {
    last_hold_ = turn_.held;
    last_began_ = turn_.began.value_or(last_began_);
    is_outrun_ = turn_.refreshes > 0 && (is_outrun_ || turn_.refreshes > kPolicy.holds_beside_feed);
    published_ += before.pending;
    turn_ = {};
  }
  if (const auto load = std::exchange(resumed_, {})) resume(*load);
  if (!turn_.began && facts.pending > 0) turn_.began = facts.now;
  if (missing_for_load() == 0) go_on_loading();
  follow_backlog();
  follow_hold(before);
  if (should_put_off()) {
    turn_.put_off = PutOff::kNow;
  } else if (puts_off_model()) {
    turn_.put_off = PutOff::kOver;
  }
}

PaceMemory Pace::memory() const {
  PaceMemory memory{credit_, facts_.refresh};
  if (is_load()) {
    memory.load = {facts_.now - backlog_->began, backlog_->least_pause, facts_.version,
                   facts_.now - turn_.began.value_or(facts_.now), turn_.put_off};
  }
  return memory;
}

// The recovery's time is left out. Senders were turned away meanwhile, and take a while to come
// back.
void Pace::resume(const PaceMemory::Load& load) {
  const Time now = facts_.now;
  backlog_ = {.began = now - load.age,
              .fed_at = now + kPolicy.longest_hold,
              .least_pause = load.least_pause,
              .is_load = true};
  if (load.version != facts_.version || facts_.pending == 0) return;
  turn_.began = now - load.taken;
  turn_.put_off = load.put_off;
}

// A version that refuses batches has not kept up, however little it has taken. A feed that has just
// needed a load has not shown that it can do without.
void Pace::follow_credit(const Facts& before) {
  const Duration passed = facts_.now - before.now;
  if (before.turns_away) {
    credit_ -= passed + std::exchange(unjudged_, {});
  } else if (before.is_starved) {
    credit_ += passed;
  } else if (has_lasted() || (backlog_ && before.is_held && is_full(before.pending))) {
    credit_ -= passed;
  } else {
    unjudged_ += passed;
  }
  // Only what has queued up meanwhile shows whether a version has kept up.
  if (facts_.version != before.version)
    credit_ += (is_full(facts_.pending) ? -1 : 1) * std::exchange(unjudged_, {});
  credit_ = is_load() ? 0s : std::min(credit_, kPolicy.longest_lag);
  has_eased_ &= credit_ < kPolicy.first_wait + facts_.refresh;
}

void Pace::follow_backlog() {
  const Time now = facts_.now;
  if (!backlog_) {
    if ((facts_.unstored < trickle() && !facts_.turns_away) || turn_.put_off != PutOff::kNotYet)
      return;
    backlog_ = {.began = now,
                .published = published_,
                .earlier = std::max(facts_.nonzeros, published_),
                .fed_at = now};
  }
  const uint64_t entries = published_ - backlog_->published + facts_.pending;
  backlog_->is_load |= entries >= kPolicy.dwarfing * backlog_->earlier ||
                       ((has_lasted() || turn_.refreshes > 0) && credit_ < -facts_.refresh);
}

bool Pace::has_lasted() const { return backlog_ && published_ > backlog_->published; }

bool Pace::has_paused() const { return facts_.now - backlog_->fed_at >= longest_pause(); }

bool Pace::is_over(const Facts& before) {
  Backlog& backlog = *backlog_;
  const Time now = facts_.now;
  // Batches may have come during a long step.
  if (!before.is_starved || facts_.unstored > 0) backlog.fed_at = std::max(backlog.fed_at, now);
  if (has_paused()) return true;
  if (facts_.version != before.version) {
    // Senders that were turned away during a long hold take a while to come back.
    if (turn_.has_refused) backlog.fed_at = now + kPolicy.longest_hold;
    return !is_load() && now >= backlog.fed_at && (!is_full(before.pending) || facts_.pending == 0);
  }

  const uint64_t stored = (facts_.pending - facts_.unstored) - (before.pending - before.unstored);
  if (before.is_held || (stored == 0 && !before.is_starved) || now < backlog.fed_at) return false;
  backlog.pressure.note(stored, now - before.now, facts_.full_admission);
  // A sender that is slower than the rounds, but too fast for versions, must not keep refreshes
  // busy. Nor may a brief gap pass for ease, because the last refresh was of few cells.
  const Duration span = std::max(facts_.refresh, kPolicy.noticeable);
  const bool is_short = span < kPolicy.taking * kPolicy.noticeable;
  const bool has_eased = backlog.pressure.has_eased(
      span, has_eased_ || is_short ? kPolicy.taking : 1, facts_.nonzeros + facts_.pending);
  if (!is_load() || !has_eased) return false;
  has_eased_ = true;
  return true;
}

void Pace::follow_hold(const Facts& before) {
  if (turn_.first_held) turn_.refreshes += facts_.refreshes - before.refreshes;
  if (!facts_.is_held || facts_.refreshes > before.refreshes) {
    if (const auto pending = std::exchange(turn_.pending_before_hold, {}))
      turn_.setbacks += facts_.pending > *pending ? 1 : 0;
  }
  if (!facts_.is_held) return;
  if (!turn_.first_held) {
    turn_.first_held = facts_.now;
    turn_.first_held_entries = facts_.nonzeros + facts_.pending;
  }
  if (turn_.pending_before_hold) return;
  turn_.pending_before_hold = facts_.pending;
  turn_.last_held = facts_.now;
}

uint64_t Pace::share(double of_admission) const {
  return std::ceil(of_admission * facts_.full_admission);
}

// Senders do not grow with the cluster, and a small tensor needs a refresh for far less than a
// large cluster could take.
uint64_t Pace::trickle() const {
  const uint64_t of_all = share(kPolicy.trickle);
  return std::clamp<uint64_t>(kPolicy.trickle_of_tensor * facts_.nonzeros,
                              (of_all + facts_.workers - 1) / facts_.workers, of_all);
}

uint64_t Pace::small_batch() const {
  return std::min(kPolicy.small_entries, facts_.full_admission);
}

bool Pace::is_full(uint64_t entries) const { return entries >= share(kPolicy.full); }

bool Pace::is_worth_sharing(Duration cost) const { return rest_ * cost >= kPolicy.noticeable; }

// The longer a backlog was, the less a pause means.
Duration Pace::longest_pause() const {
  return std::max(std::min<Duration>((facts_.now - backlog_->began) / 20, 10s),
                  backlog_->least_pause);
}

// In entries a second. Batches that come as fast after a break are that load again.
double Pace::least_rate(const Backlog& load) const {
  const Duration age = turn_.first_held.value_or(facts_.now) - load.began;
  const double entries = published_ - load.published + facts_.pending;
  return std::min(kPolicy.fastest_feed,
                  kPolicy.resumed_rate * entries / to_seconds(std::max(age, kPolicy.noticeable)));
}

// A version may begin its refresh in a load's pause, or just before its senders are back. The load
// goes on once more has come than a feed could have brought, and this is what it lacks for that.
std::optional<uint64_t> Pace::missing_for_load() const {
  const bool is_of_load = turn_.interrupted || (is_load() && turn_.put_off == PutOff::kNotYet);
  if (!is_of_load || !turn_.first_held || !facts_.awaits_refresh || turn_.refreshes > 0 ||
      facts_.version == 1 || facts_.refresh < kPolicy.noticeable) {
    return std::nullopt;
  }
  // A load that has only slowed down may be a feed that is just too fast for versions.
  const double rate = turn_.interrupted && !turn_.has_paused
                          ? kPolicy.fastest_feed
                          : least_rate(turn_.interrupted ? *turn_.interrupted : *backlog_);
  const double held = to_seconds(facts_.now - *turn_.first_held);
  const uint64_t wanted = turn_.first_held_entries + std::max<uint64_t>(rate * held, trickle());
  return wanted - std::min(wanted, facts_.nonzeros + facts_.pending);
}

void Pace::go_on_loading() {
  if (turn_.interrupted) {
    backlog_ = turn_.interrupted;
    backlog_->least_pause = std::min(2 * (facts_.now - backlog_->fed_at), kPolicy.first_wait);
    backlog_->fed_at = facts_.now;
    backlog_->pressure = {};
  }
  turn_ = {.began = turn_.began, .put_off = PutOff::kNow};
}

bool Pace::should_put_off() const {
  // A load saves cells ahead of the latest version, so there must be one.
  if (!is_load() || facts_.version == 1 || !turn_.began || turn_.put_off == PutOff::kOver)
    return false;
  if (turn_.put_off == PutOff::kNotYet) {
    // The load may have ended with its last version. A feed that follows must keep its model.
    const Duration gathered = std::min(facts_.now - last_began_, kPolicy.longest_hold);
    const double of_load = has_lasted() ? least_rate(*backlog_) * to_seconds(gathered) : 0;
    // A version that has begun to wait goes on with that, unless a load dwarfs what it had then.
    const bool is_worth_it = turn_.first_held
                                 ? facts_.pending >= kPolicy.dwarfing * turn_.first_held_entries
                                 : (facts_.refresh == 0s || is_worth_sharing(facts_.refresh)) &&
                                       (facts_.pending >= std::max<double>(trickle(), of_load) ||
                                        facts_.now < backlog_->fed_at);
    if (!is_worth_it) return false;
  }
  // The next refresh will take longer than the last by as much as the tensor has grown.
  const double growth = facts_.pending / std::max<double>(facts_.nonzeros, 1);
  const Duration refresh = std::max(facts_.refresh, kPolicy.noticeable / rest_);
  const Duration by_cost = from_seconds(rest_ * (1 + growth) * to_seconds(refresh));
  const Duration by_age =
      std::max(kPolicy.taking * (*turn_.began - backlog_->began), kPolicy.first_wait);
  // A feed that is too fast for versions gets as many as it can afford. Nobody follows a faster
  // one.
  const Duration taken = facts_.now - *turn_.began;
  const bool may_be_feed = facts_.pending < kPolicy.fastest_feed * to_seconds(taken);
  if (!may_be_feed && spares_a_late_version(by_age - taken)) return false;
  return taken < by_age && (taken < by_cost || !may_be_feed) &&
         !(facts_.outgrew_window && growth >= kPolicy.most_growth);
}

// A version that falls due late in a load costs nearly as much as its last. If the load is to fill
// the window, one that comes when a third of that is there lets the next wait for the end.
bool Pace::spares_a_late_version(Duration until_due) const {
  const double growth = facts_.growth_to_window;
  const double rest_of_load = (growth - 1) * to_seconds(facts_.now - backlog_->began);
  return growth <= kPolicy.taking && growth > kPolicy.taking - 1 &&
         kPolicy.taking * facts_.pending > facts_.nonzeros && to_seconds(until_due) < rest_of_load;
}

bool Pace::runs_far_ahead() const {
  return facts_.version > 1 && !turn_.first_held &&
         facts_.pending - facts_.unstored > kPolicy.far_ahead * facts_.full_admission;
}

std::optional<Pace::Invitation> Pace::invitation() const {
  if (puts_off_model()) return Invitation{share(kPolicy.trickle), longest_pause() / 5};
  if (const auto least = missing_for_load()) return Invitation{*least};
  if (turn_.put_off == PutOff::kOver || facts_.version == 1) return std::nullopt;
  // The refresh of a small tensor must not hold up the load behind it.
  if (const uint64_t dwarfing = kPolicy.dwarfing * turn_.first_held_entries;
      facts_.is_held && dwarfing <= facts_.full_admission && turn_.setbacks == 0) {
    return Invitation{std::max(dwarfing, trickle())};
  }
  const Duration cost = std::max(facts_.opening, last_hold_);
  if (!turn_.began || turn_.first_held || !is_full(facts_.unstored) || !is_worth_sharing(cost) ||
      facts_.now - *turn_.began >= kPolicy.taking * cost) {
    return std::nullopt;
  }
  return Invitation{share(kPolicy.full)};
}

// Of the present hold. Batches wait a little longer to spare a version its third refresh.
Duration Pace::held_for() const {
  const bool is_again = facts_.awaits_refresh && turn_.refreshes > 0;
  return facts_.now - turn_.last_held - (is_again ? kPolicy.longest_hold - kPolicy.noticeable : 0s);
}

std::optional<uint64_t> Pace::most_pending() const {
  // A check may leave so little room that even a small batch beside it calls for another.
  const Duration wait = facts_.awaits_refresh ? kPolicy.noticeable : kPolicy.longest_hold;
  if (!turn_.pending_before_hold || puts_off_model() || held_for() < wait) return std::nullopt;
  // Before the first version, any backlog would be a load that cannot be put off.
  const uint64_t unstored = facts_.version == 1 ? std::max(trickle() - 1, small_batch())
                                                : kPolicy.most_unstored * facts_.full_admission;
  return std::min(*turn_.pending_before_hold + allowance(),
                  facts_.pending - facts_.unstored + unstored);
}

// The version must cover whatever is admitted, so anything beyond the gate's room calls for a
// check, and that may call for another refresh. A feed takes that risk, since its batches would
// meet the same check a version later. A load would surely lose. In the end the allowance falls to
// nothing, so that a version comes however heavy the entries are.
uint64_t Pace::allowance() const {
  const double most =
      std::max<double>(std::min(kPolicy.most_growth * turn_.first_held_entries,
                                kPolicy.fastest_feed * to_seconds(facts_.now - *turn_.first_held)),
                       kPolicy.most_unstored * facts_.full_admission);
  // Unless as much again will fit, the feed would void this refresh and still be refused.
  const double taken = facts_.nonzeros + *turn_.pending_before_hold - turn_.first_held_entries;
  if (!is_load() && !is_outrun_ && turn_.setbacks < kPolicy.holds_beside_feed &&
      held_for() >= kPolicy.longest_hold && 2 * taken <= most) {
    return most - taken;
  }
  if (turn_.setbacks > kPolicy.holds_beside_feed) return 0;
  const bool is_first = facts_.awaits_refresh && turn_.refreshes == 0;
  const uint64_t small = is_first ? small_batch() : 0;
  // A load would fill any room at once, and gains nothing by it. The new model may have less.
  return is_load() && is_first ? small : std::max(facts_.gate_entries / 2, small);
}

}  // namespace tidecp::engine

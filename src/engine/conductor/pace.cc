#include "engine/conductor/pace.h"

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

  // A version takes batches for so many times as long as it then takes to open the gate. In a load,
  // the same multiple of the load's age is a bound too.
  int taking = 3;

  // No version is held this long for batches, and no batch this long for a version, unless that
  // gains much.
  Duration noticeable = 1s;

  // A batch may wait this long to spare a version a second refresh. Soon after, it is turned away.
  Duration longest_hold = 3s;

  // A backlog is a load once it has lasted as long as the cluster had kept up, but this long at
  // most, or has brought so many entries for each one that was there before. The first version of
  // such a load may wait this long.
  Duration longest_lag = 2min;
  double dwarfing = 8;
  Duration first_wait = 30s;

  // A check can vouch for a refreshed model that has missed about this share of its tensor. It is
  // also what a load may add while old bins wait to expire.
  double most_growth = 0.5;

  uint64_t most_unstored = 4;  // In full admissions.
};
constexpr Policy kPolicy;

}  // namespace

Pace::Pace(int rest) : rest_(rest), credit_(kPolicy.first_wait) {}

void Pace::observe(const Facts& facts) {
  const Facts before = std::exchange(facts_, facts);
  if (before.version != 0) follow_credit(before);
  if (backlog_ && is_over(before)) backlog_.reset();
  if (facts.version != before.version) {
    checks_fail_ &= turn_.was_refreshed || before.awaits_refresh;
    published_ += before.pending;
    turn_ = {};
  }
  if (!turn_.began && facts.pending > 0) turn_.began = facts.now;
  follow_backlog();
  follow_hold(before);
  checks_fail_ |=
      turn_.was_refreshed && turn_.setbacks > 0 && facts.awaits_refresh && facts.nonzeros > 0;
  turn_.was_put_off |= puts_off_model();
}

// A feed that has just needed a load has not shown that it can do without.
void Pace::follow_credit(const Facts& before) {
  const Duration passed = facts_.now - before.now;
  if (is_load()) {
    credit_ = 0s;
  } else if (has_lasted() || (backlog_ && before.is_held && is_full(before.pending))) {
    credit_ -= passed;
  } else if (before.is_starved || !is_full(before.pending)) {
    credit_ = std::min(credit_ + passed, kPolicy.longest_lag);
  }
}

void Pace::follow_backlog() {
  const Time now = facts_.now;
  if (!backlog_) {
    if (facts_.unstored < share(kPolicy.trickle) || turn_.was_put_off) return;
    backlog_ = {.began = now,
                .published = published_,
                .earlier = std::max(facts_.nonzeros, published_),
                .fed_at = now};
  }
  const uint64_t entries = published_ - backlog_->published + facts_.pending;
  backlog_->is_load |= entries >= kPolicy.dwarfing * backlog_->earlier ||
                       ((has_lasted() || turn_.was_refreshed) && credit_ < -facts_.refresh);
}

bool Pace::has_lasted() const { return backlog_ && published_ > backlog_->published; }

bool Pace::is_over(const Facts& before) {
  Backlog& backlog = *backlog_;
  const Time now = facts_.now;
  if (!before.is_starved) backlog.fed_at = now;
  if (now - backlog.fed_at >= longest_pause()) return true;
  if (facts_.version != before.version && !is_load()) {
    // Senders that were turned away during a long hold take a while to come back.
    if (now - turn_.first_held.value_or(now) > kPolicy.longest_hold)
      backlog.lasts_until = now + kPolicy.longest_hold;
    if (now >= backlog.lasts_until && (!is_full(before.pending) || facts_.pending == 0))
      return true;
  }

  // Rounds that only store cells publish nothing, so they never catch up. Nor need they go idle,
  // since any feed can pay their fixed costs. They have taken in the backlog once they could take
  // half as much again, judged over the time of a refresh.
  const uint64_t round = std::min(
      std::max(before.unstored, before.is_starved ? 0 : facts_.unstored), facts_.full_admission);
  backlog.largest = std::max(backlog.largest, round);
  if (!(is_load() || turn_.was_put_off) || before.is_held || (round == 0 && !before.is_starved))
    return false;
  backlog.judged += now - before.now;
  if (round >= kPolicy.full * backlog.largest) backlog.pressed += now - before.now;
  if (backlog.judged < std::max(facts_.refresh, kPolicy.noticeable)) return false;
  return 3 * std::exchange(backlog.pressed, {}) < 2 * std::exchange(backlog.judged, {});
}

void Pace::follow_hold(const Facts& before) {
  if (!facts_.is_held) {
    if (const auto pending = std::exchange(turn_.pending_before_hold, {})) {
      turn_.setbacks += facts_.pending > *pending ? 1 : 0;
      turn_.was_refreshed |= before.awaits_refresh;
    }
    return;
  }
  if (!turn_.first_held) turn_.first_held = facts_.now;
  if (!turn_.pending_before_hold) turn_.pending_before_hold = facts_.pending;
}

uint64_t Pace::share(double of_admission) const {
  return std::ceil(of_admission * facts_.full_admission);
}

bool Pace::is_full(uint64_t entries) const { return entries >= share(kPolicy.full); }

bool Pace::is_worth_sharing(Duration cost) const { return rest_ * cost >= kPolicy.noticeable; }

// The longer a backlog was, the less a pause means.
Duration Pace::longest_pause() const {
  return std::clamp<Duration>((facts_.now - backlog_->began) / 20, 1s, 10s);
}

bool Pace::puts_off_model() const {
  const bool refresh_is_certain = (is_load() && facts_.pending >= share(kPolicy.trickle)) ||
                                  (facts_.awaits_refresh && (is_load() || checks_fail_));
  if (!backlog_ || !refresh_is_certain || !turn_.began || turn_.was_refreshed || facts_.is_held ||
      !is_worth_sharing(facts_.refresh)) {
    return false;
  }
  if (!is_load()) return facts_.now - *turn_.began < kPolicy.taking * facts_.refresh;
  // The next refresh will take longer than the last by as much as the tensor has grown.
  const double growth = facts_.pending / std::max<double>(facts_.nonzeros, 1);
  const Duration by_cost = from_seconds(rest_ * (1 + growth) * to_seconds(facts_.refresh));
  const Duration by_age =
      std::max(kPolicy.taking * (*turn_.began - backlog_->began), kPolicy.first_wait);
  return facts_.now - *turn_.began < std::min(by_cost, by_age) &&
         !(facts_.outgrew_window && growth >= kPolicy.most_growth);
}

std::optional<Pace::Invitation> Pace::invitation() const {
  if (puts_off_model()) return Invitation{share(kPolicy.trickle), longest_pause() / 5};
  if (!turn_.began || turn_.first_held || turn_.was_put_off || !is_full(facts_.unstored) ||
      !is_worth_sharing(facts_.opening) ||
      facts_.now - *turn_.began >= kPolicy.taking * facts_.opening) {
    return std::nullopt;
  }
  return Invitation{share(kPolicy.full)};
}

std::optional<uint64_t> Pace::most_pending() const {
  if (!turn_.pending_before_hold || facts_.now < *turn_.first_held + kPolicy.noticeable) {
    return std::nullopt;
  }
  return std::min(*turn_.pending_before_hold + allowance(),
                  facts_.pending - facts_.unstored + kPolicy.most_unstored * facts_.full_admission);
}

// The feed goes on beside a version's first refresh, and a check then covers what has come. A
// backlog that has had its turn would surely fail that check, so only small batches pass it by.
// After that the allowance falls to nothing, so that a version comes however heavy the entries are.
uint64_t Pace::allowance() const {
  if (!facts_.awaits_refresh || turn_.was_refreshed) {
    return turn_.setbacks < 2 ? facts_.gate_entries / 2 : 0;
  }
  if (checks_fail_ &&
      (turn_.was_put_off || facts_.now < *turn_.first_held + kPolicy.longest_hold)) {
    return facts_.gate_entries / 2;
  }
  if (turn_.was_put_off && backlog_) return share(kPolicy.trickle);
  const double nonzeros = facts_.nonzeros + *turn_.pending_before_hold;
  return std::max<double>(kPolicy.most_growth * nonzeros,
                          kPolicy.most_unstored * facts_.full_admission);
}

}  // namespace tidecp::engine

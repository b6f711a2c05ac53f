#include "serve/quota.h"

#include <algorithm>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/error.h"

namespace tidecp::serve {

namespace asio = boost::asio;

namespace {

// Transfers at like paces differ by less, so they do not cut each other in turn.
constexpr double kMuchSooner = 4;

}  // namespace

awaitable<void> Quota::Lease::grow_to(size_t amount) { co_await grow(amount, /*may_leave=*/false); }

awaitable<bool> Quota::Lease::grow_unless_stalled(size_t amount) {
  return grow(amount, /*may_leave=*/true);
}

awaitable<bool> Quota::Lease::grow(size_t amount, bool may_leave) {
  if (amount <= amount_) co_return true;
  if (may_leave && quota_.is_stalled()) co_return false;
  if (quota_.overdrawn_ == this || (quota_.waiters_.empty() && quota_.fits(*this, amount))) {
    quota_.set(*this, amount);
    co_return true;
  }
  client_.throw_if_cut();
  Waiter waiter{
      *this, amount, {co_await asio::this_coro::executor, quota_.policy_.patience}, may_leave};
  const auto place = quota_.waiters_.insert(quota_.waiters_.end(), &waiter);
  quota_.grant_waiters();
  if (waiter.is_granted) co_return true;
  quota_.reclaim(std::chrono::steady_clock::now());
  const auto leaves = [&] { return may_leave && quota_.is_stalled(); };
  if (!waiter.is_granted && !leaves()) {
    boost::system::error_code woken;
    co_await waiter.wake.async_wait(asio::redirect_error(asio::use_awaitable, woken));
    waited_ += std::chrono::steady_clock::now() - waiter.since;
  }
  if (waiter.is_granted) co_return true;
  quota_.waiters_.erase(place);
  quota_.grant_waiters();
  if (leaves()) co_return false;
  throw Error(Code::kUnavailable, "this node is busy with too many {}", quota_.holders_);
}

void Quota::Lease::settle(size_t amount) {
  if (amount == amount_) return;
  quota_.set(*this, amount);
  quota_.grant_waiters();
}

void Quota::Lease::note_progress(size_t done, size_t total) {
  const Mark mark{.done = done};
  if (done == 0 || done < done_) older_ = newer_ = mark;
  if (mark.at - newer_.at >= quota_.policy_.slow_after) older_ = std::exchange(newer_, mark);
  done_ = done;
  left_ = total - done;
}

double Quota::Lease::seconds_left(Time now) const {
  return to_seconds(now - older_.at) * static_cast<double>(left_) /
         static_cast<double>(done_ - older_.done + 1);
}

bool Quota::fits(const Lease& lease, size_t amount) const {
  const size_t uncounted = overdrawn_ != nullptr ? overdrawn_->amount_ : 0;
  return &lease == overdrawn_ || used_ - uncounted - lease.amount_ + amount <= capacity_;
}

void Quota::set(Lease& lease, size_t amount) {
  if (lease.amount_ == 0) leases_.insert(&lease);
  if (amount == 0) leases_.erase(&lease);
  if (amount == 0 && overdrawn_ == &lease) overdrawn_ = nullptr;
  used_ = used_ - lease.amount_ + amount;
  lease.amount_ = amount;
}

std::list<Quota::Waiter*>::iterator Quota::next_waiter() {
  if (!(next_ != nullptr ? next_ : this)->is_stalled()) return waiters_.begin();
  return std::ranges::max_element(waiters_, {}, [](const Waiter* it) {
    return std::pair(it->has_arrived, it->lease.alive_at_);
  });
}

void Quota::grant_waiters() {
  const auto grant = [this](std::list<Waiter*>::iterator place) {
    Waiter& waiter = **place;
    waiters_.erase(place);
    set(waiter.lease, waiter.amount);
    waiter.is_granted = true;
    waiter.wake.cancel();
  };
  while (!waiters_.empty()) {
    const auto next = next_waiter();
    if (!fits((*next)->lease, (*next)->amount)) {
      // One that asks for more than there is would otherwise wait for room that nobody can free.
      if (used_ > 0 || capacity_ == 0) break;
      overdrawn_ = &(*next)->lease;
    }
    grant(next);
  }
  // Threads are leased one each, and their waiters hold none, so their long queues need no search.
  const bool is_one_each = used_ == leases_.size();
  if (waiters_.empty() || overdrawn_ != nullptr || is_one_each) return;
  const auto largest =
      std::ranges::max_element(waiters_, {}, [](const Waiter* it) { return it->lease.amount_; });
  if ((*largest)->lease.amount_ == 0) return;
  overdrawn_ = &(*largest)->lease;
  grant(largest);
}

void Quota::dismiss_waiters() {
  for (Waiter* waiter : waiters_) waiter->wake.cancel();
}

void Quota::cut(Lease& lease, Time now) {
  lease.client_.expire();
  stalled_until_ = now + 2 * policy_.slow_after + ConnectionPolicy::kTick;
  for (Waiter* waiter : waiters_) {
    if (waiter->may_leave) waiter->wake.cancel();
  }
}

void Quota::reclaim(Time now) {
  if (waiters_.empty() && used_ <= capacity_) return;
  if (now - reclaimed_at_ < ConnectionPolicy::kTick / 2) return;
  reclaimed_at_ = now;
  // One transfer may be larger than the quota, and harms nobody while nobody waits.
  if (waiters_.empty()) {
    const Lease* largest = std::ranges::max(leases_, {}, &Lease::amount_);
    if (used_ - largest->amount_ <= capacity_) return;
  }
  for (Waiter* waiter : waiters_) {
    const Lease& lease = waiter->lease;
    waiter->has_arrived = lease.unread_ != SIZE_MAX && lease.client_.available() >= lease.unread_;
  }
  std::vector<std::pair<double, Lease*>> slow;  // With the seconds that each is likely to need.
  size_t held = 0;
  for (Lease* lease : leases_) {
    const Duration silence = lease->client_.silence(now);
    if (silence == Duration{} || lease->client_.waited(now) < policy_.slow_after) continue;
    if (lease == overdrawn_) {
      if (must_give_way(*lease, now)) cut(*lease, now);
      continue;
    }
    slow.emplace_back(to_seconds(silence) + lease->seconds_left(now), lease);
    held += lease->amount_;
  }
  std::ranges::sort(slow, std::greater());
  for (const auto& [seconds, lease] : slow) {
    if (held <= capacity_ / 2) break;
    held -= lease->amount_;
    const bool goes_on = lease->client_.silence(now) < policy_.slow_after / 2;
    if (goes_on && overdrawn_ == nullptr) {
      overdrawn_ = lease;
    } else if (goes_on && is_far_behind(*overdrawn_, seconds, now)) {
      cut(*overdrawn_, now);
    } else {
      cut(*lease, now);
    }
  }
  dismiss_slow_waiters(now);
  grant_waiters();
}

const Quota::Waiter* Quota::first_prompt_waiter(Time now) const {
  const auto first = std::ranges::find_if(waiters_, [&](const Waiter* it) {
    return it->lease.client_.waited(now) < policy_.slow_after;
  });
  return first == waiters_.end() ? nullptr : *first;
}

// Half-read bodies keep their room while they wait for more.
void Quota::dismiss_slow_waiters(Time now) {
  if (first_prompt_waiter(now) == nullptr) return;
  size_t held = 0;
  for (Waiter* waiter : waiters_) {
    if (waiter->lease.client_.waited(now) < policy_.slow_after) continue;
    held += waiter->lease.amount_;
    if (held > capacity_ / 2) waiter->wake.cancel();
  }
}

// Whether a transfer will go on for long, and for much longer than one that needs so many
// `seconds`.
bool Quota::is_far_behind(const Lease& lease, double seconds, Time now) const {
  return lease.client_.silence(now) > Duration{} &&
         lease.seconds_left(now) >
             std::max(kMuchSooner * seconds, to_seconds(policy_.patience / 2));
}

// Every waiter may depend on it. If it goes on, it may take half of their patience. And it is cut
// for another slow client only if that would finish much sooner, or none of them might ever finish.
bool Quota::must_give_way(const Lease& overdrawn, Time now) const {
  if (waiters_.empty()) return false;
  if (overdrawn.client_.silence(now) >= policy_.slow_after) return true;
  const auto is_far_ahead = [&](const Waiter* it) {
    return it->lease.left_ > 0 && now - it->since >= policy_.slow_after &&
           is_far_behind(overdrawn, it->lease.seconds_left(it->since), now);
  };
  if (std::ranges::any_of(waiters_, is_far_ahead)) return true;
  const Waiter* waiter = first_prompt_waiter(now);
  if (waiter == nullptr || now - waiter->since < policy_.slow_after) return false;
  const Duration spare = waiter->since + policy_.patience / 2 - now;
  return overdrawn.seconds_left(now) > to_seconds(std::max(spare, policy_.slow_after));
}

}  // namespace tidecp::serve

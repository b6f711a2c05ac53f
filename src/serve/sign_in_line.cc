#include "serve/sign_in_line.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/error.h"

namespace tidecp::serve {

namespace asio = boost::asio;
using Clock = std::chrono::steady_clock;

SignInLine::Place::Place(SignInLine& line, Socket& client)
    : line_(line), client_(client), origin_(line.origins_[client.origin()]) {
  ++origin_.places;
}

SignInLine::Place::~Place() {
  if (!began_) line_.waiting_.remove(this);
  if (began_ && !is_displaced_) line_.end(*this, Clock::now());
  --origin_.places;
  line_.admit(Clock::now());
}

awaitable<void> SignInLine::Place::await_turn() {
  client_.throw_if_cut();
  wake_.emplace(co_await asio::this_coro::executor, line_.policy_.patience);
  line_.waiting_.push_front(this);
  line_.admit(Clock::now());
  boost::system::error_code woken;
  if (!began_) co_await wake_->async_wait(asio::redirect_error(asio::use_awaitable, woken));
  if (!began_) throw Error(Code::kUnavailable, "this node is busy with too many sign-ins");
}

size_t SignInLine::doubt_of(const Place& place, Time now) {
  return place.origin_.running + (now < place.origin_.doubted_until ? 1 : 0);
}

void SignInLine::end(Place& running, Time now) {
  running_.remove(&running);
  --running.origin_.running;
  if (!running.has_succeeded_) running.origin_.doubted_until = now + policy_.idle;
}

bool SignInLine::displace_one_for(const Place& waiter, Time now) {
  if (waiter.origin_.running > 0) return false;
  Place* chosen = nullptr;
  for (Place* it : running_) {
    if (now - *it->began_ < policy_.slow_after) break;
    if (chosen == nullptr || doubt_of(*it, now) > doubt_of(*chosen, now)) chosen = it;
  }
  if (chosen == nullptr || doubt_of(*chosen, now) <= doubt_of(waiter, now)) return false;
  chosen->is_displaced_ = true;
  chosen->client_.expire();
  end(*chosen, now);
  return true;
}

void SignInLine::admit(Time now) {
  while (!waiting_.empty()) {
    const auto next = std::ranges::min_element(waiting_, {}, [&](const Place* it) {
      return std::pair(it->origin_.running == policy_.sign_ins_of_one_origin, doubt_of(*it, now));
    });
    Place& place = **next;
    if (place.origin_.running == policy_.sign_ins_of_one_origin) return;
    if (running_.size() == policy_.sign_ins && !displace_one_for(place, now)) return;
    running_.splice(running_.end(), waiting_, next);
    ++place.origin_.running;
    place.began_ = now;
    place.wake_->cancel();
  }
}

void SignInLine::review(Time now) {
  admit(now);
  std::erase_if(origins_, [&](const auto& it) {
    return it.second.places == 0 &&
           (it.second.doubted_until <= now || origins_.size() > policy_.connections);
  });
}

void SignInLine::dismiss_waiters() {
  for (Place* it : std::exchange(waiting_, {})) it->wake_->cancel();
}

}  // namespace tidecp::serve

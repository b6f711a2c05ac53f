#include "env/os/whereabouts.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/this_coro.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <thread>

#include "base/error.h"

namespace tidecp::os {
namespace {

constexpr Duration kPatienceWithAnswer = 200ms;
constexpr Duration kLongestPoll = 50ms;

}  // namespace

Whereabouts::Endpoints Whereabouts::ask_system(const HostPort& target) {
  asio::io_context context;
  const auto found = tcp::resolver(context).resolve(target.host, std::to_string(target.port));
  return {found.begin(), found.end()};
}

// Asio's own look-ups share one thread, where one slow name would hold up all. A look-up cannot be
// cancelled, so its thread is detached and borrows nothing.
awaitable<Whereabouts::Endpoints> Whereabouts::find(std::function<bool()> is_moot) {
  const HostPort target = HostPort::parse(address_);
  boost::system::error_code is_name;
  const tcp::endpoint literal(asio::ip::make_address(target.host, is_name), target.port);
  if (!is_name) co_return Endpoints(1, literal);

  if (!answer_.valid()) {
    std::packaged_task<Endpoints(const HostPort&)> task(look_up_);
    answer_ = task.get_future();
    std::thread(std::move(task), target).detach();
  }
  const auto is_answered = [this] { return answer_.wait_for(0s) == std::future_status::ready; };
  asio::steady_timer timer(co_await asio::this_coro::executor);
  for (Duration waited{}; !is_answered() && (known_.empty() || waited < kPatienceWithAnswer);) {
    if (is_moot()) throw Error(Code::kUnavailable, "its address has changed");
    const Duration poll = std::clamp<Duration>(waited, 1ms, kLongestPoll);
    timer.expires_after(poll);
    co_await timer.async_wait(asio::use_awaitable);
    waited += poll;
  }
  try {
    if (is_answered()) known_ = std::exchange(answer_, {}).get();
  } catch (const std::exception&) {
    if (known_.empty()) throw;
  }
  std::ranges::stable_partition(known_, [this](const auto& one) { return one == preferred_; });
  co_return known_;
}

}  // namespace tidecp::os

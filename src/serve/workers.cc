#include "serve/workers.h"

#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace tidecp::serve {

namespace asio = boost::asio;

Workers::Workers(const ConnectionPolicy& policy, void (*prepare_batch_thread)())
    : policy_(policy),
      header_memory_("headers", policy.header_mebibytes << 20, policy),
      small_body_memory_("batches", policy.small_body_mebibytes << 20, policy),
      spool_(policy.spool_folder, policy.spool_mebibytes << 20),
      spool_space_("stalled uploads", spool_.capacity(), policy),
      prepare_batch_thread_(prepare_batch_thread) {
  for (const auto& [name, threads, mebibytes, working_mebibytes] : policy.work) {
    memory_.emplace_back(std::string(name), mebibytes << 20, policy);
    threads_.emplace_back(std::string(name), threads, policy, &memory_.back());
  }
}

std::shared_ptr<Quota> Workers::turns_of(const std::string& customer, Work work) {
  std::shared_ptr<Quota>& quota = turns_[{customer, work}];
  if (!quota) {
    const auto& [name, threads, mebibytes, working_mebibytes] =
        policy_.work[static_cast<size_t>(work)];
    const size_t turns = std::max<size_t>(threads / ConnectionPolicy::kBoundThreadsOneIn, 1);
    quota = std::make_shared<Quota>(std::string(name) + " for this token's sites", turns, policy_);
  }
  return quota;
}

awaitable<void> Workers::run(Work work, std::function<void()> job) {
  // The loop must not end while the job runs, since the job's end resumes this coroutine there.
  const auto loop = asio::prefer(co_await asio::this_coro::executor,
                                 asio::execution::outstanding_work_t::tracked);
  const bool is_batch = work == Work::kBatch;
  std::exception_ptr failure;
  const auto start = [&](auto resume) {
    const auto shared = std::make_shared<decltype(resume)>(std::move(resume));
    const auto on_thread = [&, shared] {
      thread_local bool is_prepared = false;
      if (is_batch && !std::exchange(is_prepared, true) && prepare_batch_thread_ != nullptr) {
        prepare_batch_thread_();
      }
      try {
        job();
      } catch (...) {
        failure = std::current_exception();
      }
      asio::post(std::move(*shared));
    };
    (is_batch ? batch_threads_ : other_threads_).run(on_thread, Priority::kNormal);
  };
  co_await asio::async_initiate<decltype(asio::use_awaitable), void()>(start, asio::use_awaitable);
  if (failure) std::rethrow_exception(failure);
}

void Workers::for_each_quota(absl::FunctionRef<void(Quota&)> visit) {
  visit(header_memory_);
  visit(small_body_memory_);
  visit(spool_space_);
  std::ranges::for_each(memory_, visit);
  std::ranges::for_each(threads_, visit);
  for (const auto& [key, quota] : turns_) visit(*quota);
}

void Workers::review(Time now) {
  std::erase_if(turns_, [](const auto& it) { return it.second.use_count() == 1; });
  for_each_quota([now](Quota& quota) { quota.reclaim(now); });
  sign_ins_.review(now);
}

void Workers::dismiss_waiters() {
  for_each_quota([](Quota& quota) { quota.dismiss_waiters(); });
  sign_ins_.dismiss_waiters();
}

}  // namespace tidecp::serve

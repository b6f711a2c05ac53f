#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>

#include "env/os/thread_cache.h"
#include "serve/limits.h"
#include "serve/quota.h"
#include "serve/sign_in_line.h"
#include "serve/spool.h"

namespace tidecp::serve {

// The threads on which handlers run, and the quotas of each kind of work. Only the thread of the
// event loop may use it.
class Workers {
 public:
  // Borrows the policy. `prepare_batch_thread` may be null. Each thread for batches calls it before
  // its first handler.
  Workers(const ConnectionPolicy& policy, void (*prepare_batch_thread)());

  Quota& header_memory() { return header_memory_; }
  Quota& small_body_memory() { return small_body_memory_; }
  Spool& spool() { return spool_; }
  Quota& spool_space() { return spool_space_; }
  Quota& memory(Work work) { return memory_[static_cast<size_t>(work)]; }
  Quota& threads(Work work) { return threads_[static_cast<size_t>(work)]; }

  SignInLine& sign_ins() { return sign_ins_; }

  // One customer's turns at a kind of work. It lasts while somebody holds it.
  std::shared_ptr<Quota> turns_of(const std::string& customer, Work work);

  // Runs `job` on another thread, and throws what it throws. The caller holds a lease of threads().
  awaitable<void> run(Work work, std::function<void()> job);

  void review(Time now);  // Call it a few times a second.
  void dismiss_waiters();

  // From their routing to the end of their replies. Any thread may read it.
  std::atomic<size_t> requests = 0;
  std::atomic<size_t> sent_bytes = 0;  // Of all replies. Any thread may read it too.

  bool finishing = false;  // No connection takes a further request.

 private:
  void for_each_quota(absl::FunctionRef<void(Quota&)> visit);

  const ConnectionPolicy& policy_;
  Quota header_memory_;
  Quota small_body_memory_;
  Spool spool_;
  Quota spool_space_;
  std::deque<Quota> memory_;
  std::deque<Quota> threads_;
  std::map<std::pair<std::string, Work>, std::shared_ptr<Quota>> turns_;
  SignInLine sign_ins_{policy_};
  void (*const prepare_batch_thread_)();
  os::ThreadCache batch_threads_;
  os::ThreadCache other_threads_;
};

}  // namespace tidecp::serve

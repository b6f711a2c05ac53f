#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "env/env.h"

namespace tidecp::os {

// CLOCK_BOOTTIME, which unlike steady_clock counts the time that a machine was suspended.
Time boot_time();

// The one lock that a node's tasks share, and the signals on it. Any thread may use it.
class NodeLock {
 public:
  void locked(absl::FunctionRef<void()> body);
  void unlocked(absl::FunctionRef<void()> body);

  // Runs `work` on this thread as soon as it does not hold the lock. It must not take the lock.
  void after_unlock(std::function<void()> work);

  std::unique_ptr<Signal> make_signal();

  // Makes every wait, now or later, throw Stopped.
  void stop();

 private:
  class Condition;
  struct Sleeper;
  using Sleepers = std::vector<std::shared_ptr<Sleeper>>;

  bool held() const { return owner_.load(std::memory_order_relaxed) == std::this_thread::get_id(); }
  void lock();
  void unlock();

  std::mutex mutex_;
  std::atomic<std::thread::id> owner_;
  absl::flat_hash_set<Sleeper*> asleep_;
  Sleepers to_wake_;
  std::vector<std::function<void()>> deferred_;
  bool stopped_ = false;
};

}  // namespace tidecp::os

#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "env/env.h"

namespace tidecp::os {

// Gives each job a thread at once, and keeps idle threads for a while. The thread that has
// been idle for the shortest time gets the next job, because its caches are warm, and so that the
// threads of a past burst can end. Any thread may use it.
class ThreadCache {
 public:
  ThreadCache();
  ~ThreadCache() { stop(); }

  // `job` must not throw.
  void run(std::function<void()> job, Priority priority);

  // Waits for the jobs that were given, and ignores later ones.
  void stop();

 private:
  struct Start {
    std::function<void()> job;
    Priority priority;
  };

  struct Sleeper {
    std::condition_variable woken;
    std::function<void()> job;
  };

  void start_threads();
  void work(Start start);
  std::function<void()> next_job(const std::shared_ptr<Sleeper>& self);

  std::mutex mutex_;
  std::condition_variable starter_needed_;
  std::deque<std::shared_ptr<Sleeper>> idle_;  // The longest idle is first.
  std::deque<Start> starts_;
  size_t threads_ = 0;
  bool stopped_ = false;
  // A new thread inherits its maker's priority, so one ordinary thread makes them all.
  std::thread starter_;
};

}  // namespace tidecp::os

#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "env/env.h"

namespace tidecp::os {

// Gives each job a thread at once, and keeps idle threads for a while. Any thread may use it.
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

  void start_threads();
  void work(Start start);
  std::function<void()> next_job();

  std::mutex mutex_;
  std::condition_variable job_ready_;
  std::condition_variable starter_needed_;
  std::deque<std::function<void()>> jobs_;  // Each is promised to an idle thread.
  std::deque<Start> starts_;
  size_t idle_ = 0;
  size_t threads_ = 0;
  bool stopped_ = false;
  // A new thread inherits its maker's priority, so one ordinary thread makes them all.
  std::thread starter_;
};

}  // namespace tidecp::os

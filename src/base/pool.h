#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

#include "base/cores.h"

namespace tidecp {

// Threads that can be told on which cores to wake. Left to itself, a kernel may queue threads that
// run in short bursts on a few cores while the others idle. A pool lasts as long as the process.
class Pool {
 public:
  // Each thread calls `prepare` first.
  Pool(int threads, void (*prepare)());
  ~Pool() = delete;

  // Wakes a thread on one of these cores, from which it is then free to move. If none is asleep,
  // the job waits its turn.
  void run(const Cores& cores, std::function<void()> job);

 private:
  struct Sleeper {
    const pthread_t thread = pthread_self();
    std::mutex mutex;
    std::condition_variable woken;
    std::function<void()> job;
  };

  std::function<void()> next_job(Sleeper& self);

  std::mutex mutex_;
  std::vector<Sleeper*> asleep_;
  std::deque<std::function<void()>> waiting_;
};

}  // namespace tidecp

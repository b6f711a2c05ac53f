#include "base/pool.h"

#include <thread>
#include <utility>

namespace tidecp {

Pool::Pool(int threads, void (*prepare)()) {
  for (int i = 0; i < threads; ++i) {
    std::thread([this, prepare] {
      prepare();
      Sleeper self;
      while (true) next_job(self)();
    }).detach();
  }
}

void Pool::run(const Cores& cores, std::function<void()> job) {
  std::unique_lock lock(mutex_);
  if (asleep_.empty()) return waiting_.push_back(std::move(job));
  Sleeper& sleeper = *asleep_.back();
  asleep_.pop_back();
  lock.unlock();

  cores.confine(sleeper.thread);
  std::unique_lock its(sleeper.mutex);
  sleeper.job = std::move(job);
  its.unlock();
  sleeper.woken.notify_one();
}

std::function<void()> Pool::next_job(Sleeper& self) {
  std::unique_lock lock(mutex_);
  if (!waiting_.empty()) {
    std::function<void()> job = std::move(waiting_.front());
    waiting_.pop_front();
    return job;
  }
  asleep_.push_back(&self);
  lock.unlock();

  std::unique_lock own(self.mutex);
  self.woken.wait(own, [&] { return self.job != nullptr; });
  Cores::allowed().confine(self.thread);
  return std::exchange(self.job, nullptr);
}

}  // namespace tidecp

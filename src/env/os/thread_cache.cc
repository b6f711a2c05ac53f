#include "env/os/thread_cache.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/parallel.h"
#include "env/os/die.h"

namespace tidecp::os {
namespace {

constexpr Duration kIdleLife = 10s;

}  // namespace

ThreadCache::ThreadCache() : starter_([this] { start_threads(); }) {}

void ThreadCache::run(std::function<void()> job, Priority priority) {
  std::unique_lock lock(mutex_);
  if (stopped_) return;
  if (priority == Priority::kNormal && !idle_.empty()) {
    const std::shared_ptr<Sleeper> sleeper = std::move(idle_.back());
    idle_.pop_back();
    sleeper->job = std::move(job);
    lock.unlock();
    sleeper->woken.notify_one();
  } else {
    starts_.push_back({std::move(job), priority});
    lock.unlock();
    starter_needed_.notify_one();
  }
}

void ThreadCache::stop() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(stopped_, true)) return;
    for (const auto& sleeper : idle_) sleeper->woken.notify_one();
  }
  starter_needed_.notify_one();
  starter_.join();
}

void ThreadCache::start_threads() {
  std::unique_lock lock(mutex_);
  for (;;) {
    starter_needed_.wait(lock, [this] { return !starts_.empty() || (stopped_ && threads_ == 0); });
    if (starts_.empty()) return;
    Start start = std::move(starts_.front());
    starts_.pop_front();
    ++threads_;
    lock.unlock();
    try {
      std::thread(&ThreadCache::work, this, std::move(start)).detach();
    } catch (const std::system_error& error) {
      die(fmt::format("cannot start a thread: {}; raise the limit on processes or on memory",
                      error.code().message()));
    }
    lock.lock();
  }
}

void ThreadCache::work(Start start) {
  pthread_setname_np(pthread_self(), "task");
  if (start.priority == Priority::kBackground) enter_background();
  std::exchange(start.job, nullptr)();
  if (start.priority == Priority::kNormal) {
    const auto self = std::make_shared<Sleeper>();
    while (const auto job = next_job(self)) job();
  }
  const std::lock_guard lock(mutex_);
  if (--threads_ == 0) starter_needed_.notify_one();
}

std::function<void()> ThreadCache::next_job(const std::shared_ptr<Sleeper>& self) {
  std::unique_lock lock(mutex_);
  idle_.push_back(self);
  self->woken.wait_for(lock, kIdleLife, [&] { return stopped_ || self->job; });
  if (!self->job) idle_.erase(std::ranges::find(idle_, self));
  return std::exchange(self->job, nullptr);
}

}  // namespace tidecp::os

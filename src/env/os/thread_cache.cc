#include "env/os/thread_cache.h"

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
  const bool cached = priority == Priority::kNormal && jobs_.size() < idle_;
  if (cached) {
    jobs_.push_back(std::move(job));
  } else {
    starts_.push_back({std::move(job), priority});
  }
  lock.unlock();
  (cached ? job_ready_ : starter_needed_).notify_one();
}

void ThreadCache::stop() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(stopped_, true)) return;
  }
  job_ready_.notify_all();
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
    while (const auto job = next_job()) job();
  }
  const std::lock_guard lock(mutex_);
  if (--threads_ == 0) starter_needed_.notify_one();
}

std::function<void()> ThreadCache::next_job() {
  std::unique_lock lock(mutex_);
  ++idle_;
  job_ready_.wait_for(lock, kIdleLife, [this] { return stopped_ || !jobs_.empty(); });
  --idle_;
  if (jobs_.empty()) return nullptr;
  auto job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

}  // namespace tidecp::os

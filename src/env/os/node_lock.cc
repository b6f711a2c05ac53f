#include "env/os/node_lock.h"

#include <absl/cleanup/cleanup.h>
#include <semaphore.h>

#include "base/error.h"
#include "base/timeline.h"

namespace tidecp::os {
namespace {

Time read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return Time(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

}  // namespace

Time boot_time() { return read_clock(CLOCK_BOOTTIME); }

// One for each thread. Shared, because its waker may post after the thread has ended.
struct NodeLock::Sleeper {
  Sleeper() { sem_init(&semaphore, 0, 0); }
  Sleeper(const Sleeper&) = delete;
  ~Sleeper() { sem_destroy(&semaphore); }

  // May return early.
  void sleep(Duration duration) {
    const Duration end = read_clock(CLOCK_MONOTONIC).time_since_epoch() + duration;
    const timespec time{end / 1s, (end % 1s).count()};
    const timeline::Wait wait(timeline::Cause::kOthers);
    sem_clockwait(&semaphore, CLOCK_MONOTONIC, &time);
  }

  sem_t semaphore{};
  bool notified = false;
  const absl::FunctionRef<bool()>* ready = nullptr;  // If set, it is woken only once this holds.
  std::weak_ptr<Sleepers> home;                      // The waiters of its signal.

  bool is_ready() const {
    try {
      return ready == nullptr || (*ready)();
    } catch (...) {
      return true;  // It will meet the exception itself.
    }
  }
};

// A std::condition_variable would wake its waiter only for it to block on the notifier's lock. Here
// the wake-up comes when that lock is released, and only to those whose conditions then hold. Every
// batch under way waits on the ledger's signal, and most records concern none of them.
class NodeLock::Condition final : public Signal {
 public:
  explicit Condition(NodeLock& lock) : lock_(lock) {}

  void notify() override {
    check(lock_.held(), "a signal is notified under the lock");
    for (auto& waiter : *waiters_) {
      waiter->notified = true;
      lock_.to_wake_.push_back(std::move(waiter));
    }
    waiters_->clear();
  }

  bool wait(Time deadline) override { return wait(deadline, nullptr); }

  bool wait_until(Time deadline, absl::FunctionRef<bool()> ready) override {
    while (!ready()) {
      if (!wait(deadline, &ready)) return ready();
    }
    return true;
  }

 private:
  bool wait(Time deadline, const absl::FunctionRef<bool()>* ready) {
    thread_local const auto self = std::make_shared<Sleeper>();
    NodeLock& lock = lock_;  // The signal may be destroyed once it has notified.
    check(lock.held(), "a task waits under the lock");
    self->notified = false;
    self->ready = ready;
    self->home = waiters_;
    waiters_->push_back(self);
    lock.asleep_.insert(self.get());
    while (!self->notified && !lock.stopped_) {
      const Time now = boot_time();
      if (now >= deadline) break;
      lock.unlocked([&] { self->sleep(std::min<Duration>(deadline - now, 1min)); });
    }
    lock.asleep_.erase(self.get());
    if (!self->notified) std::erase(*waiters_, self);
    if (lock.stopped_) throw Stopped();
    return self->notified;
  }

  NodeLock& lock_;
  const std::shared_ptr<Sleepers> waiters_ = std::make_shared<Sleepers>();
};

std::unique_ptr<Signal> NodeLock::make_signal() { return std::make_unique<Condition>(*this); }

void NodeLock::locked(absl::FunctionRef<void()> body) {
  if (held()) return body();
  lock();
  const absl::Cleanup release = [this] { unlock(); };
  body();
}

void NodeLock::unlocked(absl::FunctionRef<void()> body) {
  if (!held()) return body();
  unlock();
  const absl::Cleanup retake = [this] { lock(); };
  body();
}

void NodeLock::after_unlock(std::function<void()> work) {
  held() ? deferred_.push_back(std::move(work)) : work();
}

void NodeLock::stop() {
  locked([this] {
    stopped_ = true;
    for (Sleeper* sleeper : asleep_) sem_post(&sleeper->semaphore);
  });
}

void NodeLock::lock() {
  if (!mutex_.try_lock()) {
    const timeline::Wait wait(timeline::Cause::kLock);
    mutex_.lock();
  }
  owner_.store(std::this_thread::get_id(), std::memory_order_relaxed);
}

void NodeLock::unlock() {
  Sleepers sleepers = std::exchange(to_wake_, {});
  std::erase_if(sleepers, [](const std::shared_ptr<Sleeper>& sleeper) {
    const auto home = sleeper->home.lock();
    if (!home || sleeper->is_ready()) return false;
    sleeper->notified = false;
    home->push_back(sleeper);
    return true;
  });
  const auto deferred = std::exchange(deferred_, {});
  owner_.store({}, std::memory_order_relaxed);
  mutex_.unlock();
  for (const auto& sleeper : sleepers) sem_post(&sleeper->semaphore);
  for (const auto& work : deferred) {
    const timeline::Wait wait(timeline::Cause::kSending);
    work();
  }
}

}  // namespace tidecp::os

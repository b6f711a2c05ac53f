#include "env/sim/machine.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/error.h"

namespace tidecp::sim {
namespace {

constexpr int64_t kMostDriftPpm = 200;
constexpr int64_t kFirstWallSecond = 1'800'000'000;

}  // namespace

class Machine::Condition final : public Signal {
 public:
  explicit Condition(Machine& machine) : machine_(machine), scheduler_(machine.scheduler_) {}

  void notify() override {
    const Task* task = scheduler_.current();
    check(task == nullptr || task->has_lock, "a signal is notified under the lock");
    for (const auto& [waiter, turn] : waiters_) {
      if (waiter->turn == turn) scheduler_.wake(*waiter, scheduler_.now());
    }
    waiters_.clear();
  }

  // The signal may be gone by the time that this wakes, so the task never comes back to it.
  bool wait(Time deadline) override {
    Machine& machine = machine_;
    Task* task = scheduler_.current();
    check(task != nullptr, "only a task waits: not a handler, nor a test outside World::call");
    check(task->process == &machine.process_, "a task waits only on its own node's signals");
    check(task->has_lock, "a task waits under the lock");
    if (waiters_.size() == waiters_.capacity()) {
      std::erase_if(waiters_,
                    [](const Waiter& waiter) { return waiter.task->turn != waiter.turn; });
    }
    waiters_.push_back({task, task->turn});
    scheduler_.wake(*task, machine.true_time(deadline));
    scheduler_.wait();
    return machine.now() < deadline;
  }

 private:
  struct Waiter {
    Task* task;
    uint64_t turn;
  };

  Machine& machine_;
  Scheduler& scheduler_;
  std::vector<Waiter> waiters_;
};

Machine::Machine(Scheduler& scheduler, Fabric& fabric, NodeId self)
    : scheduler_(scheduler),
      fabric_(fabric),
      self_(self),
      port_(fabric.port(self)),
      drive_(scheduler, *this),
      clock_offset_(scheduler.random().between(1h, 1000h)),
      clock_drift_ppm_(int64_t(scheduler.random().below(2 * kMostDriftPpm + 1)) - kMostDriftPpm) {
  conditions_.wall_skew_seconds = int64_t(scheduler.random().below(5)) - 2;
}

void Machine::start(Boot boot) {
  check(!up_, "a node starts only when it is down");
  up_ = true;
  process_.stopping = false;
  boot_ = std::move(boot);
  spawn([this] {
    objects_ = boot_(*this);
    booted_ = true;
  });
}

void Machine::restart() {
  crash();
  start(boot_);
}

void Machine::crash() { stop(false); }
void Machine::lose_power() { stop(true); }

bool Machine::is_current() const {
  const Task* task = scheduler_.current();
  return task != nullptr && task->process == &process_;
}

void Machine::stop(bool power_lost) {
  if (is_current()) {
    // A task cannot unwind itself in its turn. So the node freezes, and is stopped from outside.
    pause();
    scheduler_.at(scheduler_.now(), [this, power_lost] { stop(power_lost); });
    for (;;) scheduler_.wait();
  }
  if (up_) {
    up_ = booted_ = false;
    stops_.push_back(scheduler_.now());
    scheduler_.stop(process_);
    objects_.reset();
    fabric_.reset(self_);
  }
  if (power_lost) {
    drive_.lose_power();
    witnessed_.reset();
    clock_offset_ = scheduler_.random().between(1h, 1000h);
  }
}

void Machine::die(std::string_view cause) {
  spdlog::warn("simulated node {} died: {}", self_, cause);
  deaths_.emplace_back(cause);
  if (scheduler_.current() != nullptr) crash();
  // This is a message handler, which the fabric is ready to see unwind.
  pause();
  scheduler_.at(scheduler_.now(), [this] { crash(); });
  throw Stopped();
}

void Machine::pause() {
  if (!up_) return;
  process_.paused = true;
  fabric_.pause(self_);
}

void Machine::hold_lock() {
  pause();
  if (up_) fabric_.keep_pulsing(self_);
}

void Machine::resume() {
  scheduler_.resume(process_);
  fabric_.resume(self_);
}

bool Machine::visit(absl::FunctionRef<void()> body) {
  if (!booted_) return false;
  Task& task = *scheduler_.current();
  Process& home = *task.process;
  const absl::Cleanup go_home = [&] { scheduler_.move(task, home); };
  scheduler_.move(task, process_);
  try {
    scheduler_.spend(0s);
    body();
    return true;
  } catch (const Stopped&) {
    return false;
  }
}

Time Machine::now() {
  const Task* task = scheduler_.current();
  if (conditions_.timed_work > 0s && task != nullptr && task->process == &process_ &&
      !task->has_lock) {
    scheduler_.spend(conditions_.timed_work);
  }
  const Duration passed = scheduler_.now().time_since_epoch();
  return Time(clock_offset_ + passed + passed * clock_drift_ppm_ / 1'000'000);
}

// The earliest true time at which this machine's clock has surely reached `reading`.
Time Machine::true_time(Time reading) {
  const Time present = now();
  if (reading <= present) return scheduler_.now();
  const Duration left = reading - present;
  if (left > 24h * 365) return kNever;
  return scheduler_.now() + left - left * clock_drift_ppm_ / (1'000'000 + clock_drift_ppm_) + 4ns;
}

int64_t Machine::wall_seconds() {
  return kFirstWallSecond + scheduler_.now().time_since_epoch() / 1s +
         conditions_.wall_skew_seconds;
}

void Machine::spawn(std::function<void()> task, Priority priority) {
  const Duration delay = priority == Priority::kBackground ? conditions_.background_delay : 0s;
  scheduler_.spawn(process_, [this, delay, task = std::move(task)] {
    std::string cause;
    try {
      if (delay > 0s) sleep(delay);
      task();
      return;
    } catch (const std::exception& error) {
      cause = error.what();
    }
    die("a task failed: " + cause);
  });
}

std::unique_ptr<Signal> Machine::make_signal() { return std::make_unique<Condition>(*this); }

// A body is atomic here. Others run before it and after it, which shows what it wrongly shares.
void Machine::unlocked(absl::FunctionRef<void()> body) {
  const Task* task = scheduler_.current();
  const bool releases = task != nullptr && task->has_lock;
  with_lock(false, [&] {
    if (releases) scheduler_.spend(conditions_.compute / 2);
    body();
    if (releases) scheduler_.spend(conditions_.compute / 2);
  });
}

// It never yields, so a destructor may use it.
void Machine::locked(absl::FunctionRef<void()> body) { with_lock(true, body); }

void Machine::with_lock(bool held, absl::FunctionRef<void()> body) {
  Task* task = scheduler_.current();
  if (task == nullptr) return body();
  const absl::Cleanup restore = [task, had = task->has_lock] { task->has_lock = had; };
  task->has_lock = held;
  body();
}

}  // namespace tidecp::sim

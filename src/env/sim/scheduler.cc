#include "env/sim/scheduler.h"

#include "base/error.h"

namespace tidecp::sim {
namespace {

constexpr Duration kWakeUp = 20us;
constexpr Duration kLongestSlice = 1s;

Duration slowed(Duration duration, const Process& process) {
  return std::chrono::duration_cast<Duration>(duration * process.slowness);
}

}  // namespace

void Scheduler::at(Time time, std::function<void()> action) {
  if (free_actions_.empty()) {
    free_actions_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const size_t slot = free_actions_.back();
  free_actions_.pop_back();
  actions_[slot] = std::move(action);
  events_.push({std::max(time, now_), next_order_++, nullptr, slot});
}

void Scheduler::run(Time limit, absl::FunctionRef<bool()> done) {
  check(current_ == nullptr, "only the test itself drives the simulation");
  while (!done()) {
    if (events_.empty() || events_.top().time > limit) {
      check(limit != kNever, "the simulation is not deadlocked");
      now_ = std::max(now_, limit);
      return;
    }
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    handle(event);
    if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  }
}

void Scheduler::handle(const Event& event) {
  note(event.order ^ event.time.time_since_epoch().count());
  if (event.task == nullptr) {
    const auto action = std::exchange(actions_[event.value], nullptr);
    free_actions_.push_back(event.value);
    action();
    return;
  }
  Task& task = *event.task;
  if (task.turn != event.value) return;
  if (task.process->paused) {
    task.process->held.push_back(&task);
  } else {
    enter(task);
  }
}

void Scheduler::spawn(Process& process, std::function<void()> body) {
  if (process.stopping) return;
  if (free_tasks_.empty()) free_tasks_.push_back(&tasks_.emplace_back());
  Task& task = *free_tasks_.back();
  free_tasks_.pop_back();
  task.body = std::move(body);
  task.process = &process;
  task.place = process.tasks.insert(process.tasks.end(), &task);
  task.has_lock = true;
  wake(task, now_);
}

void Scheduler::move(Task& task, Process& process) {
  process.tasks.splice(process.tasks.end(), task.process->tasks, task.place);
  task.process = &process;
}

void Scheduler::resume(Process& process) {
  process.paused = false;
  for (Task* task : std::exchange(process.held, {})) wake(*task, now_);
}

void Scheduler::stop(Process& process) {
  process.stopping = true;
  process.paused = false;
  process.held.clear();
  while (!process.tasks.empty()) {
    Task& task = *process.tasks.back();
    if (task.fiber) {
      enter(task);
    } else {
      retire(task);
    }
  }
}

void Scheduler::wake(Task& task, Time time) {
  if (time == kNever) return;
  const Duration delay = slowed(random_.around(kWakeUp), *task.process);
  events_.push({std::max(time, now_) + delay, next_order_++, &task, task.turn});
}

void Scheduler::wait() {
  check(current_ != nullptr, "only a task waits, and never a message handler");
  Task& task = *current_;
  if (!task.process->stopping) task.fiber->suspend();
  if (task.process->stopping) throw Stopped();
}

void Scheduler::spend(Duration typical) {
  // A destructor may pass through here while Stopped unwinds its task.
  if (current_ == nullptr || std::uncaught_exceptions() > 0) return;
  // In slices, so that work which began on a slow machine speeds up when the slowness ends.
  Duration left = random_.around(typical);
  do {
    const Process& process = *current_->process;
    const Duration slice =
        std::min(left, from_seconds(to_seconds(kLongestSlice) / process.slowness));
    left -= slice;
    wake(*current_, now_ + slowed(slice, process));
    wait();
  } while (left > 0s);
}

void Scheduler::enter(Task& task) {
  if (!task.fiber) task.fiber.emplace([this, &task] { run_body(task); });
  ++task.turn;
  Task* const outer = std::exchange(current_, &task);
  task.fiber->resume();
  current_ = outer;
  if (task.fiber->finished()) retire(task);
}

void Scheduler::run_body(Task& task) {
  try {
    std::exchange(task.body, nullptr)();
  } catch (const Stopped&) {
    return;
  } catch (...) {
    failure_ = std::current_exception();
  }
}

void Scheduler::retire(Task& task) {
  ++task.turn;
  task.process->tasks.erase(task.place);
  task.fiber.reset();
  task.body = nullptr;
  free_tasks_.push_back(&task);
}

}  // namespace tidecp::sim

#pragma once

// The simulation's time, and the tasks that take turns on its one thread.

#include <deque>
#include <exception>
#include <functional>
#include <list>
#include <queue>

#include "env/env.h"
#include "env/sim/fiber.h"
#include "env/sim/random.h"

namespace tidecp::sim {

struct Task;

// Tasks that pause and stop together: a node's, or the clients'.
struct Process {
  std::list<Task*> tasks;   // Oldest first.
  std::vector<Task*> held;  // Became ready during a pause.
  bool paused = false;
  bool stopping = false;
  double slowness = 1;
};

struct Task {
  std::function<void()> body;
  std::optional<Fiber> fiber;  // Made when the task first runs.
  Process* process = nullptr;
  std::list<Task*>::iterator place;
  uint64_t turn = 0;  // Counts its runs, so that a wake-up meant for an earlier wait is ignored.
  bool has_lock = true;
};

class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  Time now() const { return now_; }
  Random& random() { return random_; }

  // A digest of all that has happened.
  uint64_t trace() const { return trace_; }
  void note(uint64_t fact) { trace_ = mix(trace_ + fact + 1); }

  // Runs `action` outside any task. Actions at the same time run in the order given.
  void at(Time time, std::function<void()> action);

  // From outside any task: runs events until `done()` or `limit`. Rethrows what a task threw.
  void run(Time limit, absl::FunctionRef<bool()> done);

  void spawn(Process& process, std::function<void()> body);
  void move(Task& task, Process& process);
  void resume(Process& process);

  // Unwinds the tasks with Stopped, newest first, since they may borrow from older ones.
  void stop(Process& process);

  // Null outside any task.
  Task* current() const { return current_; }

  // Ends the task's present wait at `time` or a moment later.
  void wake(Task& task, Time time);

  // Suspends the current task until it is woken. Throws Stopped if its process stops.
  void wait();

  // Passes about `typical` in the current task, and more in a slow process.
  void spend(Duration typical);

 private:
  struct Event {
    Time time;
    uint64_t order;
    Task* task;      // Null for an action.
    uint64_t value;  // The task's turn, or the action's slot.

    bool operator<(const Event& other) const {
      return std::tie(time, order) > std::tie(other.time, other.order);
    }
  };

  void handle(const Event& event);
  void enter(Task& task);
  void run_body(Task& task);
  void retire(Task& task);

  Random random_;
  Time now_;
  uint64_t trace_ = 0;
  uint64_t next_order_ = 0;
  std::priority_queue<Event> events_;
  std::vector<std::function<void()>> actions_;
  std::vector<size_t> free_actions_;
  std::deque<Task> tasks_;  // Reused and never freed, because stale events point at them.
  std::vector<Task*> free_tasks_;
  Task* current_ = nullptr;
  std::exception_ptr failure_;
};

}  // namespace tidecp::sim

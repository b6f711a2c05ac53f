#pragma once

#include <atomic>

#include "env/env.h"
#include "query/policy.h"

namespace tidecp::query {

// Keeps a node's queries to their share of its threads, as a bucket of time that refills. Use it
// under the node's lock. It borrows its arguments.
class Cores {
 public:
  Cores(Env& env, const Policy& policy)
      : env_(env), policy_(policy), credit_(policy.burst), counted_at_(env.now()) {}

  // Takes note that all threads were used for that long.
  void charge(Duration used);

  // How long a query has to rest first. A short one may run up a debt.
  Duration rest_for(bool is_short);

 private:
  Env& env_;
  const Policy& policy_;
  Duration credit_;
  Time counted_at_;
};

// One query's use of the cores. Call it without the node's lock. It borrows its arguments.
class Effort {
 public:
  Effort(Env& env, Cores& cores, const Policy& policy)
      : env_(env), cores_(cores), policy_(policy), deadline_(env.now() + policy.longest) {}

  const Policy& policy() const { return policy_; }

  // A parallel_for in slices, between which it may rest. Items should take about a millisecond.
  void for_each(size_t items, absl::FunctionRef<void(size_t item, int slot)> body);

  // For items that take long, or wait: the same in so many tasks. The body calls pause() often.
  using Pause = absl::FunctionRef<void()>;
  void for_each_in_tasks(size_t items, size_t tasks,
                         absl::FunctionRef<void(size_t item, int slot, Pause)> body);

  // Runs a step that uses the threads by itself.
  void step(absl::FunctionRef<void()> body);

  // Throws kTooLarge or kBusy once the query has run out of time, and kUnavailable once it is
  // abandoned. The methods above call it. Unlike them, it needs the lock.
  void check() const;
  Time deadline() const { return deadline_; }
  void note_delay() { is_delayed_ = true; }  // Its size is then not to blame if time runs out.
  void abandon() { is_abandoned_ = true; }

  // On the node that was asked. Once the client has gone, this and check() throw kBusy.
  void insist_on_client() const;
  void watch_client(std::function<bool()> has_gone) { client_has_gone_ = std::move(has_gone); }

 private:
  void await_turn();
  void charge(Duration used);

  Env& env_;
  Cores& cores_;
  const Policy& policy_;
  const Time deadline_;
  Duration used_{};  // The node's lock guards these two.
  bool is_delayed_ = false;
  std::atomic<Duration::rep> computed_ =
      0;  // Processor time, which a busy machine does not inflate.
  std::atomic<bool> is_abandoned_ = false;
  std::function<bool()> client_has_gone_;
};

}  // namespace tidecp::query

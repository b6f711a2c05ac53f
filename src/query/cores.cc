#include "query/cores.h"

#include <absl/cleanup/cleanup.h>

#include "base/error.h"
#include "base/parallel.h"
#include "engine/attempt/tasks.h"

namespace tidecp::query {

using std::chrono::duration_cast;

void Cores::charge(Duration used) {
  const Time now = env_.now();
  const auto earned = duration_cast<Duration>((now - counted_at_) * policy_.core_share);
  credit_ = std::min(credit_ + earned, policy_.burst) - used;
  counted_at_ = now;
}

Duration Cores::rest_for(bool is_short) {
  charge({});
  const Duration debt = -credit_ - (is_short ? policy_.burst : Duration());
  return duration_cast<Duration>(std::max(debt, Duration()) / policy_.core_share);
}

void Effort::check() const {
  if (is_abandoned_) throw Error(Code::kUnavailable, "the query was given up");
  if (env_.now() < deadline_) return;
  if (is_delayed_) throw Error(Code::kUnavailable, "a failed node has used up this query's time");
  if (rested_ > policy_.longest / 2) throw Error(Code::kBusy, "a node is busy with other queries");
  throw Error(Code::kTooLarge, "this would take more than {:g} s: narrow it, or split it by time",
              to_seconds(policy_.longest));
}

void Effort::await_turn() {
  env_.locked([&] {
    for (;;) {
      check();
      const Duration rest = cores_.rest_for(used_ < policy_.short_query);
      if (rest == Duration()) return;
      const Duration nap = std::clamp(rest, policy_.slice, 10 * policy_.slice);
      env_.sleep(nap);
      rested_ += nap;
    }
  });
}

void Effort::charge(Duration used) {
  env_.locked([&] {
    used_ += used;
    cores_.charge(used);
  });
}

void Effort::step(absl::FunctionRef<void()> body) {
  await_turn();
  const Time start = env_.now();
  body();
  charge(env_.now() - start);
}

// Each slice is a loop of its own, so the helpers also get to the loops of a refresh or a save.
void Effort::for_each(size_t items, absl::FunctionRef<void(size_t, int)> body) {
  for (std::atomic<size_t> next = 0; next < items;) {
    await_turn();
    const Time end = env_.now() + policy_.slice;
    std::atomic<Duration::rep> busy = 0;
    parallel_for_locking(std::min<size_t>(thread_count(), items - next), [&](size_t, int slot) {
      const Time start = env_.now();
      for (size_t item = next++; item < items; item = env_.now() < end ? next++ : items) {
        body(item, slot);
      }
      busy += (env_.now() - start).count();
    });
    charge(Duration(busy / thread_count()));
  }
}

void Effort::for_each_in_tasks(size_t items, size_t tasks,
                               absl::FunctionRef<void(size_t, int, Pause)> body) {
  std::atomic<size_t> next = 0;
  const auto work = [&](size_t slot) {
    const absl::Cleanup stop_the_others = [&] { next = items; };
    await_turn();
    Time start = env_.now();
    const auto settle = [&] {
      charge((env_.now() - start) / std::max<int>(static_cast<int>(tasks), thread_count()));
    };
    const auto pause = [&] {
      if (env_.now() < start + policy_.slice) return;
      settle();
      await_turn();
      start = env_.now();
    };
    for (size_t item = next++; item < items; item = next++)
      body(item, static_cast<int>(slot), pause);
    settle();
  };
  engine::run_together(env_, std::min(items, tasks), work, Priority::kBackground);
}

}  // namespace tidecp::query

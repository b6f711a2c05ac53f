#include "query/cores.h"

#include <absl/cleanup/cleanup.h>

#include "base/error.h"
#include "base/parallel.h"
#include "engine/attempt/tasks.h"

namespace tidecp::query {
namespace {

using std::chrono::duration_cast;

// Adds the calling thread's processor time to a sum, at each lap and at its end.
class Meter {
 public:
  explicit Meter(std::atomic<Duration::rep>& sum) : sum_(sum) {}
  ~Meter() { lap(); }

  void lap() {
    const Duration before = std::exchange(last_, read());
    sum_ += (last_ - before).count();
  }

 private:
  static Duration read() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  }

  std::atomic<Duration::rep>& sum_;
  Duration last_ = read();
};

}  // namespace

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

void Effort::insist_on_client() const {
  if (client_has_gone_ && client_has_gone_())
    throw Error(Code::kBusy, "the client closed its side of the connection, which ends a query");
}

void Effort::check() const {
  insist_on_client();
  if (is_abandoned_) throw Error(Code::kUnavailable, "the query was given up");
  if (env_.now() < deadline_) return;
  if (is_delayed_) throw Error(Code::kUnavailable, "a failed node has used up this query's time");
  if (Duration(computed_) < policy_.longest / 4) {
    throw Error(Code::kBusy,
                "a node was too busy to finish this in {:g} s: try again, or narrow it",
                to_seconds(policy_.longest));
  }
  throw Error(Code::kTooLarge, "this would take more than {:g} s: narrow it, or split it by time",
              to_seconds(policy_.longest));
}

void Effort::await_turn() {
  env_.locked([&] {
    for (;;) {
      check();
      const Duration rest = cores_.rest_for(used_ < policy_.short_query);
      if (rest == Duration()) return;
      env_.sleep(std::clamp(rest, policy_.slice, 10 * policy_.slice));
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
  const Meter meter(computed_);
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
      const Meter meter(computed_);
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
    Meter meter(computed_);
    const auto settle = [&] {
      charge((env_.now() - start) / std::max<int>(static_cast<int>(tasks), thread_count()));
    };
    const auto pause = [&] {
      if (env_.now() < start + policy_.slice) return;
      settle();
      meter.lap();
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

#include "engine/attempt/tasks.h"

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace tidecp::engine {

Bytes from_any(Team& team, Bytes mine) {
  const auto first = [](Bytes earlier, Bytes later) { return earlier.empty() ? later : earlier; };
  return team.broadcast(team.reduce(std::move(mine), first));
}

void run_together(Env& env, size_t count, absl::FunctionRef<void(size_t)> body, Priority priority) {
  env.locked([&] {
    const std::unique_ptr<Signal> ended = env.make_signal();
    std::optional<Error> failure;
    size_t running = count;
    for (size_t i = 0; i < count; ++i) {
      env.spawn(
          [&, i] {
            try {
              env.unlocked([&] { body(i); });
            } catch (const Error& error) {
              failure = error;
            }
            --running;
            ended->notify();
          },
          priority);
    }
    ended->wait_until(kNever, [&] { return running == 0; });
    if (failure) throw Error(*failure);
  });
}

void run_beside(Env& env, absl::FunctionRef<void()> first,
                absl::FunctionRef<void(absl::FunctionRef<void()>)> second) {
  const std::unique_ptr<Signal> ended = locked(env, [&] { return env.make_signal(); });
  bool has_ended = false;
  std::optional<Error> failure;
  const auto await_first = [&] {
    env.locked([&] { ended->wait_until(kNever, [&] { return has_ended; }); });
    if (failure) throw Error(*failure);
  };
  const auto run_first = [&] {
    try {
      env.unlocked(first);
    } catch (const Error& error) {
      if (!failure) failure = error;
    }
    has_ended = true;
    ended->notify();
  };
  env.locked([&] { env.spawn(run_first); });
  try {
    env.unlocked([&] { second(await_first); });
  } catch (const Error& error) {
    env.locked([&] { failure = error; });
  }
  await_first();
}

void run_in_turn(size_t items, std::span<const Stage> stages) {
  for (size_t item = 0; item < items; ++item) {
    for (const Stage& stage : stages) stage(item);
  }
}

void run_pipeline(Env& env, size_t items, std::span<const Stage> stages, Priority priority,
                  size_t most_ahead) {
  const std::unique_ptr<Signal> moved = locked(env, [&] { return env.make_signal(); });
  std::vector<size_t> done(stages.size());
  bool failed = false;
  const auto may_take = [&](size_t stage, size_t item) {
    return failed || ((stage == 0 || item < done[stage - 1]) &&
                      (stage + 1 == stages.size() || item < done[stage + 1] + most_ahead));
  };
  const auto run_stage = [&](size_t stage) {
    Duration busy{};
    env.locked([&] {
      for (size_t item = 0; item < items; done[stage] = ++item, moved->notify()) {
        moved->wait_until(kNever, [&] { return may_take(stage, item); });
        if (failed) return;
        const Time started_at = env.now();
        try {
          env.unlocked([&] { stages[stage](item); });
        } catch (const Error&) {
          failed = true;
          moved->notify();
          throw;
        }
        busy += env.now() - started_at;
      }
    });
    spdlog::debug("stage {} of a pipeline took {:.3f} s", stage, to_seconds(busy));
  };
  run_together(env, stages.size(), run_stage, priority);
}

}  // namespace tidecp::engine

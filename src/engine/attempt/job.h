#pragma once

#include <functional>
#include <memory>

#include "engine/attempt/site.h"

namespace tidecp::engine {

// A collective computation that runs in the background, on a team of its own, while rounds go on.
// Use it under the node's lock. If it is dropped, it runs on until its team is abandoned.
template <class Result>
class Job {
 public:
  // `body` runs without the lock. It must own all that it uses, apart from its arguments.
  using Body = std::function<Result(const Attempt&, Team&)>;

  // Every worker starts the same jobs, with the same numbers.
  Job(const Attempt& attempt, uint32_t number, Body body,
      Priority priority = Priority::kBackground) LOCKED : outcome_(std::make_shared<Outcome>()) {
    auto task = [attempt, number, body = std::move(body), outcome = outcome_]() LOCKED mutable {
      Env& env = attempt.env();
      const Time started_at = env.now();
      const auto team =
          attempt.site.teams.join(attempt.number, number, *attempt.workers, Lane::kBulk);
      try {
        outcome->result = unlocked(env, [&] { return std::exchange(body, {})(attempt, *team); });
      } catch (const Error& error) {
        outcome->error = error;
      }
      outcome->took = env.now() - started_at;
      attempt.wake();
    };
    attempt.env().spawn(std::move(task), priority);
  }

  bool done() const { return outcome_->result || outcome_->error; }
  const std::optional<Result>& result() const { return outcome_->result; }
  Duration took() const { return outcome_->took; }

  // Waits for the result, or throws what the body threw.
  Result take(const Attempt& attempt) LOCKED {
    attempt.wait_until(kNever, [this] { return done(); });
    if (outcome_->error) throw Error(*outcome_->error);
    return *std::move(outcome_->result);
  }

 private:
  struct Outcome {
    std::optional<Result> result;
    std::optional<Error> error;
    Duration took{};
  };

  std::shared_ptr<Outcome> outcome_;
};

}  // namespace tidecp::engine

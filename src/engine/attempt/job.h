#pragma once

#include <functional>
#include <memory>
#include <source_location>

#include "base/timeline.h"
#include "engine/attempt/site.h"

namespace tidecp::engine {

// A node that does far more of the even work than others is taken for slow. The work of a round is
// even too, and takes the rounds' lane.
enum class Work : uint8_t { kEven, kMostlyOnRoot, kOfRound };

// The name of that source file, without its folder or its ending.
constexpr std::string_view file_stem(std::source_location where) {
  std::string_view path = where.file_name();
  path.remove_prefix(path.rfind('/') + 1);
  return path.substr(0, path.rfind('.'));
}

// A collective computation that runs in the background, on a team of its own, while rounds go on.
// Use it under the node's lock. If it is dropped, it runs on until its team is abandoned.
template <class Result>
class Job {
 public:
  // `body` runs without the lock. It must own all that it uses, apart from its arguments.
  using Body = std::function<Result(const Attempt&, net::PeerTeam&)>;

  // Every worker starts the same jobs, with the same numbers. The timeline names a job after the
  // file that starts it.
  Job(const Attempt& attempt, uint32_t number, Body body, Priority priority = Priority::kBackground,
      Work work = Work::kEven, std::source_location where = std::source_location::current()) LOCKED
      : outcome_(std::make_shared<Outcome>()) {
    auto task = [attempt, number, priority, work, where, body = std::move(body),
                 outcome = outcome_]() LOCKED mutable {
      const timeline::Phase phase(file_stem(where), attempt.number, number);
      Env& env = attempt.env();
      const Time started_at = env.now();
      const auto team =
          attempt.site.teams.join(attempt.number, number, *attempt.workers,
                                  work == Work::kOfRound ? Lane::kRound : Lane::kBulk);
      if (work == Work::kMostlyOnRoot && team->is_root()) team->count_work_apart();
      if (priority == Priority::kBackground) team->allow_throttling();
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

  // These wait for the result, or throw what the body threw.
  Result& peek(const Attempt& attempt) LOCKED {
    attempt.wait_until(kNever, [this] { return done(); });
    if (outcome_->error) throw Error(*outcome_->error);
    return outcome_->result.value();
  }
  Result take(const Attempt& attempt) LOCKED { return std::move(peek(attempt)); }

 private:
  struct Outcome {
    std::optional<Result> result;
    std::optional<Error> error;
    Duration took{};
  };

  std::shared_ptr<Outcome> outcome_;
};

}  // namespace tidecp::engine

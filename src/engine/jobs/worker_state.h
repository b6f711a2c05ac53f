#pragma once

#include "base/optional_work.h"
#include "cp/gate.h"
#include "engine/attempt/job.h"
#include "engine/attempt/progress.h"

namespace tidecp::engine {

// What the rounds and the jobs of one worker share during an attempt. It borrows the first three.
struct WorkerState {
  const Attempt& attempt;
  net::PeerTeam& team;
  Progress& progress GUARDED;
  Share share;
  uint32_t jobs_started = 0;

  Env& env() const { return attempt.env(); }
  cp::Context context() const { return attempt.context(team, *share.placement); }
  bool gate_closed() const { return cp::need(share.model.summary) == cp::Need::kRefreshNow; }

  template <class Result>
  void start(std::optional<Job<Result>>& job, typename Job<Result>::Body body,
             Priority priority = Priority::kBackground, Work work = Work::kEven,
             std::source_location where = std::source_location::current()) {
    env().locked([&]() LOCKED {
      job.emplace(attempt, ++jobs_started, std::move(body), priority, work, where);
    });
  }

  // Waits for the job, and returns its result and how long it ran.
  template <class Result>
  std::pair<Result, Duration> finish(std::optional<Job<Result>>& job) {
    if (!job) throw Error(Code::kCorrupt, "the root would finish a job that was not started");
    return locked(env(), [&]() LOCKED {
      Result result = job->take(attempt);
      return std::pair(std::move(result), std::exchange(job, {})->took());
    });
  }
};

// Lets the root end a kind's job early.
class Cancellation {
 public:
  // The body of a new job, which gives no result if it is cancelled.
  template <class Body>
  auto allow(Body body) {
    is_set_ = std::make_shared<std::atomic<bool>>();
    return [body = std::move(body), is_set = is_set_](const Attempt& attempt, Team& team) mutable {
      std::optional<std::invoke_result_t<Body&, const Attempt&, Team&>> result;
      run_unless(*is_set, team, [&](Team& members) { result = body(attempt, members); });
      return result;
    };
  }

  void cancel() { *is_set_ = true; }

 private:
  std::shared_ptr<std::atomic<bool>> is_set_;
};

// For a job that has changed most rows. Their backup gets them now, so that the version which takes
// them up need not wait for that. Collective.
void send_ahead(const Attempt& attempt, Team& team, const factors::Rows& rows);

}  // namespace tidecp::engine

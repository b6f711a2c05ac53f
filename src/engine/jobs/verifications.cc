#include "engine/jobs/verifications.h"

namespace tidecp::engine {

void Verifications::collect() {
  if (!job_ || !job_->done()) return;
  const cp::Verification result = std::exchange(job_, {})->take(shop_.attempt);
  if (shop_.team.is_root() && shop_.progress.verifying) shop_.progress.verifying->result = result;
  shop_.attempt.wake();
}

void Verifications::describe(Situation& now) {
  const std::shared_ptr<Verifying>& request = shop_.progress.verifying;
  if (request && request->version == 0 && !job_) now.verify_seed = request->seed;
}

bool Verifications::before_round(const Step& step) {
  if (!step.start_verify) return false;
  std::shared_ptr<Verifying> request;
  shop_.env().locked([&]() LOCKED {
    if (!shop_.team.is_root() || !shop_.progress.verifying) return;
    request = shop_.progress.verifying;
    request->version = step.version - 1;
    request->reported_fit = cp::fit(shop_.share.model.summary);
  });
  auto verify = [share = shop_.share, seed = *step.start_verify, request](const Attempt& attempt,
                                                                          Team& team) {
    const auto note = [&](cp::VerifyProgress progress) {
      if (request) attempt.env().locked([&]() LOCKED { request->progress = progress; });
    };
    return cp::verify(attempt.context(team, *share.placement), share.model, share.store.cells(), {},
                      seed, note);
  };
  shop_.start(job_, std::move(verify));
  return false;
}

}  // namespace tidecp::engine

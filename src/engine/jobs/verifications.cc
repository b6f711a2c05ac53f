#include "engine/jobs/verifications.h"

#include "base/optional_work.h"
#include "tensor/columns/loops.h"
#include "tensor/kernels/matrix.h"

namespace tidecp::engine {
namespace {

// A refit holds at least so many dense rows for each label. One that needs more is given up then.
constexpr double kRowCopies = 4;

// Collective. Whether every worker can spill what its budget does not cover.
bool have_room(const Attempt& attempt, Team& team, const Share& share) {
  constexpr size_t kPadding = tensor::Matrix::kPadding;
  const size_t row = sizeof(float) * kPadding * tensor::divide_up(attempt.settings.rank, kPadding);
  const double disk =
      locked(attempt.env(), [&]() LOCKED { return attempt.site.log.spare_bytes(); });
  double lacking =
      kRowCopies * row * share.store.label_count() > attempt.budget().refresh + disk ? 1 : 0;
  team.sum({&lacking, 1});
  return lacking == 0;
}

}  // namespace

void Verifications::collect() {
  if (!job_ || !job_->done()) return;
  const std::optional result = std::exchange(job_, {})->take(worker_.attempt);
  if (worker_.team.is_root() && worker_.progress.verifying) {
    worker_.progress.verifying->result = result;
    worker_.progress.verifying->lacks_room = !result;
  }
  worker_.attempt.wake();
}

void Verifications::plan(Plan& plan) {
  if (plan.unpublished || plan.rules.lacks_files()) return;
  const std::shared_ptr<Verifying>& request = worker_.progress.verifying;
  if (request && request->version == 0 && !job_) command_ = request->seed;
}

bool Verifications::before_round(const Step& step) {
  if (!command_) return false;
  const bool has_room = have_room(worker_.attempt, worker_.team, worker_.share);
  std::shared_ptr<Verifying> request;
  worker_.env().locked([&]() LOCKED {
    if (!worker_.team.is_root() || !worker_.progress.verifying) return;
    request = worker_.progress.verifying;
    request->version = step.version - 1;
    request->reported_fit = cp::fit(worker_.share.model.summary);
    request->lacks_room = !has_room;
    worker_.attempt.wake();
  });
  if (!has_room) return false;
  auto verify = [share = worker_.share, seed = *command_, request](const Attempt& attempt,
                                                                   Team& team) {
    const auto note = [&](cp::VerifyProgress progress) {
      if (request) attempt.env().locked([&]() LOCKED { request->progress = progress; });
    };
    cp::Verification result;
    const bool is_done = run_if_room(team, [&](Team& wary) {
      result = cp::verify(attempt.context(wary, *share.placement), share.model, share.store.cells(),
                          {}, seed, note);
    });
    return is_done ? std::optional(result) : std::nullopt;
  };
  worker_.start(job_, std::move(verify));
  return false;
}

}  // namespace tidecp::engine

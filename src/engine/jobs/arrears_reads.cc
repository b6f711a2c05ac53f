#include "engine/jobs/arrears_reads.h"

#include <spdlog/spdlog.h>

namespace tidecp::engine {

void ArrearsReads::describe(Situation& now) {
  now.reading_arrears = job_.has_value();
  now.arrears_done = job_ && job_->done();
}

bool ArrearsReads::before_round(const Step& step) {
  const bool changed = step.finish_arrears && finish();
  if (step.start_arrears && shop_.share.arrears) start();
  return changed;
}

void ArrearsReads::start() {
  auto read = [arrears = *shop_.share.arrears, store = shop_.share.store.blank()](
                  const Attempt& attempt, Team& team) {
    std::vector<Arrears::Payment> payments = arrears.read_some(attempt, store);
    team.gather(true);  // So that the root is the last to be done.
    return payments;
  };
  shop_.start(job_, std::move(read));
}

// Returns whether all are paid. That takes a new version, whose cells can be read.
bool ArrearsReads::finish() {
  const auto [payments, took] = shop_.finish(job_);
  shop_.share.arrears->accept(payments, shop_.share.store);
  if (!shop_.share.arrears->audit(shop_.attempt, shop_.team, shop_.share.store)) return false;
  shop_.share.arrears.reset();
  shop_.adopt_new_tiles();
  if (shop_.team.is_root()) spdlog::info("all bins of the lost tiles are back");
  return true;
}

}  // namespace tidecp::engine

#include "engine/jobs/flushes.h"

#include <spdlog/spdlog.h>

#include "cp/update/owed.h"

namespace tidecp::engine {

void Flushes::describe(Situation& now) {
  now.flushing = job_.has_value();
  now.flush_done = job_ && job_->done();
}

bool Flushes::before_round(const Step& step) {
  if (step.start_flush) start();
  return step.finish_flush && finish();
}

void Flushes::start() {
  shop_.share.model = cp::ready_for_flush(shop_.context().settings, shop_.share.model);
  // A flush may read old cells, but not while some are only on other nodes.
  auto flush = [model = shop_.share.model, cells = shop_.share.store.cells(),
                whole = !shop_.share.lacks_files,
                placement = shop_.share.placement](const Attempt& attempt, Team& team) {
    cp::Flushed flushed =
        cp::flush(attempt.context(team, *placement), model, whole ? &cells : nullptr);
    send_ahead(attempt, team, flushed.after.rows);
    return flushed;
  };
  shop_.start(job_, std::move(flush));
}

// Returns whether any rows have changed.
bool Flushes::finish() {
  auto [flushed, took] = shop_.finish(job_);
  if (shop_.team.is_root()) spdlog::debug("a flush took {:.3f} s", to_seconds(took));
  if (cp::awaits_flush(flushed.before))
    shop_.env().locked([this, took = took]() LOCKED { shop_.conductor.note_flush(took); });
  auto joined = cp::join(shop_.context(), std::move(flushed), shop_.share.model);
  if (!joined) return false;
  shop_.share.model = *std::move(joined);
  return true;
}

}  // namespace tidecp::engine

#include "engine/loop/staging.h"

#include "engine/attempt/tasks.h"

namespace tidecp::engine {
namespace {

constexpr Duration kLogPatience = 2s;

}  // namespace

void Staging::stage(Version version) {
  const cp::Model& model = worker_.share.model;
  was_early_ = false;
  keep(version);
  log(version, cp::describe(model.summary).fit, model.rows);
  send(version, model.rows);
  await_log();
}

// The root may publish before the sum has come back to the others. Only its log has the summary.
void Staging::stage_early(Version version, const factors::Rows& rows) {
  was_early_ = true;
  Share share = worker_.share;
  share.model.rows = rows;
  share.has_old_summary = true;
  keep(version, std::move(share));
  if (worker_.team.is_root()) return send(version, rows);
  log(version, ModelLog::kFitOfEarlyRows, rows);
  send(version, rows);
  await_log();
}

void Staging::confirm_early(Version version) {
  keep(version);
  if (!worker_.team.is_root()) return;
  log(version, ModelLog::kFitOfEarlyRows, worker_.share.model.rows);
  await_log();
}

void Staging::keep(Version version, Share share) {
  auto snapshot = std::make_shared<const Share>(std::move(share));
  worker_.env().locked(
      [&]() LOCKED { worker_.progress.staged[{version, attempt_.number}].swap(snapshot); });
}

void Staging::send(Version version, const factors::Rows& rows) {
  versions::Holder& holder = attempt_.site.holder;
  const auto copy = [&] {
    worker_.env().locked([&]() LOCKED {
      holder.stage(version, attempt_.number, rows, attempt_.backup(),
                   [&]() LOCKED { return attempt_.abandoned() || worker_.team.abandoned(); });
    });
  };
  if (attempt_.row_code.k == 0) return copy();
  run_beside(worker_.env(), copy, [&](auto /*await_copy*/) {
    holder.coded().stage(worker_.team, attempt_.row_code, version, rows);
  });
}

void Staging::log(Version version, double fit, const factors::Rows& rows) {
  ModelLog::Entry entry{.name = {version, attempt_.number, worker_.share.through, fit},
                        .rows = rows,
                        .old_periods = worker_.share.old_periods.remember()};
  if (worker_.team.is_root()) entry.rest = worker_.share.remembered();
  worker_.env().locked([&]() LOCKED {
    log_keeps_pace_ = attempt_.site.model_log.await_written(worker_.env().now());
    attempt_.site.model_log.add(std::move(entry));
  });
}

// Only the log brings the rows and their components' ids through a crash of all that hold them. One
// disk that hangs must not stop a whole team, though.
void Staging::await_log() {
  Env& env = worker_.env();
  ModelLog& log = attempt_.site.model_log;
  env.locked([&]() LOCKED {
    if (attempt_.backup() || attempt_.is_spared()) {
      if (log_keeps_pace_) log.await_written(env.now() + kLogPatience);
      return;
    }
    while (!log.await_written(env.now() + 100ms)) attempt_.insist_on_current();
  });
}

}  // namespace tidecp::engine

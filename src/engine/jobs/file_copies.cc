#include "engine/jobs/file_copies.h"

#include <spdlog/spdlog.h>

namespace tidecp::engine {

void FileCopies::describe(Situation& now) {
  now.copying = job_.has_value();
  now.copy_done = job_ && job_->done();
}

bool FileCopies::before_round(const Step& step) {
  if (step.start_copy) {
    shop_.start(job_, [tiles = shop_.share.store.tiles()](const Attempt& attempt, Team& team) {
      attempt.site.files.copy(tiles, [&] { attempt.insist_on_current(); });
      team.gather(true);  // So that the root is the last to be done.
      return true;
    });
  }
  if (!step.finish_copy) return false;
  const Duration took = shop_.finish(job_).second;
  shop_.share.lacks_files = false;
  if (shop_.team.is_root()) {
    spdlog::info("copied the files of the lost tiles in {:.1f} s", to_seconds(took));
  }
  return true;
}

}  // namespace tidecp::engine

#include "engine/jobs/worker_state.h"

namespace tidecp::engine {

void send_ahead(const Attempt& attempt, Team& team, const factors::Rows& rows) {
  if (attempt.heirs->size() == 1) return;
  if (const std::optional<NodeId> backup = attempt.backup()) {
    attempt.env().locked([&]() LOCKED {
      attempt.site.holder.send_ahead(attempt.number, rows, *backup,
                                     [&]() LOCKED { return attempt.abandoned(); });
    });
  }
  attempt.site.holder.coded().send_ahead(team, attempt.row_code, rows);
  team.gather(true);  // The root's job ends last.
}

}  // namespace tidecp::engine

#include "engine/jobs/workshop.h"

#include "cluster/ledger/ranges.h"
#include "cp/update/waiting.h"

namespace tidecp::engine {

void Workshop::adopt_new_tiles() {
  if (!share.model.settled && !share.model.waiting) share.adopted.clear();
  std::vector<tensor::Tile> fresh;
  for (const tensor::Tile& tile : share.store.tiles()) {
    if (ledger::difference({&tile.range, 1}, share.adopted).empty()) continue;
    fresh.push_back(tile);
  }
  // Files that may be on other nodes are left out, and their tiles are counted again later.
  const tensor::Cells cells = share.store.cells_of(fresh);
  share.model = cp::adopt(context(), share.model, share.lacks_files ? cells.unsealed() : cells);
  if (!share.lacks_files) share.adopted = ranges_of(*share.placement, attempt.self());
}

void send_ahead(const Attempt& attempt, Team& team, const factors::Rows& rows) {
  if (attempt.heirs->size() == 1) return;
  if (const std::optional<NodeId> backup = attempt.backup()) {
    attempt.env().locked([&] {
      attempt.site.holder.send_ahead(attempt.number, rows, *backup,
                                     [&] { return attempt.abandoned(); });
    });
  }
  attempt.site.holder.coded().send_ahead(team, attempt.row_code, rows);
  team.gather(true);  // The root's job ends last.
}

}  // namespace tidecp::engine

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
  share.model = cp::adopt(context(), share.model, share.store.cells_of(fresh));
  // Tiles that lack their old bins are counted again once they are whole.
  if (!share.arrears) share.adopted = ranges_of(*share.placement, attempt.self());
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

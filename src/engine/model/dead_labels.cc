#include "engine/model/dead_labels.h"

namespace tidecp::engine {
namespace {

// They are counted anew once the cells have changed by this share.
constexpr double kRecountAfter = 1.0 / 32;
constexpr double kLeastDeadShare = 1.0 / 16;  // Fewer are not worth shedding, and count as live.

size_t count_dead(const tensor::CellStore& store) {
  const tensor::Cells cells = store.cells();
  size_t dead = cells.label_count();
  for (const auto& named : cells.named()) dead -= named.size();
  return dead < kLeastDeadShare * cells.label_count() ? 0 : dead;
}

}  // namespace

size_t DeadLabels::count(const Share& share) {
  if (!cp::is_inherited(share.model.summary) || share.lacks_files) {
    *this = {};
    return 0;
  }
  std::vector<Range> tiles;
  for (const tensor::Tile& tile : share.store.tiles()) tiles.push_back(tile.range);
  const double cells = share.store.nonzeros();
  if (tiles != counted_tiles_ || std::abs(cells - counted_cells_) > kRecountAfter * cells) {
    dead_ = count_dead(share.store);
    counted_cells_ = cells;
    counted_tiles_ = std::move(tiles);
  }
  return dead_;
}

void shed_dead_labels(tensor::CellStore& store) {
  if (count_dead(store) > 0) store.shed_all_dead_labels();
}

}  // namespace tidecp::engine

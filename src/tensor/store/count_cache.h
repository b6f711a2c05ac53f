#pragma once

#include "tensor/store/count_table.h"
#include "tensor/store/slab.h"

namespace tidecp::tensor {

// A tile's CountTable, which serves one slab at a time. It has every cell of that slab, whose
// new runs are therefore *fresh*: they need no filters and few merges. A value, like the tile.
class CountCache {
 public:
  size_t bytes() const { return table_ ? table_->bytes() : 0; }
  bool serves(const Slab& slab) const { return table_ && slab.ticket == ticket_; }

  // The table in which to look up so many cells of the slab, and then set them. It is null unless
  // it served the slab until now and has room.
  CountTable* claim(Slab& slab, size_t cells, std::span<const Labels> labels);

  // The same, but it starts a table of `capacity` cells in place of the last. See CountTable::make.
  CountTable* start(Slab& slab, std::span<const Labels> labels, std::span<const double> usual,
                    size_t capacity);

  void drop();

 private:
  std::shared_ptr<CountTable> table_;
  CountTable::Ticket ticket_ = 0;
};

}  // namespace tidecp::tensor

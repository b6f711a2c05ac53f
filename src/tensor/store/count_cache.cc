#include "tensor/store/count_cache.h"

namespace tidecp::tensor {

CountTable* CountCache::claim(Slab& slab, size_t cells, std::span<const Labels> labels) {
  if (!serves(slab)) {
    slab.ticket = 0;
    return nullptr;
  }
  if (!table_->claim(ticket_) || !table_->can_take(cells, labels)) drop();
  slab.ticket = ticket_;
  return table_.get();
}

CountTable* CountCache::start(Slab& slab, std::span<const Labels> labels,
                              std::span<const double> usual, size_t capacity) {
  drop();
  table_ = CountTable::make(capacity, labels, usual, ticket_);
  if (!table_) return nullptr;
  slab.ticket = ticket_;
  Buffer<uint8_t> found;
  for (const RunPointer& run : slab.runs()) {
    run->for_each_table([&](Table& pieces) {
      table_->find(pieces, found);
      table_->set(pieces);
    });
  }
  return table_.get();
}

void CountCache::drop() {
  if (table_ && table_->claim(ticket_)) table_->release();
  *this = {};
}

}  // namespace tidecp::tensor

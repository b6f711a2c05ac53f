#pragma once

// Rows beyond a gap in the traffic may have a wrong date. So they expire a bin only once that has
// been stored for the span's length by the nodes' clocks. See journal/two-clocks.md.

#include "cluster/ledger/arrival_book.h"
#include "engine/window/traffic.h"

namespace tidecp::engine {

// The packs whose contents may show traffic that the book lacks. A steady feed has none.
std::vector<ledger::Pack> packs_to_read(const Traffic& traffic,
                                        const ledger::ArrivalBook& arrivals);

// The bins that have begun, and of which the book lacks something.
ledger::NoteBins find_new_bins(const Traffic& traffic, const ledger::ArrivalBook& arrivals,
                               int64_t clock);

// The first time after a span.
struct SpanEnd {
  uint64_t allowed = 0;
  uint64_t wanted = 0;  // By the traffic alone.

  bool is_held() const { return allowed < wanted; }
};

SpanEnd choose_end(const Traffic& traffic, Span span, ledger::ArrivalBook arrivals, int64_t clock);

}  // namespace tidecp::engine

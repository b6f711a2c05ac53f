#include "serve/event_detail.h"

#include "findings/reach.h"

namespace tidecp::serve {
namespace {

using findings::Finding, findings::KeySet, findings::Networks;

// The later labels hold all of the earlier ones, unless too few of them lie in the rough set.
void clear_gaps(KeySet& set, const std::vector<Key>& list, uint64_t count, const Networks& later) {
  if (list.size() >= count) return;
  const Networks gaps = Networks::of(later.left_of(set.ranges()));
  const Networks left = Networks::of(gaps.left_of(set.ranges()), list);
  if (left.size() >= count)
    set = {KeySet::of(left.ranges(), SIZE_MAX).packed, left.size() == count};
}

}  // namespace

findings::Packed detailed_finding_of(const findings::Event& event, const findings::Events& events,
                                     const findings::Book& book) {
  findings::Packed packed = events.whole_finding_of(event);
  const findings::Revision* last = book.history().find(packed.id);
  if (!packed.whole.empty() || last == nullptr || last->finding.whole.empty()) return packed;
  if (last->finding.summary == packed.summary) {
    packed.whole = last->finding.whole;
    return packed;
  }
  Finding it = packed.unpack();
  if (it.detail.is_missing()) return packed;
  const Finding later = last->finding.unpack();
  if (it.kind == findings::Kind::kBeacon) {
    clear_gaps(it.detail.hosts, it.src, it.sources, all_sources_of(later));
  } else {
    clear_gaps(it.scanners, it.src, it.sources, all_sources_of(later));
    clear_gaps(it.detail.hosts, it.dst, it.destinations, all_destinations_of(later));
  }
  clear_gaps(it.detail.ports, it.port, it.ports, all_ports_of(later));
  return findings::Packed::of(it);
}

}  // namespace tidecp::serve

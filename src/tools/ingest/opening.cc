#include "tools/ingest/opening.h"

#include <algorithm>

namespace tidecp::ingest {

void Opening::add(const Entry& entry) {
  if (added_++ == 0) seconds_ = entry.seconds;
  if (is_unique() || marks_.size() == kMaxEntries) return;
  const uint64_t mark = mark_of(entry);
  has_come_back_ |= is_varied() && mark == marks_.front();
  spans_times_ |= entry.seconds != seconds_;
  if (!is_varied() && std::ranges::count(flows_, mark) == 0) flows_.push_back(mark);
  marks_.push_back(mark);
}

}  // namespace tidecp::ingest

#include "tools/ingest/opening.h"

#include <algorithm>

namespace tidecp::ingest {

void Opening::add(const Entry& entry) {
  if (added_++ == 0) seconds_ = entry.seconds;
  const uint64_t mark = mark_of(entry);
  if (marks_.size() < kMaxMarks) marks_.push_back(mark);
  if (is_unique() || size_ == kMaxEntries) return;
  ++size_;
  has_come_back_ |= is_varied() && mark == marks_.front();
  spans_times_ |= entry.seconds != seconds_;
  if (!is_varied() && std::ranges::count(flows_, mark) == 0) flows_.push_back(mark);
}

bool Opening::has(const Entry& entry) const {
  return std::ranges::find(marks_, mark_of(entry)) != marks_.end();
}

}  // namespace tidecp::ingest

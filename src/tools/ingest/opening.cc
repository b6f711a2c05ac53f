#include "tools/ingest/opening.h"

#include <algorithm>

#include "tools/ingest/replies.h"

namespace tidecp::ingest {

void Opening::add(const Entry& entry) {
  if (added_++ == 0) seconds_ = entry.seconds;
  const uint64_t mark = mark_of(entry);
  if (is_unique() || marks_.size() == kMaxEntries) {
    if (!shuffled_.empty() && added_ <= marks_.size() + Replies::kRowsOfDoubt) {
      ++shuffled_[mark].near;
    }
    return;
  }
  has_come_back_ |= is_varied() && mark == marks_.front();
  spans_times_ |= entry.seconds != seconds_;
  if (!is_varied() && std::ranges::count(flows_, mark) == 0) flows_.push_back(mark);
  marks_.push_back(mark);
  if (shuffled_.empty() && !entry.own_name) return;
  for (const uint64_t it : std::span(marks_).last(shuffled_.empty() ? marks_.size() : 1)) {
    Times& times = shuffled_[it];
    times.near = ++times.inside;
  }
}

bool Opening::Copy::goes_on_with(const Entry& entry) {
  const uint64_t mark = mark_of(entry);
  if (opening_.shuffled_.empty()) return opening_.marks_[found_++] == mark;
  const auto times = opening_.shuffled_.find(mark);
  if (times == opening_.shuffled_.end()) return false;
  const size_t seen = ++seen_[mark];
  found_ += seen <= times->second.inside;
  return seen <= times->second.near;
}

}  // namespace tidecp::ingest

#include "tools/ingest/pieces.h"

#include <algorithm>

namespace tidecp::ingest {

void Pieces::Watch::see(uint64_t name) {
  if (pieces_.by_last_name_.empty()) return;
  if (recent_.size() == kOpeningEntries) recent_.erase(recent_.begin());
  recent_.push_back(name);
  const auto ending_here = pieces_.by_last_name_.find(name);
  if (ending_here == pieces_.by_last_name_.end()) return;
  for (const Opening& opening : ending_here->second) {
    if (opening.size() <= recent_.size() &&
        std::ranges::equal(opening, std::span(recent_).last(opening.size()))) {
      const std::lock_guard lock(pieces_.mutex_);
      pieces_.found_.insert(opening.front());
    }
  }
}

// One flow, however often it repeats, may well be in two logs.
void Pieces::look_for(std::span<const Entry> entries) {
  Opening opening(entries.size());
  std::ranges::transform(entries, opening.begin(), &Entry::name);
  if (std::ranges::adjacent_find(opening, std::not_equal_to()) == opening.end()) return;
  const uint64_t last = opening.back();
  by_last_name_[last].push_back(std::move(opening));
}

bool Pieces::was_found(uint64_t name) const {
  const std::lock_guard lock(mutex_);
  return found_.contains(name);
}

}  // namespace tidecp::ingest

#include "tools/parsers/departed.h"

#include "base/key.h"

namespace tidecp::parsers {
namespace {

constexpr int64_t kTick = kMaxSkew / 250;

}  // namespace

Departed::Entry Departed::entry_of(const Start& start) {
  return {hash(Key{start.ends, start.client_is_first}) >> 24, start.observer,
          static_cast<uint64_t>(start.time % kMaxSkew / kTick)};
}

void Departed::add(const Start& start, int64_t end) {
  Slice& slice = slices_[start.time / kMaxSkew];
  slice.end = std::max(slice.end, end);
  if (size_ < max_size_) {
    size_ += slice.entries.insert(entry_of(start)).second;
  } else {
    slice.lacked_observers.insert(start.observer);
  }
}

bool Departed::has_copy(const Start& start, int64_t skew) const {
  const auto end = slices_.upper_bound((start.time + skew) / kMaxSkew);
  for (auto it = slices_.lower_bound((start.time - skew) / kMaxSkew); it != end; ++it) {
    const auto other = it->second.entries.find(entry_of(start));
    if (other == it->second.entries.end() || other->observer == start.observer) continue;
    const int64_t time = it->first * kMaxSkew + static_cast<int64_t>(other->tick) * kTick;
    if (std::abs(time - start.time) <= skew) return true;
  }
  return false;
}

bool Departed::may_lack_copy(const Start& start) const {
  const auto slice = slices_.find(start.time / kMaxSkew);
  if (slice == slices_.end()) return false;
  const absl::flat_hash_set<uint16_t>& lacked = slice->second.lacked_observers;
  return lacked.size() > lacked.count(start.observer);
}

void Departed::forget_until(int64_t end) {
  std::erase_if(slices_, [&](const auto& it) {
    if (it.second.end > end) return false;
    size_ -= it.second.entries.size();
    return true;
  });
}

}  // namespace tidecp::parsers

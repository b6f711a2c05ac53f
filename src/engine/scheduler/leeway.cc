#include "engine/scheduler/leeway.h"

#include <algorithm>

namespace tidecp::engine {
namespace {

// A batch may wait about as long for a version that only takes a round.
constexpr Duration kLongHold = 1s;

// One entry for so many nonzeros seldom calls for more than a probe after the refresh.
constexpr uint64_t kNonzerosPerEntry = 100;
constexpr uint64_t kLeastEntries = 10'000;

}  // namespace

std::optional<uint64_t> Leeway::most_pending(const Situation& now) {
  if (version_ != now.version) *this = {};
  version_ = now.version;
  if (!now.is_held) {
    overtaken_ += now.pending_entries > pending_before_.value_or(UINT64_MAX) ? 1 : 0;
    pending_before_.reset();
    return std::nullopt;
  }
  if (!held_since_) held_since_ = now.now;
  if (!pending_before_) pending_before_ = now.pending_entries;
  if (now.now < *held_since_ + kLongHold) return std::nullopt;
  return *pending_before_ + allowance(now);
}

// It falls to nothing, so that a version comes however heavy the entries are.
uint64_t Leeway::allowance(const Situation& now) const {
  const uint64_t first =
      std::min(std::max(now.nonzeros / kNonzerosPerEntry, kLeastEntries), now.version_entries);
  if (overtaken_ == 0) return first;
  return overtaken_ == 1 ? std::min(first, now.gate_entries / 2) : 0;
}

}  // namespace tidecp::engine

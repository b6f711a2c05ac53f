#include "engine/scheduler/bulk_rate.h"

#include <algorithm>

namespace tidecp::engine {
namespace {

// A batch waits for about two rounds and its own write.
constexpr Duration kQuickRound = 600ms;
constexpr Duration kSlowRound = 900ms;

constexpr double kRise = 1.25;
constexpr double kFall = 0.6;

}  // namespace

void BulkRate::note_round(Duration took) {
  if (took < kQuickRound) bytes_per_second_ *= kRise;
  if (took > kSlowRound)
    bytes_per_second_ = std::max(kFall * bytes_per_second_, kLeastBytesPerSecond);
}

}  // namespace tidecp::engine

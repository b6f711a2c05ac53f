#include "engine/restart_cost.h"

#include <algorithm>

namespace tidecp::engine {

void RestartCost::end_recovery(Time now) {
  recovery_time_ = now - recovering_since_;
  is_recovering_ = false;
  worked_at_ = now;
}

void RestartCost::observe(const Observation& seen) {
  if (seen.latest_version != last_.latest_version) published_at_ = seen.now;
  if (seen.rounds != last_.rounds || is_recovering_) worked_at_ = seen.now;
  last_ = seen;
}

Duration RestartCost::unpublished_work() const {
  if (last_.now > worked_at_ + kLongestRound && !last_.is_refreshing) return {};
  return std::max(worked_at_ - published_at_, Duration());
}

}  // namespace tidecp::engine

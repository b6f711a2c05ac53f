#include "engine/lead_time.h"

#include <gtest/gtest.h>

#include "cp/gate.h"

namespace tidecp::engine {
namespace {

// The uncertainty stays at `flat` for a minute and then rises to the gate's limit in `rising`.
// Returns how long before that a refresh is called for.
Duration warning(Duration took, Duration rising, double flat = 0) {
  LeadTime lead;
  lead.note_full_refresh(took);
  for (Duration since = -1min; since < rising; since += 100ms) {
    const double share = std::max(to_seconds(since) / to_seconds(rising), 0.0);
    lead.note_uncertainty(Time(since + 1h), flat + share * (cp::kTooUncertain - flat));
    if (lead.is_up()) return rising - since;
  }
  return {};
}

TEST(LeadTime, ASlowRefreshIsCalledForInTime) {
  EXPECT_GT(warning(10s, 40s), 15s);
  EXPECT_GT(warning(20s, 40s), 25s);
}

TEST(LeadTime, AQuickRefreshIsNotCalledForEarly) {
  EXPECT_LT(warning(1s, 40s), 4s);
  EXPECT_EQ(warning(0s, 40s), 0s);
}

TEST(LeadTime, ARiseAfterALullIsSeenInTime) {
  EXPECT_GT(warning(10s, 20s, cp::kTooUncertain / 3), 12s);
}

TEST(LeadTime, ARefreshThatCannotEndInTimeDoesNotRepeatAtOnce) {
  EXPECT_LE(warning(100s, 30s), 20s);
}

}  // namespace
}  // namespace tidecp::engine

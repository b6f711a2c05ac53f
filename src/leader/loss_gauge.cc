#include "leader/loss_gauge.h"

#include "leader/report.h"

namespace tidecp::leader {
namespace {

// Congestion alone makes TCP resend fewer packets than one in this many.
constexpr int64_t kTolerableOdds = 16;

// So that one burst of losses proves nothing.
constexpr int64_t kMostRise = 2 * kTolerableOdds;

}  // namespace

void LossGauge::note(Transmissions round, bool answered) {
  // TCP resends at ever longer gaps, so a link stays lossy until it answers.
  const int64_t least = rising_ && !answered ? kTolerableOdds : -excess_;
  const int64_t rise = std::clamp(round.resent * kTolerableOdds - round.sent, least, kMostRise);
  rising_ = rise > 0;
  clean_rounds_ = rising_ ? 0 : clean_rounds_ + 1;
  excess_ = std::min<int64_t>(excess_ + rise, kProbeWindow * kTolerableOdds);
  // An idle link would take a minute to drain.
  if (clean_rounds_ >= kProbeWindow) excess_ = 0;
}

int LossGauge::level() const { return excess_ / kTolerableOdds; }

}  // namespace tidecp::leader

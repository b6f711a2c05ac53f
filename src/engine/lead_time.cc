#include "engine/lead_time.h"

#include <algorithm>

#include "cp/gate.h"

namespace tidecp::engine {
namespace {

// The next refresh may need a second sweep, and the rise steepens as a time bin fills.
constexpr double kCaution = 3;

// Catching up leaves about this much, so a refresh that starts sooner buys no time.
constexpr double kLeastUncertainty = cp::kTooUncertain / 3;

}  // namespace

void LeadTime::note_uncertainty(Time now, double uncertainty) {
  const double rise = std::max(uncertainty - std::exchange(uncertainty_, uncertainty), 0.0);
  const double seconds = to_seconds(now - std::exchange(at_, now));
  const double memory = to_seconds(took_) / 2;
  if (memory > 0) slope_ = (slope_ * memory + rise) / (memory + seconds);
}

bool LeadTime::is_up() const {
  return uncertainty_ > kLeastUncertainty &&
         uncertainty_ + kCaution * slope_ * to_seconds(took_) > cp::kTooUncertain;
}

}  // namespace tidecp::engine

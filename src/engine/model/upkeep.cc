#include "engine/model/upkeep.h"

#include "cp/gate.h"

namespace tidecp::engine {
namespace {

struct Policy {
  double share = 0.005;           // Changes pay once they have this share of the energy.
  double few_nonzeros = 100'000;  // The work on a smaller tensor costs little more than a round.
  Duration longest_wait = 10min;
};
constexpr Policy kPolicy;

}  // namespace

void Upkeep::note_entries(Time now, double entries) {
  entries_ += entries;
  if (entries > 0 && !since_) since_ = now;
}

void Upkeep::note_start() {
  entries_ = 0;
  since_.reset();
}

bool Upkeep::is_paid(Time now, const cp::Summary& summary) const {
  if (summary.nonzeros < kPolicy.few_nonzeros || now - since_.value_or(now) > kPolicy.longest_wait)
    return true;
  // Smaller changes pay too if they may be a pattern that should displace a component.
  double price = kPolicy.share * summary.energy;
  for (const cp::Component& component : cp::describe(summary).components)
    price = std::min(price, std::pow(component.weight, 2) / cp::kLeadPerTurnover);
  const double usual = entries_ * summary.energy / summary.nonzeros;
  return entries_ > 0 && std::max(usual, cp::unswept(summary.accounts)) >= price;
}

}  // namespace tidecp::engine

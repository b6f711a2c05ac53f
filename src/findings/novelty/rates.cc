#include "findings/novelty/rates.h"

#include <cmath>
#include <numeric>

#include "findings/novelty/fibre_memory.h"

namespace tidecp::patterns {
namespace {

constexpr double kDispersion = 16;  // A rate varies by the inverse root of this.
constexpr float kLeastExpected = 0.01F;
constexpr float kBurstSurprise = 12;
constexpr float kCarriedSurprise = 5;  // Smaller bursts add up over the periods, from this on.
constexpr float kCarriedShare = 0.9F;  // What is left of them after a period.
constexpr uint32_t kDayAges = (2U << FibreMemory::kTicks) - 1;
constexpr uint32_t kYesterdayAges = 7U << FibreMemory::kYoungTicks;
constexpr float kLearningRate = 0.25F;

// Of two anchors with much the same births, the narrower gives the cleaner pattern.
float narrowness(Anchor::Kind kind) {
  using enum Anchor::Kind;
  if (kind == kSourceHost || kind == kSourcePort) return 1.3F;
  return kind == kHostPort ? 1.2F : kind == kNetworkPort ? 1.1F : 1;
}

}  // namespace

float burst_surprise(double births, double expected) {
  if (births < 2 * expected + 2) return 0;
  return static_cast<float>(births * std::log(births / expected) -
                            (births + kDispersion) *
                                std::log((births + kDispersion) / (expected + kDispersion)));
}

void PortShares::learn(std::span<const double> births_by_bucket) {
  const double all = std::reduce(births_by_bucket.begin(), births_by_bucket.end(), 1.0);
  const double step = 1.0 / std::min<int>(++periods_, FibreMemory::kTicks / 2);
  for (size_t i = 0; i < kBuckets; ++i)
    shares_[i] += static_cast<float>(step * (births_by_bucket[i] / all - shares_[i]));
}

float Rates::observe(const Anchor& anchor, uint32_t births, float prior, Turn turn,
                     std::vector<Candidate>& candidates) {
  const auto key = static_cast<uint32_t>(anchor.digest());
  const auto found = by_anchor_.find(key);
  Rate rate = found != by_anchor_.end() ? found->second : Rate();
  const uint16_t idle = turn.tick - std::exchange(rate.last_tick, turn.tick);
  rate.burst_ages = idle <= FibreMemory::kTicks ? rate.burst_ages << idle & kDayAges : 0;
  if (rate.burst_ages == 0) rate.burst = 0;
  float carried = rate.carried;
  if (carried > 0) carried *= std::pow(kCarriedShare, static_cast<float>(idle));

  const auto count = static_cast<float>(births);
  const float usual = std::max({rate.mean, prior, kLeastExpected});
  const float expected = std::max(usual, (rate.burst_ages & kYesterdayAges) != 0 ? rate.burst : 0);
  const float surprise = turn.judges ? burst_surprise(births, expected) : 0;
  // Chance gives many hosts a few new callers, so only a source's small bursts add up.
  const float least = anchor.source != 0 ? kCarriedSurprise : kBurstSurprise;
  if (surprise >= least) {
    if (carried + surprise >= kBurstSurprise) {
      candidates.push_back({anchor, (count - expected) * narrowness(anchor.kind), expected,
                            std::max(least, kBurstSurprise - carried), surprise});
    }
    carried = std::min(2 * kBurstSurprise, carried + surprise - kCarriedSurprise / 2);
  } else {
    rate.mean += (count - rate.mean) * (rate.mean > 0 ? kLearningRate : 1);
  }
  if (surprise >= least || (expected > usual && burst_surprise(births, usual) >= least)) {
    rate.burst_ages |= 1;
    rate.burst = std::max(rate.burst, count);
  }
  rate.carried = static_cast<uint16_t>(carried);
  if (!turn.learns) return expected;
  if (found != by_anchor_.end()) {
    found->second = rate;
  } else if ((rate.burst > 0 || count >= prior + kLeastBirths) &&
             by_anchor_.size() < turn.most_anchors) {
    by_anchor_.emplace(key, rate);
  }
  return expected;
}

// Most anchors have had the fewest births once, by chance.
void Rates::forget_idle(uint32_t tick) {
  constexpr uint32_t kTicksOfChance = 4;
  absl::erase_if(by_anchor_, [&](const auto& it) {
    const Rate& rate = it.second;
    const bool is_chance = rate.burst == 0 && rate.mean < kLeastBirths + 1;
    return static_cast<uint16_t>(tick - rate.last_tick) >
           (is_chance ? kTicksOfChance : FibreMemory::kTicks);
  });
}

}  // namespace tidecp::patterns

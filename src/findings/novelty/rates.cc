#include "findings/novelty/rates.h"

#include <cmath>
#include <numeric>

#include "findings/novelty/fibre_memory.h"

namespace tidecp::patterns {
namespace {

constexpr double kDispersion = 16;  // A rate varies by the inverse root of this.
constexpr float kLeastExpected = 0.01F;
constexpr float kCarriedShare = 0.9F;  // What is left of small bursts after a period.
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

double Candidate::claim_bytes() const {
  using enum Anchor::Kind;
  const bool is_narrow =
      anchor.kind == kSourceHost || anchor.kind == kSourcePort || anchor.kind == kHostPort;
  const double births = expected + priority / narrowness(anchor.kind);
  return (is_narrow ? 1 : 2) * FactorBuilder::bytes_for(births);
}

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

float Rates::observe(const Anchor& anchor, uint32_t births, float prior, float least, Turn turn,
                     std::vector<Candidate>& candidates) {
  const auto key = static_cast<uint32_t>(anchor.digest());
  const auto found = usual_.find(key);
  const Usual known = found != usual_.end() ? found->second : Usual();
  Bursts bursts = known.has_bursts ? bursts_.at(key) : Bursts();
  const uint32_t idle = known.idle_at(turn.tick);
  bursts.ages = idle <= FibreMemory::kTicks ? bursts.ages << idle & kDayAges : 0;
  if (bursts.ages == 0) bursts.most = 0;
  float carried = bursts.carried;
  if (carried > 0) carried *= std::pow(kCarriedShare, static_cast<float>(idle));

  const auto count = static_cast<float>(births);
  float mean = known.mean();
  const float usual = std::max({mean, prior, kLeastExpected});
  const float expected = std::max(usual, (bursts.ages & kYesterdayAges) != 0 ? bursts.most : 0);
  const float surprise = turn.judges ? burst_surprise(births, expected) : 0;
  if (surprise >= least) {
    if (carried + surprise >= kBurstSurprise) {
      candidates.push_back({anchor, (count - expected) * narrowness(anchor.kind), expected,
                            std::max(least, kBurstSurprise - carried), surprise});
    }
    carried =
        std::min(2 * kBurstSurprise, carried + surprise - std::min(least, kLeastOfSource) / 2);
  } else {
    mean += (count - mean) * (mean > 0 ? kLearningRate : 1);
  }
  if (!turn.learns) return expected;
  if (surprise >= least || (expected > usual && burst_surprise(births, usual) >= least)) {
    bursts.ages |= 1;
    bursts.most = std::max(bursts.most, count);
  }
  bursts.carried = static_cast<uint16_t>(carried);
  const bool has_bursts = bursts.most > 0 || bursts.carried > 0;
  const Usual next{std::bit_cast<uint32_t>(mean) >> 8, turn.tick, has_bursts};
  if (found != usual_.end()) {
    found->second = next;
  } else if ((has_bursts || count >= prior + kLeastBirths) && bytes() < turn.most_bytes) {
    usual_.emplace(key, next);
  } else {
    return expected;
  }
  if (has_bursts) {
    bursts_[key] = bursts;
  } else if (known.has_bursts) {
    bursts_.erase(key);
  }
  return expected;
}

// They take at most half of the room, which the anchors need more.
void Rates::note_crowd(Target endpoint, Crowd crowd, Turn turn) {
  if (2 * bytes() < turn.most_bytes || crowds_.contains(endpoint))
    crowds_[endpoint] = {crowd, turn.tick};
}

Crowd Rates::crowd_at(Target endpoint) const {
  const auto found = crowds_.find(endpoint);
  return found != crowds_.end() ? found->second.first : Crowd();
}

// Most anchors have had the fewest births once, by chance.
void Rates::forget_idle(uint32_t tick) {
  constexpr uint32_t kTicksOfChance = 4;
  absl::erase_if(crowds_, [&](auto& it) { return it.second.second + FibreMemory::kTicks < tick; });
  absl::erase_if(usual_, [&](const auto& entry) {
    const auto& [key, it] = entry;
    if (it.idle_at(tick) <= kTicksOfChance) return false;
    const bool is_chance =
        it.mean() < kLeastBirths + 1 && (!it.has_bursts || bursts_.at(key).most == 0);
    if (!is_chance && it.idle_at(tick) <= FibreMemory::kTicks) return false;
    if (it.has_bursts) bursts_.erase(key);
    return true;
  });
}

}  // namespace tidecp::patterns

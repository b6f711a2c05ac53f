#include "findings/rules/passes.h"

#include <ranges>

#include "findings/policy.h"

namespace tidecp::findings {
namespace {

void add_to(Passes::Bin& sum, const Passes::Bin& more) {
  sum = {sum.tried + more.tried, sum.fresh + more.fresh, sum.revisited + more.revisited};
}

void add_to(Passes::Histogram& sum, const Passes::Histogram& more) {
  for (const auto& [value, targets] : more) sum[value] += targets;
}

uint64_t peak_of(const Passes::Histogram& targets) {
  return targets.empty() ? 0 : std::ranges::max(std::views::values(targets));
}

}  // namespace

void Passes::add_target(std::span<const Beat> beats) {
  for (const Beat& beat : beats) ++by_bin[beat.bin].tried;
  add_to(by_bin[beats.front().bin], {.fresh = 1, .revisited = beats.size() > 1 ? 1U : 0U});
  ++by_flows[static_cast<uint64_t>(std::min(beats.front().flows, 255.0))];
  if (beats.size() == 1) return;
  ++by_tries[beats.size()];
  const uint64_t delay = beats[1].bin - beats[0].bin;
  const auto differs = [&](const Beat& a, const Beat& b) { return b.bin - a.bin != delay; };
  if (std::ranges::adjacent_find(beats, differs) == beats.end()) ++by_delay[delay];
}

void Passes::add(const Passes& other) {
  for (const auto& [bin, counts] : other.by_bin) add_to(by_bin[bin], counts);
  add_to(by_flows, other.by_flows);
  add_to(by_tries, other.by_tries);
  add_to(by_delay, other.by_delay);
}

Passes::Bin Passes::total() const {
  Bin all;
  for (const Bin& bin : std::views::values(by_bin)) add_to(all, bin);
  return all;
}

bool Passes::is_single(double fresh_share) const {
  const Bin all = total();
  return all.fresh - all.revisited >= fresh_share * all.fresh;
}

bool Passes::is_even() const { return peak_of(by_flows) >= kPolicy.even_share * total().fresh; }

bool Passes::are_retries() const {
  const Bin all = total();
  return is_even() && (peak_of(by_tries) >= kPolicy.share_of_pass * all.fresh ||
                       peak_of(by_delay) >= kPolicy.even_share * all.revisited);
}

bool Passes::is_scanlike(double fresh_share) const {
  Bin so_far;
  uint64_t of_passes = 0;
  for (const Bin& bin : std::views::values(by_bin)) {
    add_to(so_far, bin);
    if (bin.fresh >= fresh_share * bin.tried || bin.tried >= kPolicy.share_of_pass * so_far.fresh)
      of_passes += bin.revisited;
  }
  return of_passes >= kPolicy.share_of_pass * so_far.revisited || is_single(fresh_share) ||
         are_retries();
}

}  // namespace tidecp::findings

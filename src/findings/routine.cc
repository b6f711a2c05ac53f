#include "findings/routine.h"

#include "findings/policy.h"
#include "findings/precedent.h"
#include "findings/runs.h"

namespace tidecp::findings {
namespace {

bool is_silence(Key last_bin, Key next_bin) {
  return next_bin.low > last_bin.low + kPolicy.seconds_between_passes;
}

// How many of a scan's hosts lie outside the span of another's /16 networks.
uint64_t hosts_beyond(const Finding& before, const Finding& now) {
  constexpr uint64_t kHostBits = kPolicy.regions.front().host_bits;
  const Networks old = Networks::of(before.detail.hosts.ranges(), before.dst);
  const Key last = old.ranges().back().last;
  const Networks span = Networks::of({{network_of(old.ranges().front().first, kHostBits),
                                       {last.high, last.low | ((1UL << kHostBits) - 1)}}});
  uint64_t hosts = 0;
  for (const KeyRange it : span.left_of(Networks::of(now.detail.hosts.ranges(), now.dst).ranges()))
    hosts += absl::Uint128Low64(number_of(it.last) - number_of(it.first)) + 1;
  return hosts;
}

}  // namespace

std::optional<uint64_t> repeated_pass(const Fan& fan) {
  std::optional<uint64_t> first;
  uint64_t start = 0;
  uint64_t cells = 0;
  for (std::optional<Key> last; const auto& [bin, count] : fan.by_bin) {
    if (!last || is_silence(*last, bin)) std::tie(start, cells) = std::pair(bin.low, 0);
    last = bin;
    cells += count;
    if (cells < kPolicy.share_of_pass * fan.width) continue;
    if (!first) first = start;
    if (start >= *first + kPolicy.least_routine_seconds) return first;
  }
  return std::nullopt;
}

std::optional<uint64_t> earlier_pass(const Finding& before, const Finding& now,
                                     uint64_t retained_seconds) {
  const Key end = before.hours.back();
  const auto start = std::ranges::upper_bound(now.hours, end);
  if (start == now.hours.end() || !is_silence(end, *start) ||
      start->low > end.low + kPolicy.look_back_seconds) {
    return std::nullopt;
  }
  const bool is_late_enough = start->low - before.first_seen.low >=
                              std::max(retained_seconds, kPolicy.least_routine_seconds);
  return is_late_enough && keeps_to_targets(before, now) ? std::optional(end.low) : std::nullopt;
}

bool keeps_to_targets(const Finding& before, const Finding& now) {
  const auto has_all = [](std::span<const Key> old, std::span<const Key> labels) {
    const Networks known = Networks::of({}, old);
    return std::ranges::all_of(labels, [&](Key it) { return known.contains(it); });
  };
  if (now.kind == Kind::kPortScan)
    return has_all(before.dst, now.dst) && now.ports <= kPolicy.most_regrowth * before.ports;
  return has_all(before.port, now.port) &&
         now.destinations <= kPolicy.most_regrowth * before.destinations &&
         hosts_beyond(before, now) < kPolicy.hosts_in_network;
}

void mark_as_routine(Finding& scan, uint64_t bin) {
  scan.seen_before = bin;
  set_weight(scan, static_cast<float>(kPolicy.weight_of_usual));
}

}  // namespace tidecp::findings

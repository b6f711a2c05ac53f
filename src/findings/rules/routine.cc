#include "findings/rules/routine.h"

#include "findings/policy.h"
#include "findings/reach.h"
#include "findings/rules/blocks.h"
#include "findings/rules/precedent.h"
#include "findings/runs.h"

namespace tidecp::findings {
namespace {

bool is_silence(Key last_bin, Key next_bin) {
  return next_bin.low > last_bin.low + kPolicy.seconds_between_passes;
}

// How many of a scan's hosts lie outside the span of another's /16 networks.
uint64_t hosts_beyond(const Finding& before, const Finding& now) {
  constexpr uint64_t kHostBits = kPolicy.regions.front().host_bits;
  const Networks old = destinations_of(before);
  const Key last = old.ranges().back().last;
  const Networks span = Networks::of({{network_of(old.ranges().front().first, kHostBits),
                                       {last.high, last.low | ((1UL << kHostBits) - 1)}}});
  uint64_t hosts = 0;
  for (const KeyRange it : span.left_of(destinations_of(now).ranges()))
    hosts += absl::Uint128Low64(number_of(it.last) - number_of(it.first)) + 1;
  return hosts;
}

// Whether an earlier scan had as many of a scan's labels as a pass has.
bool has_most(const Finding& before, const Finding& now) {
  const Networks old = scans_ports(now) ? all_ports_of(before) : all_destinations_of(before);
  const Networks own = scans_ports(now) ? ports_of(now) : destinations_of(now);
  const auto added = static_cast<double>(Networks::of(old.left_of(own.ranges())).size());
  return added <= (1 - kPolicy.share_of_pass) * static_cast<double>(own.size());
}

// Whether the targets that a scan added in a bin still make it new. The slack lets a pass that
// comes a window later count, though the last widened only at its end.
bool is_recent(uint64_t bin, const Finding& now, uint64_t retained_seconds) {
  return now.hours.back().low + kPolicy.seconds_between_passes < bin + retained_seconds;
}

// Whether a fan has, since its first pass ended, enough labels for a new scan that no other day
// has. They no longer count once they are too old for a precedent of its newest pass.
bool has_strayed(const Fan& fan, uint64_t end_of_first, uint64_t start_of_newest) {
  uint64_t strays = 0;
  for (const auto& [bin, count] : fan.once_by_bin) {
    if (bin.low > end_of_first && bin.low + kPolicy.look_back_seconds >= start_of_newest)
      strays += count;
  }
  return strays >= kPolicy.labels_of_precedent;
}

// As repeated_pass(), if a pass ends where the next bin starts over so many seconds after its last.
std::optional<uint64_t> repeated_pass(const Fan& fan, uint64_t longest_step) {
  std::optional<uint64_t> first;
  bool is_repeated = false;
  uint64_t start = 0;
  uint64_t covered = 0;  // The last bin of the newest pass that has most labels.
  uint64_t cells = 0;
  uint64_t newest = 0;  // The cells of that pass,
  uint64_t recent = 0;  // those since its start,
  uint64_t usual = 0;   // and those of the largest before it.
  uint64_t end_of_first = 0;
  uint64_t start_of_newest = 0;
  for (std::optional<Key> last; const auto& [bin, count] : fan.by_bin) {
    if (!last || bin.low > last->low + longest_step) std::tie(start, cells) = std::pair(bin.low, 0);
    if (start > covered + kPolicy.look_back_seconds) {
      first.reset();
      is_repeated = false;
    }
    last = bin;
    cells += count;
    recent += count;
    if (cells < kPolicy.share_of_pass * fan.width) continue;
    if (start > covered) usual = std::max(usual, newest);
    newest = recent = cells;
    covered = bin.low;
    if (!first) first = start;
    if (start == *first) end_of_first = bin.low;
    start_of_newest = start;
    is_repeated = start >= *first + kPolicy.least_routine_seconds;
  }
  const bool has_widened = std::min(recent, fan.width) >= usual + kPolicy.labels_of_precedent;
  return is_repeated && !has_widened && !has_strayed(fan, end_of_first, start_of_newest)
             ? first
             : std::nullopt;
}

}  // namespace

// A slow scan rests for hours within a pass. A frequent one has a pass in each unbroken run of
// bins, or in each bin.
std::optional<uint64_t> repeated_pass(const Fan& fan) {
  uint64_t least_step = kPolicy.seconds_between_passes;
  for (std::optional<Key> last; const auto& [bin, count] : fan.by_bin) {
    if (last) least_step = std::min(least_step, bin.low - last->low);
    last = bin;
  }
  for (const uint64_t step : {kPolicy.seconds_between_passes, least_step, uint64_t{0}}) {
    if (const auto first = repeated_pass(fan, step)) return first;
  }
  return std::nullopt;
}

bool has_strays(const Fan& fan) { return has_strayed(fan, 0, fan.by_bin.rbegin()->first.low); }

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
  const auto next = std::ranges::upper_bound(now.hours, before.hours.back());
  if (next != now.hours.end() && next->low > before.hours.back().low + kPolicy.look_back_seconds)
    return false;
  const Networks joined = Networks::of(all_sources_of(before).left_of(sources_of(now).ranges()));
  if (!has_most(before, now) || has_new_block(before, now) ||
      joined.size() >= kPolicy.distributed_sources)
    return false;
  const auto has_all = [&](auto labels_of) {
    return labels_of(before).left_of(labels_of(now).ranges()).empty();
  };
  if (scans_ports(now))
    return has_all(destinations_of) && now.ports <= kPolicy.most_regrowth * before.ports;
  return has_all(ports_of) && now.destinations <= kPolicy.most_regrowth * before.destinations &&
         hosts_beyond(before, now) < kPolicy.hosts_in_network;
}

bool add_targets(std::span<const Finding* const> earlier, Finding& now) {
  const bool of_ports = scans_ports(now);
  const KeySet& tried = of_ports ? now.detail.ports : now.detail.hosts;
  if (!tried.is_exact) return false;
  std::vector<KeyRange> added = tried.ranges();
  for (const Finding* it : earlier)
    added = (of_ports ? all_ports_of(*it) : all_destinations_of(*it)).left_of(added);
  if (added.empty()) return false;
  if (!is_of_one_source(now.kind)) return true;
  now.memory.added_by_bin[now.hours.back().low] +=
      keys_of(added, kPolicy.labels_of_precedent).size();
  const auto counts = std::views::values(now.memory.added_by_bin);
  if (std::reduce(counts.begin(), counts.end()) < kPolicy.labels_of_precedent) return false;
  now.memory.added_by_bin.clear();
  return true;
}

std::map<uint64_t, uint64_t> still_added(const Finding& before, const Finding& now,
                                         uint64_t retained_seconds) {
  std::map<uint64_t, uint64_t> added = before.memory.added_by_bin;
  std::erase_if(added, [&](const auto& it) { return !is_recent(it.first, now, retained_seconds); });
  return added;
}

bool is_still_widened(const Finding& before, const Finding& now, uint64_t retained_seconds) {
  const std::optional<uint64_t> bin = before.standing.widened_bin;
  return bin && is_recent(*bin, now, retained_seconds);
}

void mark_as_routine(Finding& scan, uint64_t bin) {
  scan.seen_before = bin;
  set_weight(scan, static_cast<float>(kPolicy.weight_of_usual));
}

}  // namespace tidecp::findings

#include "findings/beacons.h"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "findings/policy.h"
#include "findings/scans.h"

namespace tidecp::findings {
namespace {

// The evidence that a caller runs on a timer. A high count that stays level says more than a low
// one.
double strength(const Caller& caller) {
  const double exactness = 1 - std::min(caller.wobble / kPolicy.steady_tolerance, 1.0) / 2;
  return caller.bins * std::log1p(caller.level) * exactness;
}

// The newest bins in which any of them called, and the first.
std::vector<Key> hours_of(std::span<const Caller> callers, uint64_t bin_seconds) {
  std::set<KeyRange> ranges;
  std::set<Key> hours;
  for (const Caller& caller : callers) {
    hours.insert({0, caller.first_bin});
    const std::vector<KeyRange> own = caller.trace.value.bins.ranges();
    ranges.insert(own.begin(), own.end());
    // A worker of level 4 tells only the first and the last.
    if (own.empty())
      ranges.insert(
          KeyRange{{0, caller.first_bin / bin_seconds}, {0, caller.last_bin / bin_seconds}});
  }
  for (const auto& [first, last] : ranges) {
    for (uint64_t age = 0; age <= std::min(last.low - first.low, kPolicy.listed_hours); ++age) {
      hours.insert({0, (last.low - age) * bin_seconds});
    }
  }
  return {hours.begin(), hours.end()};
}

// Sets all that follows from a beacon's callers, which are the strongest first. `sources` and
// `flows` must be set, since there may be more callers.
void sum_up(Finding& finding, std::span<const Caller> callers, const Detail& detail) {
  const Caller& best = callers.front();
  // Twelve flows a bin score 0.49 after 3 bins, and 0.88 after 24.
  finding.score =
      static_cast<float>((detail.is_rare ? 1 : 0.9) * strength(best) / (strength(best) + 8));
  finding.src.clear();
  for (const Caller& caller : callers.first(std::min(callers.size(), kPolicy.listed_sources))) {
    finding.src.push_back(caller.source);
  }
  set_hours(finding, hours_of(callers, detail.bin_seconds));
  finding.reason = fmt::format(
      "{} about {} flow{} a bin, give or take {:.0f}%, for {} bins. {}",
      finding.sources == 1 ? "Sent"
                           : grouped(finding.sources) + " steady callers. The steadiest sent",
      grouped(best.level), best.level < 2 ? "" : "s", 100 * best.wobble, best.bins,
      detail.is_rare ? "Hardly anyone else calls this destination."
                     : "The destination has other callers too.");
}

Bytes pack(std::span<const Caller> callers) {
  wire::Writer writer;
  for (const Caller& caller : callers) {
    writer.put(caller);
    writer.put(caller.trace.value);
  }
  return writer.take();
}

std::vector<Caller> unpack(BytesView bytes) {
  std::vector<Caller> callers;
  for (wire::Reader reader(bytes); !reader.rest().empty();) {
    callers.push_back(reader.get<Caller>());
    callers.back().trace.value = reader.get<Caller::Trace>();
  }
  return callers;
}

}  // namespace

void Flock::add(const Flock& other) {
  size += other.size;
  callers.insert(callers.end(), other.callers.begin(), other.callers.end());
}

void TargetCounts::add(const TargetCounts& other) {
  strangers += other.strangers;
  passed_over |= other.passed_over;
  for (const auto& [port, flock] : other.by_port) by_port[port].add(flock);
}

bool is_rare(uint64_t strangers, uint64_t steady_callers) {
  return strangers <= kPolicy.strangers + kPolicy.strangers_per_caller * steady_callers;
}

std::vector<Beacon> find_beacons(Key destination, TargetCounts counts) {
  uint64_t steady = 0;
  for (const auto& [port, flock] : counts.by_port) steady += flock.size;
  const bool rare = !counts.passed_over && is_rare(counts.strangers, steady);
  std::vector<Beacon> found;
  for (auto& [port, flock] : counts.by_port) {
    std::erase_if(flock.callers,
                  [&](const Caller& it) { return !rare && it.bins < kPolicy.popular_target_bins; });
    if (!flock.callers.empty())
      found.push_back({destination, port, rare, std::move(flock.callers)});
  }
  return found;
}

Finding describe(Beacon beacon, uint64_t bin_seconds) {
  std::ranges::sort(beacon.callers, {},
                    [](const Caller& it) { return std::pair(-strength(it), it.source); });
  Finding finding{.kind = Kind::kBeacon,
                  .dst = {beacon.destination},
                  .port = {beacon.port},
                  .sources = beacon.callers.size(),
                  .destinations = 1,
                  .ports = 1};
  std::vector<Key> sources;
  for (const Caller& caller : beacon.callers) {
    finding.flows += caller.flows;
    sources.push_back(caller.source);
  }
  std::ranges::sort(sources);
  const size_t kept = std::min(sources.size(), kPolicy.kept_callers);
  Detail detail{.hosts = sources.size() > kPolicy.listed_sources ? KeySet::of(sources) : KeySet(),
                .ports = KeySet::of(finding.port),
                .callers = pack(std::span(beacon.callers).first(kept)),
                .is_rare = beacon.is_rare,
                .bin_seconds = bin_seconds};
  sum_up(finding, beacon.callers, detail);
  finding.detail.value = Shared(std::move(detail));
  return finding;
}

bool hide(Finding& finding, const Networks& known_good) {
  if (finding.kind != Kind::kBeacon) return !known_good.contains(finding.src.front());
  if (known_good.contains(finding.dst.front())) return false;
  if (!known_good.is_named_by(finding)) return true;
  const auto is_good = [&](Key host) { return known_good.contains(host); };
  const Detail& detail = *finding.detail.value;
  if (detail.callers.empty()) {
    finding.sources -= std::erase_if(finding.src, is_good);
    return !finding.src.empty();
  }

  std::vector<Caller> callers = unpack(detail.callers);
  const double flows_of_all = finding.flows;
  const bool has_all = callers.size() == finding.sources;
  finding.sources -= std::erase_if(callers, [&](const Caller& it) {
    if (is_good(it.source)) finding.flows -= it.flows;
    return is_good(it.source);
  });
  // The model shows a beacon by the bulk of its flows.
  if (2 * finding.flows < flows_of_all) finding.components.clear();
  if (has_all) {
    if (callers.empty()) return false;
    Finding rest =
        describe({finding.dst.front(), finding.port.front(), detail.is_rare, std::move(callers)},
                 detail.bin_seconds);
    rest.id = finding.id;
    rest.born = finding.born;
    rest.components = std::move(finding.components);
    finding = std::move(rest);
    return true;
  }
  // Of the weakest callers, only the addresses are known.
  finding.src.clear();
  if (!callers.empty()) sum_up(finding, callers, detail);
  return !std::ranges::all_of(detail.hosts.ranges(),
                              [&](KeyRange it) { return known_good.covers(it); });
}

}  // namespace tidecp::findings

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
  return caller.steady_bins * std::log1p(caller.level) * exactness;
}

// The newest bins in which any of them called, and the first.
std::vector<Key> hours_of(std::span<const Caller> callers, uint64_t bin_seconds) {
  std::set<KeyRange> ranges;
  std::set<Key> hours;
  for (const Caller& caller : callers) {
    hours.insert({0, caller.first_bin});
    const std::vector<KeyRange> own = caller.bins.ranges();
    ranges.insert(own.begin(), own.end());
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
      grouped(best.level), best.level < 2 ? "" : "s", 100 * best.wobble, best.steady_bins,
      detail.is_rare ? "Hardly anyone else calls this destination."
                     : "The destination has other callers too.");
}

Bytes pack(std::span<const Caller> callers) {
  wire::Writer writer;
  for (const Caller& caller : callers) writer.put(caller);
  return writer.take();
}

std::vector<Caller> unpack(BytesView bytes) {
  std::vector<Caller> callers;
  for (wire::Reader reader(bytes); !reader.rest().empty();) {
    callers.push_back(reader.get<Caller>());
  }
  return callers;
}

}  // namespace

void Calls::add(const Calls& other) {
  steady += other.steady;
  strangers += other.strangers;
  has_lasting |= other.has_lasting;
}

bool Calls::is_rare() const {
  return strangers <= kPolicy.strangers + kPolicy.strangers_per_caller * steady;
}

void TargetCounts::add(const TargetCounts& other) {
  for (const auto& [circle, calls] : other.by_circle) by_circle[circle].add(calls);
  passed_over |= other.passed_over;
}

std::optional<Verdict> TargetCounts::judge() const {
  Verdict verdict;
  Calls all;
  for (const auto& [circle, calls] : by_circle) {
    all.add(calls);
    if (calls.steady > 0 && calls.is_rare()) verdict.circles.insert(circle);
  }
  verdict.is_rare = all.is_rare();
  return all.has_lasting || !verdict.circles.empty() ? std::optional(verdict) : std::nullopt;
}

void Flocks::add(const Flocks& other) {
  for (const auto& [port, callers] : other.by_port)
    std::ranges::copy(callers, std::back_inserter(by_port[port]));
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
  finding.detail = std::move(detail);
  return finding;
}

bool hide(Finding& finding, const Networks& known_good) {
  if (finding.kind != Kind::kBeacon) return !known_good.contains(finding.src.front());
  if (known_good.contains(finding.dst.front())) return false;
  const auto is_good = [&](Key host) { return known_good.contains(host); };
  const Detail& detail = finding.detail;
  const std::vector<KeyRange> unlisted = detail.hosts.ranges();
  if (std::ranges::none_of(finding.src, is_good) &&
      std::ranges::none_of(unlisted, [&](KeyRange it) { return known_good.meets(it); })) {
    return true;
  }
  const bool has_unlisted_left = !known_good.left_of(unlisted).empty();
  if (detail.callers.empty()) {
    finding.sources -= std::erase_if(finding.src, is_good);
    return !finding.src.empty() || (finding.sources > 0 && has_unlisted_left);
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
  return has_unlisted_left;
}

bool may_hide(const Packed& finding, const Networks& known_good) {
  return finding.kind == Kind::kBeacon ? finding.names_any(known_good)
                                       : finding.has_source_among(known_good);
}

}  // namespace tidecp::findings

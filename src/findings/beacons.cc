#include "findings/beacons.h"

#include <absl/container/inlined_vector.h>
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

bool is_stronger(const Caller& a, const Caller& b) {
  return std::pair(strength(b), a.source) < std::pair(strength(a), b.source);
}

Finding beacon(Key destination, Key port, const Flock& flock, bool rare, uint64_t bin_seconds) {
  const Caller& best = flock.callers.front();
  // Twelve flows a bin score 0.49 after 3 bins, and 0.88 after 24.
  const double score = (rare ? 1 : 0.9) * strength(best) / (strength(best) + 8);
  Finding finding{.kind = Kind::kBeacon,
                  .score = static_cast<float>(score),
                  .dst = {destination},
                  .port = {port},
                  .sources = flock.size,
                  .destinations = 1,
                  .ports = 1};
  std::set<Key> bins;
  for (const Caller& caller : flock.callers) {
    finding.src.push_back(caller.source);
    finding.flows += caller.flows;
    bins.insert({0, caller.first_bin});
    const uint64_t span = (caller.last_bin - caller.first_bin) / bin_seconds;
    for (uint64_t age = 0; age < std::min(span, kPolicy.listed_hours); ++age) {
      bins.insert({0, caller.last_bin - age * bin_seconds});
    }
  }
  set_hours(finding, {bins.begin(), bins.end()});
  finding.reason = fmt::format(
      "{} about {} flow{} a bin, give or take {:.0f}%, for {} bins. {}",
      flock.size == 1 ? "Sent" : grouped(flock.size) + " steady callers. The steadiest sent",
      grouped(best.level), best.level < 2 ? "" : "s", 100 * best.wobble, best.bins,
      rare ? "Hardly anyone else calls this destination."
           : "The destination has other callers too.");
  return finding;
}

bool is_part_of(const Finding& scan, const Finding& beacon) {
  const Key host = beacon.dst.front();
  return scan.kind == Kind::kPortScan ? std::ranges::count(scan.dst, host) > 0
                                      : std::ranges::count(scan.port, beacon.port.front()) > 0 &&
                                            std::ranges::count(scan.networks, network_of(host)) > 0;
}

}  // namespace

std::optional<Caller> steadiness(const Fibre& fibre, const tensor::Labels& bins,
                                 uint64_t bin_seconds) {
  if (fibre.cells.size() < kPolicy.steady_bins) return std::nullopt;
  Caller caller;
  absl::InlinedVector<double, 32> counts;
  uint64_t first = ~uint64_t{0};
  uint64_t last = 0;
  for (const Fibre::Cell& cell : fibre.cells) {
    caller.flows += cell.flows;
    counts.push_back(cell.flows);
    first = std::min(first, bins[cell.bin].low);
    last = std::max(last, bins[cell.bin].low);
  }
  if (caller.flows < kPolicy.steady_flows) return std::nullopt;

  std::ranges::nth_element(counts, counts.begin() + counts.size() / 2);
  const double level = counts[counts.size() / 2];
  const double tolerance = kPolicy.steady_tolerance * level + (level >= 4 ? 1 : 0);
  // It may have started in its first bin, and its last may still be filling.
  uint64_t span = (last - first) / bin_seconds + 1;
  double distance = 0;
  for (const Fibre::Cell& cell : fibre.cells) {
    if (std::abs(cell.flows - level) <= tolerance) {
      ++caller.bins;
      distance += std::abs(cell.flows - level);
    } else if (cell.flows < level && (bins[cell.bin].low == first || bins[cell.bin].low == last)) {
      --span;
    }
  }
  if (caller.bins + 1 < kPolicy.steady_bins || caller.bins < kPolicy.steady_share * span) {
    return std::nullopt;
  }
  caller.first_bin = first;
  caller.last_bin = last;
  caller.level = static_cast<float>(level);
  caller.wobble = static_cast<float>(distance / caller.bins / level);
  return caller;
}

void Flock::add(const Flock& other) {
  size += other.size;
  callers.insert(callers.end(), other.callers.begin(), other.callers.end());
  if (callers.size() < 2 * kPolicy.listed_sources) return;
  std::ranges::sort(callers, is_stronger);
  callers.resize(kPolicy.listed_sources);
}

void TargetCounts::add(const TargetCounts& other) {
  strangers += other.strangers;
  passed_over |= other.passed_over;
  for (const auto& [port, flock] : other.by_port) by_port[port].add(flock);
}

bool is_rare(uint64_t strangers, uint64_t steady_callers) {
  return strangers <= kPolicy.most_strangers &&
         strangers <= kPolicy.strangers + kPolicy.strangers_per_caller * steady_callers;
}

std::vector<Finding> find_beacons(Key destination, const TargetCounts& counts,
                                  uint64_t bin_seconds) {
  uint64_t steady = 0;
  for (const auto& [port, flock] : counts.by_port) steady += flock.size;
  const bool rare = !counts.passed_over && is_rare(counts.strangers, steady);
  std::vector<Finding> found;
  for (auto [port, flock] : counts.by_port) {
    if (!rare) {
      std::erase_if(flock.callers,
                    [](const Caller& it) { return it.bins < kPolicy.popular_target_bins; });
      flock.size = flock.callers.size();
    }
    if (flock.callers.empty()) continue;
    std::ranges::sort(flock.callers, is_stronger);
    flock.callers.resize(std::min(flock.callers.size(), kPolicy.listed_sources));
    found.push_back(beacon(destination, port, flock, rare, bin_seconds));
  }
  return found;
}

void drop_sweeps(std::vector<Finding>& found, const Book& book) {
  // A source's beacons are counted by host, by network and port, and by port alone.
  using Fan = std::tuple<Key, std::optional<Key>, std::optional<Key>>;
  const auto fans_of = [](Key source, const Finding& it) {
    const Key port = it.port.front();
    return std::array<std::pair<Fan, uint64_t>, 3>{
        {{{source, it.dst.front(), std::nullopt}, kPolicy.steady_targets_of_sweep},
         {{source, network_of(it.dst.front()), port}, kPolicy.steady_targets_of_sweep},
         {{source, std::nullopt, port},
          kPolicy.is_everyday(port) ? UINT64_MAX : kPolicy.scattered_hosts}}};
  };
  std::map<Fan, uint64_t> widths;
  std::map<Key, std::vector<Finding>> scans;
  for (const Finding& it : found) {
    if (it.kind != Kind::kBeacon) {
      scans[it.src.front()].push_back(it);
      continue;
    }
    for (const Key source : it.src) {
      for (const auto& [fan, bar] : fans_of(source, it)) ++widths[fan];
    }
  }
  for (const Book::Revision& it : book.revisions) {
    if (it.until == Book::kStill && it.finding->kind != Kind::kBeacon)
      scans[it.finding->src.front()].push_back(*it.finding);
  }
  const auto is_wide = [&](const auto& fan) { return widths.at(fan.first) >= fan.second; };
  std::erase_if(found, [&](const Finding& it) {
    return it.kind == Kind::kBeacon && std::ranges::all_of(it.src, [&](Key source) {
             return std::ranges::any_of(fans_of(source, it), is_wide) ||
                    std::ranges::any_of(scans[source],
                                        [&](const Finding& scan) { return is_part_of(scan, it); });
           });
  });
}

}  // namespace tidecp::findings

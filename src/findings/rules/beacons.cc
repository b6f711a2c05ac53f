#include "findings/rules/beacons.h"

#include <fmt/format.h>

#include <cmath>
#include <ranges>
#include <set>

#include "findings/policy.h"
#include "findings/reach.h"
#include "findings/rules/distributed.h"
#include "findings/rules/precedent.h"
#include "findings/rules/scans.h"

namespace tidecp::findings {
namespace {

using Member = Beacon::Member;

uint64_t count_of(const KeySet& set) {
  uint64_t keys = 0;
  for (const auto& [first, last] : set.ranges()) keys += last.low - first.low + 1;
  return keys;
}

// The newest bins in which any of them called, and the first.
std::vector<Key> hours_of(std::span<const Member> members, uint64_t bin_seconds) {
  std::set<KeyRange> ranges;
  std::set<Key> hours;
  for (const Caller& caller : members | std::views::transform(&Member::caller)) {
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

// Sets all that follows from a beacon's members, which are the best first. `sources` and `flows`
// must be set, since there may be more callers.
void sum_up(Finding& finding, std::span<const Member> members) {
  const Caller& best = members.front().caller;
  // Most large flocks are fleets of agents. One of a thousand keeps about a third of its odds.
  const double decades = std::log10(finding.sources);
  finding.score =
      weighted(Kind::kBeacon, members.front().score, finding.weight / (1 + decades * decades / 5));
  finding.src.clear();
  for (const Member& it : members | std::views::take(kPolicy.listed_sources))
    finding.src.push_back(it.caller.source);
  set_hours(finding, hours_of(members, finding.detail.bin_seconds));
  const double period =
      (best.last_bin - best.first_bin) / (count_of(best.bins) - 1.0) / finding.detail.bin_seconds;
  const bool is_slow = period >= kPolicy.least_period && best.level < kPolicy.polls_in_bin;
  finding.reason = fmt::format(
      "{} about {} flow{} {}, give or take {:.0f}%, for {} bins. {}{}",
      finding.sources == 1 ? "Sent"
                           : grouped(finding.sources) + " steady callers. The steadiest sent",
      grouped(best.level), best.level < 2 ? "" : "s",
      is_slow ? fmt::format("every {:.1f} bins", period) : "a bin", 100 * best.wobble,
      best.steady_bins,
      finding.detail.is_rare ? "Hardly anyone else calls this destination."
                             : "The destination has other callers too.",
      finding.destinations > 1 ? fmt::format(" It moves among {} addresses.", finding.destinations)
                               : "");
}

void store(std::span<const Member> members, Finding& finding) {
  wire::Writer writer;
  for (const Member& it : members) {
    writer.put(it.caller);
    finding.caller_scores.push_back(it.score);
  }
  finding.detail.callers = writer.take();
}

std::vector<Member> members_of(const Finding& finding) {
  std::vector<Member> members;
  for (Caller& caller : callers_of(finding)) {
    const bool has_score = members.size() < finding.caller_scores.size();
    members.push_back(
        {std::move(caller), has_score ? finding.caller_scores[members.size()] : finding.score});
  }
  return members;
}

void replace_figures(Finding& finding, Finding rest) {
  rest.id = finding.id;
  rest.born = finding.born;
  rest.components = std::move(finding.components);
  rest.seen_before = finding.seen_before;
  set_weight(rest, finding.weight);
  finding = std::move(rest);
}

// Of a moving beacon, which must have some left. Without its parts it keeps the flows of all.
void hide_addresses(Finding& finding, const Networks& known_good) {
  if (std::erase_if(finding.dst, [&](Key it) { return known_good.contains(it); }) == 0) return;
  finding.destinations = finding.dst.size();
  if (finding.parts.empty()) return;
  Beacon rest{finding.dst.front(),
              finding.port.front(),
              finding.detail.is_rare,
              members_of(finding),
              {finding.dst.begin() + 1, finding.dst.end()},
              wire::decode<std::vector<Beacon::Address>>(finding.parts)};
  std::erase_if(rest.addresses, [&](const auto& it) { return known_good.contains(it.host); });
  double flows = 0;
  std::vector<KeyRange> ranges;
  for (const Beacon::Address& it : rest.addresses) {
    flows += it.flows;
    std::ranges::copy(it.bins.ranges(), std::back_inserter(ranges));
  }
  ranges = Networks::of(std::move(ranges)).ranges();
  const KeySet bins = KeySet::of(ranges, SIZE_MAX);
  Caller& caller = rest.members.at(0).caller;
  caller.level *= static_cast<float>(flows / caller.flows * count_of(caller.bins) / count_of(bins));
  caller.steady_bins = std::min<uint64_t>(caller.steady_bins, count_of(bins));
  caller.flows = flows;
  caller.first_bin = ranges.front().first.low * finding.detail.bin_seconds;
  caller.last_bin = ranges.back().last.low * finding.detail.bin_seconds;
  caller.bins = bins;
  replace_figures(finding, describe(std::move(rest), finding.detail.bin_seconds));
}

// Without its parts it keeps the figures of all sources, until a survey leaves the good ones out.
bool hide_scanners(Finding& finding, const Networks& known_good) {
  if (!finding.parts.empty()) {
    const std::optional<Finding> rest = scan_without(finding, known_good);
    if (rest) replace_figures(finding, *rest);
    return rest.has_value();
  }
  const size_t listed = std::erase_if(finding.src, [&](Key it) { return known_good.contains(it); });
  const std::vector<KeyRange> left = known_good.left_of(finding.scanners.ranges());
  finding.scanners.packed = KeySet::of(left, SIZE_MAX).packed;
  finding.sources -= listed;
  if (finding.scanners.is_exact) {
    finding.src = keys_of(left, kPolicy.listed_sources);
    finding.sources = count_of(finding.scanners);
  }
  return !left.empty() && finding.sources >= kPolicy.distributed_sources;
}

}  // namespace

Calls Calls::of(const std::optional<Timer>& fibre) {
  if (!fibre) return {.strangers = 1};
  return {1, 0, fibre->bits >= kPolicy.sure_bits ? 1U : 0U,
          static_cast<float>(std::ceil(fibre->bits))};
}

void Calls::add(const Calls& other) {
  steady += other.steady;
  strangers += other.strangers;
  sure += other.sure;
  most_bits = std::max(most_bits, other.most_bits);
}

double Calls::bar() const {
  const double excess = strangers - kPolicy.strangers - kPolicy.strangers_per_caller * steady;
  if (excess <= 0) return 0;
  return std::clamp(kPolicy.bits_of_first_stranger + kPolicy.bits_of_doubling * std::log2(excess),
                    kPolicy.bits_of_first_stranger, kPolicy.sure_bits);
}

bool Calls::is_crowded() const { return bar() == kPolicy.sure_bits; }

double Verdict::bar_of(uint64_t circle) const {
  const auto bar = bars.find(circle);
  return bar != bars.end() ? bar->second : HUGE_VAL;
}

void TargetCounts::add(const TargetCounts& other) {
  for (const auto& [circle, calls] : other.by_circle) by_circle[circle].add(calls);
}

Verdict TargetCounts::judge() const {
  Verdict verdict;
  Calls all;
  for (const auto& [circle, calls] : by_circle) {
    all.add(calls);
    const bool is_service = calls.is_crowded() && calls.sure > kPolicy.most_sure_callers;
    if (calls.steady > 0 && calls.most_bits >= calls.bar() && !is_service)
      verdict.bars[circle] = calls.bar();
  }
  verdict.is_rare = all.bar() == 0;
  return verdict;
}

void Flocks::add(const Flocks& other) {
  for (const auto& [port, callers] : other.by_port)
    std::ranges::copy(callers, std::back_inserter(by_port[port]));
}

// Twelve flows a bin score 0.61 after 3 bins, and 0.82 after 24. A faster timer is easier to prove,
// but no likelier to be an attack. Nor is one that has run for weeks, which would outrank any new
// one.
Member Member::of(Timer timer, double bar) {
  const size_t bins = std::min<size_t>(timer.caller.steady_bins, kPolicy.lasting_bins);
  const double bits = std::min(timer.bits, kPolicy.most_scored_bits * bins);
  const double odds = (2 + bits * (bar > 0 ? 1 - bar / timer.bits / 2 : 1)) / 3;
  const double score = kPolicy.best_beacon_score * odds / (odds + 1);
  return {std::move(timer.caller), static_cast<float>(score), timer.bits >= kPolicy.sure_bits};
}

Finding describe(Beacon beacon, uint64_t bin_seconds) {
  std::vector<Member>& members = beacon.members;
  std::ranges::sort(members, {},
                    [](const Member& it) { return std::pair(-it.score, it.caller.source); });
  Finding finding{.kind = Kind::kBeacon,
                  .dst = {beacon.destination},
                  .port = {beacon.port},
                  .sources = members.size(),
                  .destinations = 1 + beacon.other_destinations.size(),
                  .ports = 1};
  std::ranges::copy(beacon.other_destinations, std::back_inserter(finding.dst));
  std::vector<Key> sources;
  for (const Member& it : members) {
    finding.flows += it.caller.flows;
    sources.push_back(it.caller.source);
  }
  std::ranges::sort(sources);
  finding.detail = {
      .hosts = sources.size() > kPolicy.listed_sources ? KeySet::of(sources) : KeySet(),
      .ports = KeySet::of(finding.port),
      .is_rare = beacon.is_rare,
      .bin_seconds = bin_seconds};
  store(std::span(members).first(std::min(members.size(), kPolicy.kept_callers)), finding);
  if (!beacon.addresses.empty()) finding.parts = wire::encode(beacon.addresses);
  sum_up(finding, members);
  return finding;
}

bool hide(Finding& finding, const Networks& known_good) {
  if (finding.kind == Kind::kDistributedScan) return hide_scanners(finding, known_good);
  if (finding.kind != Kind::kBeacon) return !known_good.contains(finding.src.front());
  const auto is_good = [&](Key host) { return known_good.contains(host); };
  if (std::ranges::all_of(finding.dst, is_good)) return false;
  hide_addresses(finding, known_good);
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

  std::vector<Member> members = members_of(finding);
  const double flows_of_all = finding.flows;
  const bool has_all = members.size() == finding.sources;
  finding.sources -= std::erase_if(members, [&](const Member& it) {
    if (is_good(it.caller.source)) finding.flows -= it.caller.flows;
    return is_good(it.caller.source);
  });
  // The model shows a beacon by the bulk of its flows.
  if (2 * finding.flows < flows_of_all) finding.components.clear();
  if (has_all) {
    if (members.empty()) return false;
    Finding rest = describe({finding.dst.front(),
                             finding.port.front(),
                             detail.is_rare,
                             std::move(members),
                             {finding.dst.begin() + 1, finding.dst.end()}},
                            detail.bin_seconds);
    replace_figures(finding, std::move(rest));
    return true;
  }
  // Of the weakest callers, only the addresses are known.
  finding.src.clear();
  if (!members.empty()) sum_up(finding, members);
  return has_unlisted_left;
}

Unknowns unknown_without(const Finding& finding, const Networks& known_good) {
  const auto is_good = [&](Key host) { return known_good.contains(host); };
  const auto any_good = [&](std::span<const KeyRange> hosts) {
    return std::ranges::any_of(hosts, [&](KeyRange it) { return known_good.meets(it); });
  };
  const bool lists_all = finding.src.size() == finding.sources;
  const Networks sources = lists_all ? Networks::of({}, finding.src) : sources_of(finding);
  if (finding.kind == Kind::kDistributedScan && finding.parts.empty() && any_good(sources.ranges()))
    return {true, !lists_all && !finding.scanners.is_exact, true};
  if (finding.kind != Kind::kBeacon) return {};
  std::vector<Key> known;
  std::ranges::transform(callers_of(finding), std::back_inserter(known), &Caller::source);
  const bool has_others =
      known.size() < finding.sources && any_good(Networks::of({}, known).left_of(sources.ranges()));
  return {has_others || (finding.parts.empty() && std::ranges::any_of(finding.dst, is_good)),
          has_others && !lists_all};
}

std::vector<Caller> callers_of(const Finding& beacon) {
  std::vector<Caller> callers;
  for (wire::Reader reader(beacon.detail.callers); !reader.rest().empty();)
    callers.push_back(reader.get<Caller>());
  return callers;
}

bool may_hide(const Packed& finding, const Networks& known_good) {
  return finding.kind == Kind::kBeacon ? finding.names_any(known_good)
                                       : finding.has_source_among(known_good);
}

}  // namespace tidecp::findings

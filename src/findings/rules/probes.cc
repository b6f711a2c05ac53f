#include "findings/rules/probes.h"

#include <bit>
#include <cmath>
#include <ranges>

#include "findings/rules/routine.h"
#include "findings/sites.h"

namespace tidecp::findings {
namespace {

using Sightings = std::vector<std::pair<Key, uint64_t>>;  // Labels, each with a bin.

void set_labels(Probes& probes, Sightings sightings) {
  std::ranges::sort(sightings);
  probes.labels.clear();
  probes.first_bins.clear();
  for (const auto& [label, bin] : sightings) {
    if (!probes.labels.empty() && probes.labels.back() == label) continue;
    probes.labels.push_back(label);
    probes.first_bins.push_back(bin);
  }
}

bool fills_a_block(std::span<const Key> hosts) {
  std::map<Key, uint64_t> by_block;
  return std::ranges::any_of(
      hosts, [&](Key it) { return ++by_block[network_of(it)] >= kPolicy.hosts_of_full_block; });
}

// What the sources had tried by the end of a bin.
struct Progress {
  double labels = 0;
  double fibres = 0;
  double most_of_one = 0;  // No source had more fibres.
};

std::vector<Progress> progress_of(const Probes& probes) {
  std::map<uint64_t, uint64_t> labels_by_bin;
  for (const uint64_t bin : probes.first_bins) ++labels_by_bin[bin];
  std::vector<Progress> steps;
  for (Progress so_far; const auto& [bin, begun] : probes.fibres_by_bin) {
    so_far.labels += labels_by_bin[bin.low];
    so_far.fibres += begun;
    so_far.most_of_one += probes.most_by_bin.at(bin);
    steps.push_back(so_far);
  }
  return steps;
}

// Clients of one service all call the same hosts and ports. A scan's sources avoid each other's, at
// least in their first pass. Clients also begin with few repeats, but no fewer than chance gives.
bool is_divided(const Subject& target, const Probes& probes) {
  const bool is_everyday = target.is_network() && kPolicy.is_everyday(target.port);
  const double overlap = is_everyday ? kPolicy.everyday_overlap : kPolicy.overlap;
  const auto all = static_cast<double>(probes.labels.size());
  return std::ranges::any_of(progress_of(probes), [&](const Progress& it) {
    if (it.fibres > overlap * it.labels) return false;
    if (it.labels == all) return true;
    const double by_chance = -all * std::log1p(-it.labels / all) - it.labels;
    return by_chance >= kPolicy.least_chance_repeats &&
           it.fibres - it.labels <= kPolicy.repeats_of_pass * by_chance;
  });
}

bool is_scan(const Subject& target, const Probes& probes) {
  if (2 * probes.most_of_one > probes.labels.size() || !is_wide(probes)) return false;
  return is_divided(target, probes) ||
         (target.is_network() && !kPolicy.is_everyday(target.port) && fills_a_block(probes.labels));
}

// Sources that draw their shares anew for each pass come to try all targets, as clients do. Only
// their first pass tells them apart.
bool is_redrawn(const Subject& /*target*/, const Probes& probes) {
  const auto all = static_cast<double>(probes.labels.size());
  return is_wide(probes) && probes.fibres >= kPolicy.overlap_of_swaps * all &&
         std::ranges::any_of(progress_of(probes), [&](const Progress& it) {
           return it.labels >= kPolicy.share_of_pass * all && 2 * it.most_of_one <= it.labels &&
                  it.fibres <= kPolicy.overlap_of_pass * it.labels;
         });
}

// It leaves out as few of the largest sources as it can. Those that repeat their shares count only
// if they also avoid each other's.
std::optional<Probes> widest_scan(const Subject& target,
                                  const Sums<Squads::Trait, Probes>& squads) {
  std::optional<Probes> widest;
  const auto consider = [&](const Probes& it, auto meets_rule) {
    if ((!widest || it.sources.size() > widest->sources.size()) &&
        it.sources.size() >= kPolicy.distributed_sources && meets_rule(target, it))
      widest = it;
  };
  Probes single;
  Probes repeated;
  for (const auto& [trait, probes] : squads.values) {
    if (trait.habit == Share::Habit::kIrregular) continue;
    (trait.habit == Share::Habit::kRepeated ? repeated : single).add(probes);
    consider(single, is_scan);
    if (!is_divided(target, repeated) && !is_scan(target, repeated)) continue;
    Probes both = single;
    both.add(repeated);
    consider(both, is_scan);
  }
  // Any regular clients would be taken in too, so this is only for sources that need it.
  Probes all;
  for (bool is_needed = !widest; const auto& [trait, probes] : squads.values) {
    all.add(probes);
    is_needed |= trait.habit == Share::Habit::kIrregular;
    if (is_needed) consider(all, is_redrawn);
  }
  return widest;
}

}  // namespace

// Sources that draw their shares anew repeat no fibre, so their targets stand for those. Then none
// of them may have joined since the first day, and no target counts as repeated if it came later.
std::optional<uint64_t> repeated_pass(const Subject& target, const Probes& probes) {
  if (probes.tries.values.empty()) return std::nullopt;
  Fan fan{.width = probes.fibres};
  for (const auto& [bin, tries] : probes.tries.values) {
    fan.by_bin[{0, bin}] = tries.all;
    fan.once_by_bin[{0, bin}] = tries.last_of_one_day;
  }
  if (const std::optional<uint64_t> first = repeated_pass(fan)) return first;
  const uint64_t end_of_first_day = fan.by_bin.begin()->first.low + kPolicy.least_routine_seconds;
  if (probes.last_start >= end_of_first_day || !is_redrawn(target, probes)) return std::nullopt;
  fan.width = probes.labels.size();
  fan.once_by_bin.clear();
  for (const uint64_t bin : probes.first_bins) ++fan.once_by_bin[{0, bin}];
  return repeated_pass(fan);
}

bool is_wide(const Probes& probes) { return probes.labels.size() >= kPolicy.distributed_targets; }

// This costs one sort, where to add them in turn would copy the lists for each.
Probes Probes::of(std::span<const Share* const> shares) {
  Probes all;
  Sightings sightings;
  for (const Share* share : shares) {
    all.sources.push_back(share->source);
    all.fibres += share->fibres;
    all.most_of_one = std::max(all.most_of_one, share->fibres);
    all.flows += share->flows;
    all.tries.add(share->tries);
    all.last_start = std::max(all.last_start, share->bins.front().first);
    for (const auto& [bin, fresh] : share->bins) {
      const std::vector<Key> labels = keys_of(fresh.ranges(), share->fibres);
      all.fibres_by_bin[{0, bin}] += labels.size();
      uint64_t& most = all.most_by_bin[{0, bin}];
      most = std::max(most, labels.size());
      for (const Key label : labels) sightings.emplace_back(label, bin);
    }
  }
  std::ranges::sort(all.sources);
  set_labels(all, std::move(sightings));
  if (all.fibres > kPolicy.most_kept_probes) return all;
  for (const Share* share : shares) all.shares.push_back(*share);
  std::ranges::sort(all.shares, {}, &Share::source);
  return all;
}

void Probes::add(const Probes& other) {
  Sightings sightings;
  for (const Probes* part : std::array<const Probes*, 2>{this, &other}) {
    for (size_t i = 0; i < part->labels.size(); ++i)
      sightings.emplace_back(part->labels[i], part->first_bins[i]);
  }
  set_labels(*this, std::move(sightings));
  std::ranges::copy(other.sources, std::back_inserter(sources));
  std::ranges::sort(sources);
  for (const auto& [bin, begun] : other.fibres_by_bin) fibres_by_bin[bin] += begun;
  for (const auto& [bin, most] : other.most_by_bin)
    most_by_bin[bin] = std::max(most_by_bin[bin], most);
  fibres += other.fibres;
  most_of_one = std::max(most_of_one, other.most_of_one);
  flows += other.flows;
  tries.add(other.tries);
  last_start = std::max(last_start, other.last_start);
  std::ranges::copy(other.shares, std::back_inserter(shares));
  if (fibres > kPolicy.most_kept_probes) shares.clear();
  std::ranges::sort(shares, {}, &Share::source);
}

Squads Squads::of(const Subject& target, std::span<const Share* const> shares) {
  const uint64_t of_scan =
      target.is_network() ? kPolicy.scattered_hosts : kPolicy.ports_of_quiet_source;
  std::map<std::pair<uint64_t, Trait>, std::vector<const Share*>> groups;
  for (const Share* it : shares) {
    const Trait trait{static_cast<uint64_t>(std::bit_width(it->fibres / of_scan)), it->habit};
    groups[{circle_of(it->source, target.host), trait}].push_back(it);
  }
  Squads squads;
  for (const auto& [place, group] : groups)
    squads.by_circle.values[place.first].values[place.second] = Probes::of(group);
  return squads;
}

std::optional<Probes> Squads::scan_of(const Subject& target) const {
  Probes all;
  for (const auto& squads : std::views::values(by_circle.values)) {
    if (const std::optional<Probes> scan = widest_scan(target, squads)) all.add(*scan);
  }
  return all.sources.empty() ? std::nullopt : std::optional(std::move(all));
}

}  // namespace tidecp::findings

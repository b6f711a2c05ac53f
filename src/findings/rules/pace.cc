#include "findings/rules/pace.h"

#include <cmath>
#include <numbers>

#include "findings/policy.h"

namespace tidecp::findings {
namespace {

// The logarithm of how much likelier a normal sample is under its own variance than under one that
// is 1 / ratio times as large.
double bits_of_ratio(double ratio) {
  return std::copysign((ratio - 1 - std::log(ratio)) / 2 / std::numbers::ln2, 1 - ratio);
}

// The evidence that the gaps between the bins are a period. Bins at random have geometric gaps.
double bits_of_period(std::span<const Beat> beats, uint64_t bin_seconds) {
  const auto count = static_cast<double>(beats.size() - 1);
  const double mean =
      static_cast<double>(beats.back().bin - beats.front().bin) / bin_seconds / count;
  if (beats.size() < kPolicy.periodic_bins || mean < kPolicy.least_period) return 0;
  double squares = 0;
  for (size_t i = 1; i < beats.size(); ++i) {
    const double gap = static_cast<double>(beats[i].bin - beats[i - 1].bin) / bin_seconds;
    squares += gap * gap;
  }
  const double variance = squares / count - mean * mean + kPolicy.variance_of_gaps;
  return std::max((count - 1) * bits_of_ratio(variance / (mean * (mean - 1))), 0.0);
}

// The number if the condition holds, and else zero. A product would be compiled to a branch.
double only_if(bool condition, double number) {
  return std::bit_cast<double>(std::bit_cast<uint64_t>(number) & -uint64_t{condition});
}

// Few counts are each compared with all, eight at a time, which takes no branch.
double median_of(std::span<const Beat> beats) {
  constexpr size_t kFew = 32;
  constexpr size_t kLanes = 8;
  using Counts [[gnu::vector_size(kLanes * sizeof(float))]] = float;
  using Ranks [[gnu::vector_size(kLanes * sizeof(int32_t))]] = int32_t;
  const size_t middle = beats.size() / 2;
  if (beats.size() > kFew) {
    std::vector<double> counts(beats.size());
    std::ranges::transform(beats, counts.begin(), &Beat::flows);
    std::ranges::nth_element(counts, counts.begin() + static_cast<ptrdiff_t>(middle));
    return counts[middle];
  }
  int64_t median = 0;  // The bits of positive numbers are in their order.
  for (size_t first = 0; first < beats.size(); first += kLanes) {
    const auto count_at = [&](size_t lane) {
      return beats[std::min(first + lane, beats.size() - 1)].flows;
    };
    Counts counts{};
    for (size_t lane = 0; lane < kLanes; ++lane) counts[lane] = static_cast<float>(count_at(lane));
    Ranks below{};
#pragma clang loop unroll(disable)
    for (const Beat& beat : beats) below -= static_cast<float>(beat.flows) < counts;
    const Ranks is_low = below <= static_cast<int32_t>(middle);
    for (size_t lane = 0; lane < kLanes; ++lane)
      median = std::max(median, std::bit_cast<int64_t>(count_at(lane)) & is_low[lane]);
  }
  return std::bit_cast<double>(median);
}

double tolerance_of(double level, bool is_unbroken) {
  return kPolicy.steady_tolerance * level + only_if(level >= 4 || is_unbroken, 1);
}

// Nothing if the counts keep no pace, with however few flows.
std::optional<Timer> pace_of(std::span<const Beat> beats, bool is_unbroken) {
  Caller caller{.first_bin = beats.front().bin, .last_bin = beats.back().bin};
  const double level = median_of(beats);
  const double tolerance = tolerance_of(level, is_unbroken);
  // The last bin may still be filling.
  const size_t judged = beats.size() - (beats.back().flows < level - tolerance ? 1 : 0);
  double distance = 0;
  double squares = 0;
#pragma clang loop unroll(disable)
  for (const Beat& beat : beats) {
    const bool is_near = std::abs(beat.flows - level) <= tolerance;
    const double off = only_if(is_near, std::abs(beat.flows - level));
    caller.flows += beat.flows;
    caller.steady_bins += is_near;
    distance += off;
    squares += off * off;
  }
  const double near = caller.steady_bins;
  if (near < kPolicy.steady_bins || near < kPolicy.steady_share * judged) return std::nullopt;
  caller.level = static_cast<float>(level);
  caller.wobble = static_cast<float>(distance / near / level);
  // A timer starts and stops in the middle of a bin, so to fall short there is no variance.
  for (const Beat& end : {beats.front(), beats.back()}) {
    const double short_by = level - end.flows;
    squares -= only_if((int{short_by > 0} & int{short_by <= tolerance}) != 0, short_by * short_by);
  }
  const double bits = (near - 1) * bits_of_counts(level, squares / near) -
                      kPolicy.bits_of_stray_bin * (static_cast<double>(judged) - near);
  return Timer{caller, std::max(bits, 0.0)};
}

// How likely a client with about this level is to have some flows in a bin, but fewer than these.
double chance_below(double flows, double level) {
  const double mean = level + 0.5;
  double chance = 0;
  double of_count = std::exp(-mean);
  for (int count = 1; count < flows; ++count) {
    of_count *= mean / count;
    chance += of_count;
  }
  return chance;
}

// A light client's few flows are near their median in most bins by chance. But they stray a little
// to both sides, while other calls of a timer's host only add to its counts.
bool is_lasting(const Caller& caller, std::span<const Beat> beats, bool is_unbroken) {
  if (caller.steady_bins < kPolicy.lasting_bins) return false;
  const double level = caller.level;
  if (level > kPolicy.flows_of_light_caller) return true;
  const double of_visit = level + kPolicy.deviations_of_visit * std::sqrt(level);
  double bins = 0;
  double flows = 0;
  double squares = 0;
  for (const Beat& beat : beats) {
    if (beat.flows > of_visit) continue;
    ++bins;
    flows += beat.flows;
    squares += beat.flows * beat.flows;
  }
  const double dispersion = squares / flows - flows / bins;
  if (caller.steady_bins >= kPolicy.light_steady_share * bins ||
      (level >= kPolicy.polls_in_bin && dispersion <= kPolicy.light_dispersion)) {
    return true;
  }
  const double least = level - tolerance_of(level, is_unbroken);
  const std::span whole = beats.subspan(1, beats.size() - 2);
  return std::ranges::min(whole, {}, &Beat::flows).flows >= least &&
         -std::log2(1 - chance_below(least, level)) * caller.steady_bins >= kPolicy.bits_of_floor;
}

// Whether so many bins in a row have the very same count that no client would by chance. A light
// timer's variance cannot show that, since it counts as no less than that of one cut by the bins.
bool is_exact(double level, std::span<const Beat> beats, uint64_t bin_seconds) {
  if (beats.size() < kPolicy.unbroken_bins || level > kPolicy.flows_of_light_caller) return false;
  // No Poisson count has a better chance to be the level.
  double chance = std::exp(-level);
  for (int count = 1; count <= level; ++count) chance *= level / count;
  size_t longest = 0;
  for (size_t i = 1, run = 0; i < beats.size(); ++i) {
    const bool goes_on = beats[i].flows == level && beats[i - 1].flows == level &&
                         beats[i].bin == beats[i - 1].bin + bin_seconds;
    run = goes_on ? run + 1 : 0;
    longest = std::max(longest, run);
  }
  return longest >= kPolicy.steady_share * beats.size() &&
         -std::log2(chance) * longest >= kPolicy.sure_bits;
}

std::optional<Timer> timer_of_one_pace(std::span<const Beat> beats, uint64_t bin_seconds) {
  if (beats.size() < kPolicy.steady_bins) return std::nullopt;
  const auto skips_two = [&](const Beat& a, const Beat& b) {
    return b.bin - a.bin > 2 * bin_seconds;
  };
  const bool is_unbroken = beats.size() >= kPolicy.unbroken_bins &&
                           std::ranges::adjacent_find(beats, skips_two) == beats.end();
  std::optional<Timer> timer = pace_of(beats, is_unbroken);
  if (!timer) return std::nullopt;
  const double of_period = bits_of_period(beats, bin_seconds);
  if (timer->caller.flows < kPolicy.steady_flows && !is_unbroken &&
      of_period < kPolicy.periodic_bits)
    return std::nullopt;
  timer->bits += of_period;
  if (is_lasting(timer->caller, beats, is_unbroken) ||
      is_exact(timer->caller.level, beats, bin_seconds))
    timer->bits = std::max(timer->bits, kPolicy.sure_bits);
  return timer;
}

// The first beats, up to one that departs from their level, or from a slow timer's period.
std::span<const Beat> first_stretch(std::span<const Beat> beats, uint64_t bin_seconds,
                                    double tolerance) {
  const auto gap_before = [&](size_t i) {
    return static_cast<int64_t>(beats[i].bin - beats[i - 1].bin);
  };
  size_t size = 1;
  for (double flows = beats.front().flows; size < beats.size(); flows += beats[size++].flows) {
    const double level = flows / static_cast<int>(size);
    const bool departs =
        std::abs(beats[size].flows - level) > tolerance * level + only_if(level >= 2, 1);
    if (departs || (std::cmp_greater(std::abs(gap_before(size) - gap_before(1)), bin_seconds) &&
                    level < kPolicy.polls_in_bin))
      break;
  }
  return beats.first(size);
}

// Use that swells and ebbs can be cut into stretches too, but those are rough.
bool is_even(const Timer& timer) {
  const double of_exact = bits_of_counts(timer.caller.level, 0);
  return timer.caller.steady_bins >= kPolicy.lasting_bins ||
         timer.bits >=
             (timer.caller.steady_bins - 1) * std::min(kPolicy.bits_of_even_bin, 0.75 * of_exact);
}

// Whether so many bins lie in stretches that are too short to judge. That settles most fibres.
bool is_broken(std::span<const Beat> beats, uint64_t bin_seconds, double tolerance, double most) {
  for (size_t broken = 0; broken <= most;) {
    const size_t size = first_stretch(beats, bin_seconds, tolerance).size();
    beats = beats.subspan(size);
    if (beats.empty()) return false;
    broken += size < kPolicy.steady_bins ? size : 0;
  }
  return true;
}

// A timer that changes its pace. It has the level of the newest, and each change costs evidence.
std::optional<Timer> timer_of_stretches(std::span<const Beat> beats, uint64_t bin_seconds,
                                        double tolerance) {
  if (beats.size() <= kPolicy.steady_bins) return std::nullopt;
  Timer all{{.first_bin = beats.front().bin, .last_bin = beats.back().bin}};
  size_t strays = 0;
  // Once one stretch has proved a timer, those that are even but slight are no strays.
  bool is_proven = false;
  size_t rough = 0;
  const double most_strays = (1 - kPolicy.steady_share) * beats.size();
  if (is_broken(beats, bin_seconds, tolerance, most_strays)) return std::nullopt;
  for (std::span rest = beats; !rest.empty();) {
    const std::span stretch = first_stretch(rest, bin_seconds, tolerance);
    rest = rest.subspan(stretch.size());
    for (const Beat& beat : stretch) all.caller.flows += beat.flows;
    if (const auto own = timer_of_one_pace(stretch, bin_seconds); own && is_even(*own)) {
      all.bits +=
          std::max(own->bits - (all.caller.steady_bins > 0 ? kPolicy.bits_of_new_pace : 0), 0.0);
      all.caller.steady_bins += own->caller.steady_bins;
      all.caller.level = own->caller.level;
      all.caller.wobble = own->caller.wobble;
      is_proven |=
          own->caller.flows >= kPolicy.steady_flows || stretch.size() >= kPolicy.unbroken_bins;
      continue;
    }
    // The newest may be too young to judge.
    if (!rest.empty()) strays += stretch.size();
    if (stretch.size() >= kPolicy.steady_bins) {
      const std::optional<Timer> slight = pace_of(stretch, false);
      if (!slight || !is_even(*slight)) rough += stretch.size();
    } else if (!rest.empty()) {
      rough += stretch.size();
    }
    if (std::min(strays, rough) > most_strays) return std::nullopt;
  }
  const double if_proven = all.bits - kPolicy.bits_of_stray_bin * rough;
  all.bits -= kPolicy.bits_of_stray_bin * strays;
  if (strays <= most_strays && all.bits >= kPolicy.changing_bits) return all;
  all.bits = if_proven;
  return is_proven && rough <= most_strays && all.bits >= kPolicy.bits_of_proven_timer
             ? std::optional(all)
             : std::nullopt;
}

}  // namespace

double bits_of_counts(double level, double variance) {
  const double swing = kPolicy.swing_of_use * level;
  return bits_of_ratio(std::max(variance, kPolicy.variance_of_counts) / (level + swing * swing));
}

std::optional<Timer> timer_of(std::span<const Beat> beats, uint64_t bin_seconds) {
  std::optional<Timer> timer = timer_of_one_pace(beats, bin_seconds);
  for (const double tolerance : kPolicy.tolerances_of_stretch) {
    if (timer && timer->bits >= kPolicy.sure_bits) break;
    std::optional<Timer> changing = timer_of_stretches(beats, bin_seconds, tolerance);
    if (changing && (!timer || changing->bits > timer->bits)) timer = std::move(changing);
  }
  return timer;
}

KeySet bins_of(std::span<const Beat> beats, uint64_t bin_seconds) {
  std::vector<Key> bins;
  bins.reserve(beats.size());
  for (const Beat& beat : beats) bins.push_back({0, beat.bin / bin_seconds});
  return KeySet::of(bins);
}

bool is_probe(std::span<const Beat> beats, Key port, uint64_t retained_bins) {
  if (flows_of(beats) > kPolicy.most_flows_per_cell * beats.size()) return false;
  if (!kPolicy.is_monitoring(port)) return true;
  const std::optional<Timer> polls = pace_of(beats, false);
  return !polls || polls->caller.steady_bins < kPolicy.polled_bins_of(retained_bins) ||
         polls->caller.level < kPolicy.polls_in_bin;
}

bool is_polled(std::span<const Beat> beats, Key port, uint64_t retained_bins,
               uint64_t bin_seconds) {
  size_t rounds = 1;
  double flows = 0;
  for (size_t i = 1; i < beats.size(); ++i) {
    if (beats[i].bin - beats[i - 1].bin > kPolicy.most_bins_between_polls * bin_seconds) continue;
    ++rounds;
    flows += beats[i].flows;
  }
  if (kPolicy.is_monitoring(port)) return rounds >= kPolicy.steady_bins;
  return rounds >= kPolicy.polled_bins_of(retained_bins) &&
         flows >= kPolicy.flows_of_poller * (rounds - 1);
}

bool is_job(std::span<const Beat> beats) {
  // First calls that have a bin to themselves are just like a scan, so they take a day more.
  size_t days_left = beats.front().flows >= kPolicy.polls_in_bin ? 2 : 3;
  for (auto it = beats.begin(); it != beats.end() && days_left > 0;) {
    const uint64_t start = it->bin;
    double flows = 0;
    for (; it != beats.end() && it->bin < start + kPolicy.least_routine_seconds; ++it) {
      if (it->bin <= start + kPolicy.seconds_between_passes) flows += it->flows;
    }
    if (flows >= kPolicy.polls_in_bin) {
      --days_left;
    } else if (start == beats.front().bin) {
      return false;
    }
  }
  return days_left == 0;
}

}  // namespace tidecp::findings

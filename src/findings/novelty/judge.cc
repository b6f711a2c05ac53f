#include "findings/novelty/judge.h"

#include <algorithm>

namespace tidecp::patterns {
namespace {

using enum Anchor::Kind;

// The births that are expected in a period of an anchor with no past.
constexpr float kSourcePrior = 2;
constexpr float kHostPrior = 1;
constexpr float kHostPortPrior = 0.25F;
constexpr float kNetworkPrior = 4;
constexpr float kHostShare = 0.002F;  // Of a source's births, those to any one host.

constexpr uint32_t kLeastRegulars = 3;  // Of a service.

// Of single fibres.
constexpr double kUsualValue = 0.9;  // Of a cell, in log1p, and the least variance of that.
constexpr double kLeastVariance = 0.25;
constexpr double kFreeSurprise = 2;    // A value's surprise counts from here on.
constexpr double kRepeatSurprise = 4;  // Of a sighting, at a port that no one else calls.
constexpr double kFibreSurprise = 10;  // Over a fibre's life so far.
constexpr double kFewFibres = 16;      // So many new ones do not make each other usual.
constexpr uint32_t kQuietLevel = 6;    // No birth up to this level surprises by itself.

// Calls visit(group) for each stretch of words that agree in some bits.
void for_each_group(std::span<const Target> words, Target bits, auto visit) {
  for (size_t first = 0, end = 1; first < words.size(); first = end++) {
    while (end < words.size() && ((words[end] ^ words[first]) & bits) == 0) ++end;
    visit(words.subspan(first, end - first));
  }
}

uint32_t settled_in(Target word) { return sightings_in(word) == kSettled ? fibres_in(word) : 0; }
uint32_t births_in(Target word) { return sightings_in(word) == kBirth ? fibres_in(word) : 0; }

uint32_t births_in(std::span<const Target> words) {
  uint32_t births = 0;
  for (const Target word : words) births += births_in(word);
  return births;
}

// One usual cell stands in for a crowd that is small.
double surprise_among(Crowd all, double value) {
  all.add(kUsualValue, 1);
  const double mean = all.sum / all.fibres;
  const double variance = std::max(0.0, all.squares / all.fibres - mean * mean) + kLeastVariance;
  const double excess = std::max(0.0, value - mean);
  return std::max(0.0, excess * excess / (2 * variance) - kFreeSurprise);
}

bool is_heavy(Target word) { return level_in(word) > kQuietLevel; }

// Those of some words' fibres that are settled, and all.
std::pair<Crowd, Crowd> crowds_of(std::span<const Target> words) {
  Crowd settled;
  Crowd all;
  for (const Target word : words) {
    all.add(level_in(word) * kLevelStep, fibres_in(word));
    if (sightings_in(word) == kSettled) settled.add(level_in(word) * kLevelStep, fibres_in(word));
  }
  return {settled, all};
}

bool is_mostly_new(const Crowd& settled, const Crowd& all) {
  return all.fibres - settled.fibres > kFewFibres && settled.fibres < kFewFibres;
}

class Judge {
 public:
  Judge(const PortShares& ports, Rates::Turn turn, Rates& rates)
      : ports_(ports), turn_(turn), rates_(rates) {}

  void judge_sources(std::span<const SourceCount> counts) {
    constexpr size_t kAhead = 8;
    float of_source = kSourcePrior;
    for (size_t first = 0, end = 0; first < counts.size(); first = end) {
      if (first + kAhead < counts.size()) rates_.prefetch(counts[first + kAhead].anchor());
      const Anchor anchor = counts[first].anchor();
      uint64_t births = 0;
      for (; end < counts.size() && counts[end].anchor() == anchor; ++end)
        births += counts[end].births;
      if (anchor.kind == kSource) {
        of_source = observe(anchor, births, kSourcePrior);
      } else {
        const float share =
            anchor.kind == kSourcePort ? ports_.of(port_in(anchor.target)) : kHostShare;
        observe(anchor, births, of_source * share);
      }
    }
  }

  // A network counts each host and port once, so that it does not take the bursts of single hosts.
  void judge_network(std::span<const Target> words) {
    for (const Target word : words) by_port_.prefetch(port_in(word));
    for_each_group(words, kHostBits, [&](std::span<const Target> of_host) { judge_host(of_host); });
    uint32_t births = 0;
    Target last = kRepeatBits;
    for (const Target word : words) {
      const Target target = endpoint_in(word);
      if (sightings_in(word) != kBirth || std::exchange(last, target) == target) continue;
      by_port_.add(port_in(word), 1);
      ++births;
    }
    // A network's births make no pattern, but say what to expect of each port.
    std::vector<Candidate> unwanted;
    const Anchor network{kFibre, 0, words[0] & kNetworkBits};
    const float expected = births < kLeastBirths ? 0
                                                 : rates_.observe(network, births, kNetworkPrior,
                                                                  kBurstSurprise, turn_, unwanted);
    by_port_.drain([&](uint32_t port, uint32_t count) {
      const Target target = target_of(words[0] & kNetworkBits, port, 0, 0);
      observe(anchor_of(kNetworkPort, 0, target), count, expected * ports_.of(port));
    });
  }

  Candidates finish() && {
    found_.keep_best();
    return std::move(found_);
  }

 private:
  float observe(const Anchor& anchor, uint64_t births, float prior, bool is_quiet = false) {
    if (births < kLeastBirths) return prior;
    if (found_.bursts.size() > 4 * Candidates::kMostOfKind) found_.keep_best();
    const float least = is_quiet             ? kLeastOfQuietPort
                        : anchor.source != 0 ? kLeastOfSource
                                             : kBurstSurprise;
    return rates_.observe(anchor, std::min<uint64_t>(births, UINT32_MAX), prior, least, turn_,
                          found_.bursts);
  }

  void judge_host(std::span<const Target> words) {
    uint32_t births = 0;
    uint32_t settled = 0;
    bool may_stand_out = false;
    bool has_heavy = false;
    for (const Target word : words) {
      settled += settled_in(word);
      births += births_in(word);
      has_heavy |= is_heavy(word);
      may_stand_out |= sightings_in(word) > kBirth || (births_in(word) > 0 && is_heavy(word));
    }
    may_stand_out &= turn_.judges;
    if (settled >= kLeastRegulars && turn_.learns) note_services(words);
    if (has_heavy && turn_.learns) note_crowds(words);
    if (births < kLeastBirths && !may_stand_out) return;
    const float expected = observe(anchor_of(kHost, 0, words[0]), births, kHostPrior);
    for_each_group(words, kPortBits, [&](std::span<const Target> of_port) {
      const uint32_t count = births_in(of_port);
      if (count >= kLeastBirths) {
        const bool is_quiet = !turn_.is_late && std::ranges::none_of(of_port, settled_in);
        // The host's own rate may have been learnt from just these births.
        const float of_host =
            is_quiet ? std::min(expected, static_cast<float>(births - count)) : expected;
        observe(anchor_of(kHostPort, 0, of_port[0]), count,
                kHostPortPrior + of_host * ports_.of(port_in(of_port[0])), is_quiet);
      }
      if (may_stand_out) judge_fibres(of_port, count, expected);
    });
  }

  void note_services(std::span<const Target> of_host) {
    for_each_group(of_host, kPortBits, [&](std::span<const Target> words) {
      uint32_t settled = 0;
      for (const Target word : words) settled += settled_in(word);
      if (settled >= std::max(kLeastRegulars, 2 * births_in(words)))
        found_.services.emplace_back(settled, endpoint_in(words[0]));
    });
  }

  // A light crowd judges a fibre much as none does.
  void note_crowds(std::span<const Target> of_host) {
    for_each_group(of_host, kPortBits, [&](std::span<const Target> words) {
      const auto [settled, all] = crowds_of(words);
      const Crowd& usual = is_mostly_new(settled, all) ? all : settled;
      if (usual.fibres > 0 && std::ranges::any_of(words, is_heavy))
        rates_.note_crowd(endpoint_in(words[0]), usual, turn_);
    });
  }

  // A fibre may come again by chance if its host gets many new ones.
  void judge_fibres(std::span<const Target> words, double births, double births_of_host) {
    if (words.size() == 1 && sightings_in(words[0]) <= kBirth && !is_heavy(words[0])) return;
    auto [settled, all] = crowds_of(words);
    const double young = all.fibres - settled.fibres - births;
    if (const Crowd known = turn_.is_late ? rates_.crowd_at(endpoint_in(words[0])) : Crowd();
        known.fibres > 0) {
      all = {all.fibres + known.fibres, all.sum + known.sum, all.squares + known.squares};
      settled = known;
    }
    const double recurring = settled.fibres + std::max(0.0, young - kFewFibres);
    const double of_repeat = kRepeatSurprise / (1 + recurring) /
                             (1 + (births + births_of_host - kHostPrior) / kRepeatSurprise);
    for_each_group(words, ~kRepeatBits, [&](std::span<const Target> equal) {
      const uint32_t sightings = sightings_in(equal[0]);
      if (sightings == kSettled) return;
      const double value = level_in(equal[0]) * kLevelStep;
      Crowd others = all;
      others.add(value, -1);
      double of_value = surprise_among(is_mostly_new(settled, all) ? others : settled, value);
      // Among regular callers, one that is always heavier is news only once.
      if (recurring > 0) of_value /= sightings;
      const double so_far = of_value * sightings + of_repeat * (sightings - 1);
      if (so_far < kFibreSurprise) return;
      found_.fibres.push_back(
          {.anchor = anchor_of(kFibre, 0, equal[0]),
           .priority = static_cast<float>(so_far),
           .surprise = static_cast<float>(of_value + (sightings > kBirth ? of_repeat : 0)),
           .earlier_surprise = static_cast<float>(of_repeat * (sightings - 1)),
           .is_outlier =
               others.fibres >= kLeastBirths && surprise_among(others, value) >= kFibreSurprise});
    });
    if (found_.fibres.size() > 4 * Candidates::kMostOfKind) found_.keep_best();
  }

  const PortShares& ports_;
  const Rates::Turn turn_;
  Rates& rates_;
  PortCounter by_port_;
  Candidates found_;
};

}  // namespace

void Candidates::add(const Candidates& other) {
  bursts.insert(bursts.end(), other.bursts.begin(), other.bursts.end());
  fibres.insert(fibres.end(), other.fibres.begin(), other.fibres.end());
  services.insert(services.end(), other.services.begin(), other.services.end());
}

void Candidates::keep_best() {
  for (std::vector<Candidate>* list : {&bursts, &fibres}) {
    std::ranges::sort(*list, {},
                      [](const Candidate& it) { return std::pair(-it.priority, it.anchor); });
    if (list->size() > kMostOfKind) list->resize(kMostOfKind);
  }
  if (services.size() <= kMostServices) return;
  std::ranges::nth_element(services, services.begin() + kMostServices, std::greater());
  services.resize(kMostServices);
}

Candidates judge(const Counts::Part& part, const PortShares& ports, Rates::Turn turn,
                 Rates& rates) {
  if (turn.learns) rates.forget_idle(turn.tick);
  if (part.sources.empty() && part.targets.empty()) return {};
  Judge judge(ports, turn, rates);
  judge.judge_sources(part.sources);
  for_each_group(part.targets, kNetworkBits, [&](auto words) { judge.judge_network(words); });
  return std::move(judge).finish();
}

}  // namespace tidecp::patterns

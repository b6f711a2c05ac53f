#include "findings/rules/precedent.h"

#include <cmath>
#include <ranges>

#include "findings/policy.h"
#include "findings/rules/inquiry.h"
#include "findings/rules/routine.h"
#include "flows/schema.h"

namespace tidecp::findings {
namespace {

// One search takes no further scan once its scans have so many labels, which bounds its memory.
constexpr uint64_t kMostLabels = 1 << 21;

// A beacon that was there from the start may well be older, but a scan is over too soon to tell.
double weight_of(const Finding& finding, KnownTimes times) {
  if (finding.seen_before) return kPolicy.weight_of_usual;
  if (finding.kind != Kind::kBeacon) return 1;
  const double later =
      static_cast<double>(finding.first_seen.low) - static_cast<double>(times.first);
  const double onset =
      later / (kPolicy.onset_share * static_cast<double>(times.last - times.first + 1));
  return std::lerp(kPolicy.weight_of_first, 1.0, std::clamp(onset, 0.0, 1.0));
}

}  // namespace

float weighted(Kind kind, float score, double weight) {
  const double best = kind == Kind::kBeacon ? kPolicy.best_beacon_score : 1;
  return static_cast<float>(best * score * weight / (std::max(best - score, 0.0) + score * weight));
}

void set_weight(Finding& finding, float weight) {
  if (weight == finding.weight) return;
  finding.score = weighted(finding.kind, finding.score, weight / finding.weight);
  finding.weight = weight;
}

KnownTimes KnownTimes::of(const std::map<Key, int64_t>& cells_by_bin) {
  int64_t all = 0;
  for (const int64_t cells : std::views::values(cells_by_bin)) all += cells;
  std::optional<KnownTimes> times;
  for (const auto& [bin, cells] : cells_by_bin) {
    if (100 * cells * std::ssize(cells_by_bin) >= all)
      times = {times ? times->first : bin.low, bin.low};
  }
  return times.value_or(KnownTimes());
}

tensor::Times KnownTimes::reference_period(Kind kind) const {
  if (kind != Kind::kBeacon)
    return {{0, last - std::min(last, kPolicy.look_back_seconds)}, {0, last}};
  return {{0, first}, {0, first + std::min(kPolicy.reference_seconds - 1, (last - first) / 3)}};
}

bool Precedents::Answer::is_current(const Packed& packed, const Reference& now) const {
  if (search == 0) return false;
  const bool is_beacon = packed.kind == Kind::kBeacon;
  if (packed.summary != finding.summary || packed.whole != finding.whole) {
    const Finding before = finding.unpack();
    const Finding next = packed.unpack();
    // Each further bin makes more of a scan's past old enough to count.
    const uint64_t patience = is_beacon || seen_before ? kPolicy.seconds_between_passes : 0;
    if (next.sources != before.sources || next.dst != before.dst ||
        next.detail.hosts != before.detail.hosts || next.detail.ports != before.detail.ports ||
        (next.kind == Kind::kHostScan && next.detail.targets != before.detail.targets) ||
        next.hours.back().low > before.hours.back().low + patience) {
      return false;
    }
  }
  if (!is_beacon) return seen_before || now.cells == reference.cells;
  const uint64_t first = reference.period.first.low;
  return first <= now.period.first.low &&
         now.period.first.low < first + kPolicy.reference_seconds &&
         now.cells <= kPolicy.least_growth * reference.cells;
}

void Precedents::look_up(std::span<const Packed> findings, KnownTimes times, Count count,
                         Search search) {
  for (const bool of_beacons : {true, false}) {
    const tensor::Times period =
        times.reference_period(of_beacons ? Kind::kBeacon : Kind::kHostScan);
    const Reference reference{period, count(period)};
    std::vector<std::tuple<uint64_t, float, const Packed*>> due;
    for (const Packed& it : findings) {
      if ((it.kind == Kind::kBeacon) != of_beacons || reference.cells == 0) continue;
      const Answer& answer = answers_[it.subject()];
      if (!answer.is_current(it, reference)) due.emplace_back(answer.search, -it.score, &it);
    }
    if (due.empty()) continue;
    std::ranges::sort(due);
    const auto best = std::views::elements<2>(due) | std::views::take(kPolicy.most_looked_up);
    search_for(std::vector(best.begin(), best.end()), reference, search);
  }
}

void Precedents::search_for(std::span<const Packed* const> findings, const Reference& reference,
                            Search search) {
  std::vector<Inquiry> inquiries;
  std::multimap<Key, size_t> by_source;
  std::vector<KeyRange> sources;
  std::vector<KeyRange> hosts;
  for (uint64_t labels = 0; labels < kMostLabels && inquiries.size() < findings.size();) {
    Finding finding = findings[inquiries.size()]->unpack();
    labels += finding.destinations + finding.ports;
    const Inquiry& inquiry = inquiries.emplace_back(std::move(finding), reference.period);
    for (const Key source : inquiry.sources()) {
      by_source.emplace(source, inquiries.size() - 1);
      sources.push_back({source, source});
    }
    std::ranges::copy(KeySet::of(inquiry.hosts().ranges(), kPolicy.summary_ranges).ranges(),
                      std::back_inserter(hosts));
  }
  search(reference.period,
         {.keys = {flows::KeyRanges(std::move(sources)), flows::KeyRanges(std::move(hosts))}},
         [&](const tensor::Entries& found) {
           for (size_t i = 0; i < found.size(); ++i) {
             for (auto [it, end] = by_source.equal_range(found.keys[flows::kSrc][i]); it != end;
                  ++it)
               inquiries[it->second].add(found, i);
           }
         });
  ++searches_;
  for (size_t i = 0; i < inquiries.size(); ++i)
    answers_[findings[i]->subject()] = {inquiries[i].seen_before(), searches_, *findings[i],
                                        reference};
}

void Precedents::keep_only(std::span<const Packed> findings) {
  std::map<Subject, Answer> kept;
  for (const Packed& it : findings) kept.insert(answers_.extract(it.subject()));
  answers_ = std::move(kept);
}

void Precedents::weigh(std::span<Packed> findings, KnownTimes times) const {
  for (Packed& packed : findings) {
    const auto answer = answers_.find(packed.subject());
    const auto seen_before = answer == answers_.end() ? std::nullopt : answer->second.seen_before;
    if (!seen_before && packed.kind != Kind::kBeacon) continue;
    Finding finding = packed.unpack();
    // A scan may have grown since it was looked up.
    if (packed.kind != Kind::kBeacon && !keeps_to_targets(answer->second.finding.unpack(), finding))
      continue;
    finding.seen_before = seen_before;
    set_weight(finding, static_cast<float>(weight_of(finding, times)));
    packed = Packed::of(finding);
  }
}

}  // namespace tidecp::findings

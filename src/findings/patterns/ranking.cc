#include "findings/patterns/ranking.h"

#include <algorithm>

#include "flows/schema.h"

namespace tidecp::patterns {
namespace {

constexpr uint64_t kDayPeriods = 24;
constexpr double kHalfScoreSurprise = 20;  // The first of a group has a score of a half with this,
constexpr double kHalfScorePlace = 10;     // and so many before it in its group halve that.
constexpr double kServiceDensity = 0.1;    // Of cells, for each pair of source and destination.
constexpr uint64_t kServiceGroup = 15;
constexpr double kServiceShare = 0.5;
constexpr double kEarlierDayShare = 0.25;

}  // namespace

Merit Merit::of(uint64_t id, const Block& whole, uint64_t newest, uint64_t period_seconds) {
  Merit merit{id, whole.periods.size() > 1};
  for (const Factor& factor : whole.factors) merit.group = 2 * merit.group + !factor.dominant();
  const auto pairs =
      static_cast<double>(whole.label_count(flows::kSrc)) * whole.label_count(flows::kDst);
  merit.is_service = !whole.factors[flows::kSrc].dominant() &&
                     !whole.factors[flows::kDst].dominant() &&
                     whole.cells >= kServiceDensity * pairs;
  if (merit.is_service) merit.group = kServiceGroup;
  for (const auto& [start, activity] : whole.periods) merit.surprise += activity.surprise;
  merit.is_recent = whole.last_seen() + kDayPeriods * period_seconds > newest;
  return merit;
}

std::vector<Ranked> rank(std::span<const Merit> merits) {
  std::vector<Ranked> ranked(merits.size());
  for (size_t i = 0; i < ranked.size(); ++i) ranked[i].index = i;
  std::ranges::sort(ranked, {}, [&](const Ranked& it) {
    const Merit& merit = merits[it.index];
    return std::tuple(!merit.is_recent, -merit.surprise, merit.id);
  });
  std::map<uint64_t, double> places;
  for (Ranked& it : ranked) {
    const Merit& merit = merits[it.index];
    const double turn = kHalfScorePlace / (kHalfScorePlace + places[merit.group]++);
    it.score = static_cast<float>(turn * merit.surprise / (merit.surprise + kHalfScoreSurprise) *
                                  (merit.is_recent ? 1 : kEarlierDayShare) *
                                  (merit.is_service ? kServiceShare : 1));
  }
  std::ranges::stable_sort(ranked, std::greater(), &Ranked::score);
  return ranked;
}

}  // namespace tidecp::patterns

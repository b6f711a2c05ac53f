#pragma once

#include "base/memory_budget.h"
#include "findings/known_good.h"
#include "findings/patterns/matcher.h"

namespace tidecp::patterns {

// The cells of one site that an anchor has claimed in one period.
struct Sighting {
  uint64_t site = 0;
  Block block;
  float earlier_surprise = 0;  // Of the periods before it stood out. A new pattern gets that too.
};

// The root's part of one search: it joins sightings to the listed patterns, and makes the next
// list. It keeps nothing between searches, so a failure loses nothing.
class Tracker {
 public:
  struct Limits {
    uint64_t window_start = 0;                // A pattern goes if it has ended by then.
    double bytes = MemoryBudget::kUnlimited;  // Of the list. Between periods it holds twice that.
  };

  Tracker(Patterns listed, uint64_t period_seconds, Limits limits);

  // These take back what will be judged again: the open periods, or the patterns that began at
  // `start` or later. One that is found again gets its id back. Call them before add().
  void forget_open();
  void forget_from(uint64_t start);

  // The anchors whose bursts' fibres may still be young in the period at `start`, newest first.
  std::vector<std::pair<Anchor, Burst>> bursts(uint64_t start) const;

  // A late period has been closed before, and its sightings have only the rows that came since.
  enum class Stage : uint8_t { kLate, kClosing, kOpen };

  // They are of one period. Periods come by their stages, and then in their order.
  void add(std::vector<Sighting> sightings, Stage stage);

  // The best patterns that are neither too old nor excused, ascending by id.
  Patterns finish(uint64_t newest_closed, const findings::KnownGood& known_good) &&;

  static constexpr size_t kMostPatterns = 2000;

 private:
  struct Tracked {
    Pattern pattern;
    Block whole;
    uint64_t complete_through = 0;  // It already has all that it will get of these periods.
  };

  void index();
  void keep_best(uint64_t newest_closed, size_t lists);
  void give_ids();

  Patterns listed_;
  uint64_t period_seconds_;
  Limits limits_;
  std::vector<Tracked> tracked_;
  std::optional<Matcher> matcher_;  // Of `tracked_`.
};

}  // namespace tidecp::patterns

#pragma once

#include <optional>

#include "base/types.h"

namespace tidecp::engine {

// The root's decision on how much a version takes in while its gate is closed. Opening the gate
// costs about the same however much is new, and every admission undoes it. So a version first takes
// the batches that wait, for a time in proportion to that cost. That does not depend on how much
// the last versions took, so no slow state can keep itself up. It reads no clock, and
// journal/pace.md has the reasons.
class Pace {
 public:
  struct Facts {
    Time now;
    Version version = 0;          // The next.
    uint64_t pending = 0;         // The entries that await it,
    uint64_t unstored = 0;        // and those of them that await a round.
    uint64_t nonzeros = 0;        // Of the latest version.
    uint64_t full_admission = 0;  // In entries.
    uint64_t gate_entries = 0;    // About so many close a gate that has just opened.
    Duration opening{};           // What the check, or else the refresh, that opens it takes.
    Duration refresh{};           // What a full refresh takes.
    bool is_held = false;         // The gate is closed, and a job is under way to open it.
    bool awaits_refresh = false;  // No check can open it.
    bool is_starved = false;      // The rounds wait for nothing but batches.
    bool outgrew_window = false;  // More time bins are stored than retention keeps.
  };

  // What the leader is asked to add to the version, after the round that is starting.
  struct Invitation {
    uint64_t least_entries = 0;
    std::optional<Duration> silence;  // After this long with no offer, any amount will do.
  };

  // In a load, rounds get up to `rest` times as long as full refreshes.
  explicit Pace(int rest);

  void observe(const Facts& facts);

  // Whether batches come faster than versions take them.
  bool is_backlogged() const { return backlog_.has_value(); }

  // Whether that backlog is so long, or so large, that nobody would want the versions within it.
  bool is_load() const { return backlog_ && backlog_->is_load; }

  // Whether rounds should only store cells for now, and leave the model to a later refresh.
  bool puts_off_model() const;

  // For a round that will leave the gate closed.
  std::optional<Invitation> invitation() const;

  // Once the version has been held for long, the most entries that may await it.
  std::optional<uint64_t> most_pending() const;

 private:
  struct Backlog {
    Time began;
    uint64_t published = 0;          // The entries before it,
    uint64_t earlier = 0;            // or the nonzeros if those were more.
    uint64_t largest = 0;            // Of its admissions.
    Time lasts_until = Time::min();  // Even if its versions are small.
    Time fed_at;                     // The last time that the rounds were not starved.
    Duration judged{};               // Of the rounds' time since the load was last judged,
    Duration pressed{};              // and what they spent of that on admissions nearly as large.
    bool is_load = false;
  };

  // The next version's history.
  struct Turn {
    std::optional<Time> began;  // With its first batch.
    std::optional<Time> first_held;
    std::optional<uint64_t> pending_before_hold;  // Set while it is held.
    bool was_put_off = false;                     // Its refresh has waited for batches.
    bool was_refreshed = false;                   // It has waited for a refresh to its end.
    int setbacks = 0;  // Its holds that have ended with more pending than they began with.
  };

  void follow_credit(const Facts& before);
  void follow_backlog();
  bool has_lasted() const;  // Whether the backlog has outlasted a version.
  bool is_over(const Facts& before);
  void follow_hold(const Facts& before);
  uint64_t share(double of_admission) const;
  bool is_full(uint64_t entries) const;
  bool is_worth_sharing(Duration cost) const;
  Duration longest_pause() const;
  uint64_t allowance() const;

  const int rest_;
  Facts facts_;
  std::optional<Backlog> backlog_;
  Duration credit_;  // How much longer the cluster has lately kept up than it has been behind.
  uint64_t published_ = 0;  // In entries.
  Turn turn_;
  // Whether what was last admitted beside a refresh has called for another, and every version since
  // has needed one too.
  bool checks_fail_ = false;
};

}  // namespace tidecp::engine

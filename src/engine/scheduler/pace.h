#pragma once

#include <cmath>
#include <optional>

#include "engine/attempt/pace_memory.h"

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
    size_t workers = 1;
    uint64_t gate_entries = 0;    // About so many close a gate that has just opened.
    Duration opening{};           // What the check, or else the refresh, that opens it takes.
    Duration refresh{};           // What a full refresh takes.
    uint64_t refreshes = 0;       // So many have ended.
    double growth_to_window = 1;  // Of the stored cells, if a backlog goes on until that is full.
    bool is_held = false;         // The gate is closed, and a job is under way to open it.
    bool awaits_refresh = false;  // No check can open it.
    bool is_starved = false;      // The rounds wait for nothing but batches.
    bool turns_away = false;      // Batches are refused until the version comes.
    bool outgrew_window = false;  // More time bins are stored than retention keeps.
  };

  // What the leader is asked to add to the version.
  struct Invitation {
    uint64_t least_entries = 0;
    std::optional<Duration> longest_wait;  // Once an offer has waited so long, any amount will do.
  };

  // In a load, rounds get up to `rest` times as long as full refreshes.
  explicit Pace(int rest, PaceMemory memory = {})
      : rest_(rest),
        facts_{.refresh = memory.refresh},
        credit_(memory.credit),
        resumed_(memory.load) {}

  void observe(const Facts& facts);

  PaceMemory memory() const;

  // Whether batches come faster than versions take them.
  bool is_backlogged() const { return backlog_.has_value(); }

  // Whether that backlog is so long, or so large, that nobody would want the versions within it.
  bool is_load() const { return backlog_ && backlog_->is_load; }

  // Whether rounds should only store cells for now, and leave the model to a later refresh.
  bool puts_off_model() const { return turn_.put_off == PutOff::kNow; }

  // Whether a version has stored several admissions, and nothing has begun to open its gate.
  bool runs_far_ahead() const;

  // For a version whose gate is closed, or will be after the round that is starting.
  std::optional<Invitation> invitation() const;

  // Once the version has been held for long, the most entries that may await it.
  std::optional<uint64_t> most_pending() const;

 private:
  // Tells when a load no longer needs most of the rounds' time. They need not go idle for that,
  // since any feed can pay their fixed costs. So a small round counts only for what its entries
  // would take at the best speed.
  class Pressure {
   public:
    // A round, or with no entries a wait.
    void note(uint64_t entries, Duration took, uint64_t full_admission);
    // Over so many spans together, if they have just passed.
    bool has_eased(Duration span, int spans, uint64_t tensor);

   private:
    uint64_t largest_ = 0;                // Of the rounds.
    double seconds_an_entry_ = HUGE_VAL;  // In the quickest.
    uint64_t entries_ = 0;                // These three are since the last verdict.
    Duration passed_{};
    Duration needed_{};
  };

  struct Backlog {
    Time began;
    uint64_t published = 0;     // The entries before it,
    uint64_t earlier = 0;       // or the nonzeros if those were more.
    Time fed_at;                // When senders were last known to have more.
    Duration least_pause = 1s;  // A shorter one says nothing of its end.
    Pressure pressure;
    bool is_load = false;
  };

  // The next version's history.
  struct Turn {
    std::optional<Time> began;  // With its first batch.
    std::optional<Time> first_held;
    uint64_t first_held_entries = 0;  // Those of the tensor, and those that were pending.
    Time last_held;                   // When its last hold began.
    Duration held{};
    bool has_refused = false;
    std::optional<uint64_t> pending_before_hold;  // Set while it is held.
    int setbacks = 0;   // Its holds that have ended with more pending than they began with.
    int refreshes = 0;  // That it has waited for to their end.
    PutOff put_off = PutOff::kNotYet;
    std::optional<Backlog> interrupted;  // The load whose seeming end has ended that spell.
    bool has_paused = false;             // That load, or else it had only eased.
  };

  void resume(const PaceMemory::Load& load);
  void follow_credit(const Facts& before);
  bool has_paused() const;
  bool is_over(const Facts& before);
  void follow_backlog();
  void follow_hold(const Facts& before);
  double least_rate(const Backlog& load) const;
  std::optional<uint64_t> missing_for_load() const;
  void go_on_loading();
  bool should_put_off() const;
  bool spares_a_late_version(Duration until_due) const;
  bool has_lasted() const;  // Whether the backlog has outlasted a version.
  uint64_t share(double of_admission) const;
  uint64_t trickle() const;
  uint64_t small_batch() const;
  bool is_full(uint64_t entries) const;
  bool is_worth_sharing(Duration cost) const;
  Duration longest_pause() const;
  Duration held_for() const;
  uint64_t allowance() const;

  const int rest_;
  Facts facts_;
  std::optional<Backlog> backlog_;
  Duration credit_;                          // See PaceMemory.
  std::optional<PaceMemory::Load> resumed_;  // Until the first facts.
  Duration unjudged_{};                      // Of the next version's time.
  bool has_eased_ = false;  // The last load seemed to, and no long calm has proved that right.
  bool is_outrun_ = false;  // The feed has voided a version's refreshes, and each since needed one.
  uint64_t published_ = 0;  // In entries.
  Turn turn_;
  Duration last_hold_{};  // These two are of the last version.
  Time last_began_;
};

}  // namespace tidecp::engine

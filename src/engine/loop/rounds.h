#pragma once

#include "base/timeline.h"
#include "engine/jobs/checks.h"
#include "engine/jobs/file_copies.h"
#include "engine/jobs/flushes.h"
#include "engine/jobs/survey_jobs.h"
#include "engine/jobs/verifications.h"
#include "engine/jobs/window_moves.h"
#include "engine/loop/deliveries.h"
#include "engine/loop/hub_choice.h"
#include "engine/loop/staging.h"
#include "engine/model/dead_labels.h"
#include "engine/model/label_census.h"
#include "engine/patterns/pattern_searches.h"
#include "engine/scheduler/scheduler.h"
#include "tensor/cells/imprint.h"

namespace tidecp::engine {

// One worker's life within an attempt. All workers take the same steps, which the root chooses.
class Rounds {
 public:
  // Borrows all but the share, which recover() made.
  Rounds(const Attempt& attempt, net::PeerTeam& team, Progress& progress, Share share);

  // Call it without the lock. It ends only by throwing, when the attempt fails or is abandoned.
  [[noreturn]] void run();

 private:
  // What a round has staged before its last sum.
  struct Early {
    factors::Rows rows;
    std::vector<Tally> tallies;
    uint64_t calls;  // Of the team, once that sum is done. Any further call may change some rows.
  };

  // What the root says beside a step.
  struct Routes {
    bool is_light = false;     // See PeerTeam::set_light().
    std::vector<size_t> hubs;  // From the next step on, if they change.
  };

  PaceMemory newest_pace();
  Step await_step() LOCKED;
  Routes routes_for(const Step& step, bool is_first) LOCKED;
  void take(const Step& step, bool is_first);
  Duration waited() const;  // For other workers, in all.
  bool ask_kinds(bool (JobKind::*part)(const Step&), const Step& step);
  void note_share();
  size_t absorb(const Step& step, Tally& tally);
  tensor::Cells store(Deliveries::Part part, Tally& tally);
  void update_model(const Step& step, const tensor::Cells& changes, const Tally& tally);
  std::vector<Tally> gather(Tally tally);

  WorkerState worker_;
  const Attempt& attempt_ = worker_.attempt;
  Env& env_ = worker_.env();
  net::PeerTeam& team_ = worker_.team;
  Progress& progress_ GUARDED = worker_.progress;
  Share& share_ = worker_.share;
  bool unpublished_ = true;  // On the root: whether the share differs from the latest version.
  bool is_staged_ = false;   // The share is as it was last staged.
  uint64_t last_round_entries_ = 0;  // This worker's.
  DeadLabels dead_labels_;
  LabelCensus census_;
  std::optional<uint64_t> counted_labels_;  // On the root, until the next step.
  tensor::ImprintKeeper imprint_;
  HubChoice hub_choice_;
  Staging staging_{worker_};
  std::optional<Early> early_;
  std::optional<timeline::Phase> phase_;

  Saves saves_{worker_};
  SurveyJobs surveys_{worker_};
  PatternSearches patterns_{worker_};
  Verifications verifications_{worker_};
  FileCopies copies_{worker_};
  Flushes flushes_{worker_};
  Checks checks_{worker_};
  Refreshes refreshes_{worker_};
  Rebalances rebalances_{worker_};
  WindowMoves window_{worker_, saves_, refreshes_, rebalances_};

  // The first four start from the share as the last step left it.
  const std::array<JobKind*, 10> kinds_{&saves_,   &surveys_,   &patterns_, &verifications_,
                                        &flushes_, &checks_,    &copies_,   &refreshes_,
                                        &window_,  &rebalances_};
  Scheduler scheduler_ GUARDED{attempt_, kinds_, newest_pace()};  // Only the root's decides.
};

}  // namespace tidecp::engine

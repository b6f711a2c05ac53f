#pragma once

#include "engine/jobs/audits.h"
#include "engine/jobs/file_copies.h"
#include "engine/jobs/flushes.h"
#include "engine/jobs/survey_jobs.h"
#include "engine/jobs/verifications.h"
#include "engine/jobs/window_moves.h"
#include "engine/loop/staging.h"
#include "engine/model/dead_labels.h"
#include "tensor/imprint.h"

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

  Step await_step() LOCKED;
  void take(const Step& step, bool is_first);
  bool ask_kinds(bool (JobKind::*part)(const Step&), const Step& step);
  void note_share();
  size_t absorb(const Step& step, Tally& tally);
  void update_model(const Step& step, const tensor::Cells& changes, const Tally& tally);
  std::vector<Tally> gather(Tally tally);

  Workshop shop_;
  const Attempt& attempt_ = shop_.attempt;
  Env& env_ = shop_.env();
  net::PeerTeam& team_ = shop_.team;
  Progress& progress_ GUARDED = shop_.progress;
  Share& share_ = shop_.share;
  bool unpublished_ = true;  // On the root: whether the share differs from the latest version.
  DeadLabels dead_labels_;
  tensor::ImprintKeeper imprint_;
  Staging staging_{shop_};
  std::optional<Early> early_;

  Saves saves_{shop_};
  SurveyJobs surveys_{shop_};
  Verifications verifications_{shop_};
  FileCopies copies_{shop_};
  Flushes flushes_{shop_};
  Audits audits_{shop_};
  Refreshes refreshes_{shop_};
  Rebalances rebalances_{shop_};
  WindowMoves window_{shop_, saves_, refreshes_, rebalances_};

  // The first three start from the share as the last step left it.
  const std::array<JobKind*, 9> kinds_{&saves_,     &surveys_, &verifications_,
                                       &copies_,    &flushes_, &audits_,
                                       &refreshes_, &window_,  &rebalances_};
};

}  // namespace tidecp::engine

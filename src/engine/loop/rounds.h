#pragma once

#include "cp/search/refresh.h"
#include "cp/update/waiting.h"
#include "engine/balance/hand_over.h"
#include "engine/balance/rebalance.h"
#include "engine/loop/conductor.h"
#include "engine/loop/progress.h"
#include "engine/survey/surveys.h"

namespace tidecp::engine {

// For a job that has changed most rows. Their backup gets them now, so that the version which takes
// them up need not wait for that. Collective.
void send_ahead(const Attempt& attempt, Team& team, const factors::Rows& rows);

// One worker's life within an attempt. All workers take the same steps, which the root chooses.
class Rounds {
 public:
  // Borrows all but the share, which recover() made.
  Rounds(const Attempt& attempt, net::PeerTeam& team, Progress& progress, Share share);

  // Call it without the lock. It ends only by throwing, when the attempt fails or is abandoned.
  [[noreturn]] void run();

 private:
  Step await_step();
  void collect_jobs();
  void start_jobs(const Step& step);
  void start_arrears();
  bool finish_arrears();
  void spread_heavy_sources(const partition::Edits& edits);
  size_t absorb(const Step& step, Tally& tally);
  void mend_rows();
  void start_flush();
  bool finish_flush();
  void adopt_new_tiles();
  void count_dead_labels();
  void shed_dead_labels();
  void start_rebalance(const partition::Limits& limits);
  bool finish_rebalance();
  void stage(Version version);
  void keep(Version version);

  // In rounds_window.cc.
  bool move_window(const WindowCheck& check, Version version);
  void drop_far_future(Key first, Version version);
  bool open_window(Version latest);
  void await_checkpoint();

  // In rounds_refresh.cc.
  void start_refresh(uint64_t seed, bool in_full);
  void set_refresh_priority(uint64_t round_entries) const;
  bool check_gate(cp::Check kind, uint64_t seed);
  void replay_refresh(uint64_t seed);
  void finish_refresh();
  cp::Refreshed take_refresh();

  const Attempt& attempt_;
  Env& env_;
  net::PeerTeam& team_;
  Progress& progress_;
  Share share_;
  Conductor conductor_;      // Used on the root only,
  bool unpublished_ = true;  // as is this.

  size_t dead_labels_ = 0;               // As in Progress,
  std::optional<double> counted_cells_;  // and the cells when they were counted, for these tiles.
  uint32_t jobs_started_ = 0;
  std::optional<Job<cp::Refreshed>> refresh_;
  ChangeList missed_;               // Since that job was started.
  ChangeList unchecked_;            // Those that the live model's watch lacks meanwhile.
  std::shared_ptr<bool> sweeping_;  // Whether that job has become a full refresh.
  std::shared_ptr<Expiry> expiry_;  // If that job leaves out expired cells.
  // What that job has measured, until a step takes it.
  std::shared_ptr<std::optional<cp::Reading>> reading_ =
      std::make_shared<std::optional<cp::Reading>>();
  std::vector<Range> refreshed_ranges_;  // This worker's tiles when that job was started.
  std::optional<Job<cp::Flushed>> flush_;
  std::optional<Job<Rebalanced>> rebalance_;
  std::optional<HandOver> hand_over_;  // Of that job.
  std::optional<Job<bool>> checkpoint_;
  std::optional<Job<std::vector<Arrears::Payment>>> arrears_;
  Surveys surveys_;
  std::optional<Job<cp::Verification>> verify_;
};

}  // namespace tidecp::engine

#pragma once

#include "engine/jobs/rebalances.h"
#include "engine/jobs/refreshes.h"
#include "engine/jobs/saves.h"
#include "engine/jobs/worker_state.h"
#include "engine/scheduler/job_kind.h"

namespace tidecp::engine {

struct WindowCommand {
  bool open = false;  // Let the share have no window, or a wider one.
  std::optional<WindowCheck> check;
};

// The steps that change which times the share holds. They work through other kinds, which it
// borrows.
class WindowMoves : public CommandedJob<WindowCommand> {
 public:
  WindowMoves(WorkerState& worker, Saves& saves, Refreshes& refreshes, Rebalances& rebalances)
      : worker_(worker), saves_(saves), refreshes_(refreshes), rebalances_(rebalances) {}

  std::string_view name() const override { return "moving the window"; }
  void collect() override LOCKED;
  bool plan_alone(const Plan& plan) override LOCKED;
  void plan(Plan& plan) override LOCKED;
  void note_tallies(std::span<const Tally> before, std::span<const Tally> now) override LOCKED;
  bool before_round(const Step& step) override;

 private:
  bool move(const WindowCheck& check, Version version);
  void start_filing(const WindowMove& move);
  void drop_far_future(Key first, Version version);
  bool open(Version latest);
  bool save_wider(Share wider, std::optional<Key> start, Version latest);
  void stop_widening(uint64_t wanted);

  WorkerState& worker_;
  Saves& saves_;
  Refreshes& refreshes_;
  Rebalances& rebalances_;
  std::optional<Job<bool>> filing_;
  Time next_filing_;
  int failed_openings_ = 0;  // In a row.

  // The root's schedule.
  WindowSchedule schedule_ GUARDED{worker_.attempt};
  Time next_opening_;
  // While the window must open: the last stripe whose batches may have been told that it left rows
  // out.
  std::optional<ledger::StripeNumber> last_under_window_;
};

}  // namespace tidecp::engine

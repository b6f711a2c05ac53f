#pragma once

#include "engine/jobs/job_kind.h"
#include "engine/jobs/rebalances.h"
#include "engine/jobs/refreshes.h"
#include "engine/jobs/saves.h"
#include "engine/jobs/workshop.h"

namespace tidecp::engine {

// The steps that change which times the share holds. They work through other kinds, which it
// borrows.
class WindowMoves : public JobKind {
 public:
  WindowMoves(Workshop& shop, Saves& saves, Refreshes& refreshes, Rebalances& rebalances)
      : shop_(shop), saves_(saves), refreshes_(refreshes), rebalances_(rebalances) {}

  std::string_view name() const override { return "moving the window"; }
  void collect() override LOCKED;
  bool before_round(const Step& step) override;

 private:
  bool move(const WindowCheck& check, Version version);
  void start_filing(const WindowMove& move);
  void drop_far_future(Key first, Version version);
  bool open(Version latest);
  bool save_wider(Share wider, std::optional<Key> start, Version latest);
  void stop_widening(uint64_t wanted);

  Workshop& shop_;
  Saves& saves_;
  Refreshes& refreshes_;
  Rebalances& rebalances_;
  std::optional<Job<bool>> filing_;
  Time next_filing_;
  int failed_openings_ = 0;  // In a row.
};

}  // namespace tidecp::engine

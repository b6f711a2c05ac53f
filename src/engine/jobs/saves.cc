#include "engine/jobs/saves.h"

#include <spdlog/spdlog.h>

#include "engine/save/checkpoint.h"
#include "engine/save/deferral.h"

namespace tidecp::engine {
namespace {

// A tile that moves or is cut during a swap needs another. After these, it waits for the next save.
constexpr int kMostSwaps = 3;

}  // namespace

void Saves::collect() {
  if (!job_ || !job_->done()) return;
  const SaveOutcome outcome = job_->take(shop_.attempt);
  shop_.conductor.note_checkpoint(outcome, std::exchange(job_, {})->took());
  if (is_recorded(outcome)) ++shop_.progress.checkpoints;
  has_saved_ = true;
}

void Saves::describe(Situation& now) {
  const auto is_sealed = [](const ledger::Saved& saved) { return saved.checkpoint.is_sealed(); };
  has_seen_files_ =
      has_seen_files_ || std::ranges::any_of(shop_.attempt.state().catalog.checkpoints, is_sealed);
  now.has_saved = has_saved_ && has_seen_files_ && !job_;
  now.checkpointing = job_ || now.has_saved || swap_;
  now.swap_done = swap_ && swap_->done();
}

bool Saves::before_round(const Step& step) {
  if (step.finish_swap) return finish_swap();
  if (step.start_swap) {
    swaps_left_ = kMostSwaps;
    start_swap();
  }
  if (!step.start_checkpoint) return false;
  shop_.start(job_, [share = shop_.share, version = step.version - 1, scope = step.save](
                        const Attempt& attempt, Team& team) mutable {
    return save(attempt, team, std::move(share), version, scope);
  });
  return false;
}

void Saves::note_changes(const tensor::Cells& changes) {
  if (swap_) std::ranges::copy(changes.runs(), std::back_inserter(missed_));
}

void Saves::start_swap() {
  shop_.env().locked([this]() LOCKED { has_saved_ = false; });
  --swaps_left_;
  swap_window_ = shop_.share.window();
  shop_.start(swap_, [share = shop_.share](const Attempt& attempt, Team& team) mutable {
    share.model = {};  // The rounds soon replace it.
    double news = swap_in_files(attempt, share) ? 1 : 0;
    if (news > 0)
      attempt.site.files.copy(share.store.tiles(), [&]() LOCKED { attempt.insist_on_current(); });
    team.sum({&news, 1});
    team.gather(true);  // So that the root is the last to be done.
    return Swapped{std::move(share.store), news > 0};
  });
}

// Returns whether any worker swapped anything. That takes a new version, since the snapshot of the
// latest holds on to what was replaced.
bool Saves::finish_swap() {
  Share& share = shop_.share;
  const auto [swapped, took] = shop_.finish(swap_);
  const tensor::Runs missed = std::exchange(missed_, {});
  std::array<double, 2> tiles{};
  auto& [taken, left] = tiles;
  if (swapped.has_news) {
    tensor::CellStore::Taken own{.left = share.store.tiles().size()};
    if (swap_window_ == share.window()) own = share.store.take_files_of(swapped.store, missed);
    taken = own.swapped;
    left = own.left;
    shop_.team.sum(tiles);
    if (shop_.team.is_root()) {
      spdlog::debug("putting files under {} tiles took {:.3f} s, and {} had changed meanwhile",
                    taken, to_seconds(took), left);
    }
  }
  count_old_periods(shop_.attempt, shop_.team, share);
  if (left > 0 && swaps_left_ > 0) start_swap();
  return taken > 0;
}

void Saves::await_end() {
  swap_window_.reset();
  const auto has_ended = [&] { return (!job_ || job_->done()) && (!swap_ || swap_->done()); };
  shop_.env().locked([&]() LOCKED { shop_.attempt.wait_until(kNever, has_ended); });
}

}  // namespace tidecp::engine

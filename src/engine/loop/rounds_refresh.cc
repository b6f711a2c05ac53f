// The refresh that runs beside the rounds, from its start until its model is taken over.

#include "base/parallel.h"
#include "base/spare_time.h"
#include "cp/gate.h"
#include "engine/loop/rounds.h"
#include "engine/window/retention.h"

namespace tidecp::engine {

void Rounds::start_refresh(uint64_t seed, bool in_full) {
  shed_dead_labels();
  share_.settling.append(std::exchange(share_.recent, {}));
  refreshed_ranges_ = ranges_of(*share_.placement, attempt_.self());
  unchecked_ = share_.settling;
  sweeping_ = std::make_shared<bool>(in_full);
  auto refresh = [frozen = share_, expiry = expiry_, reading = reading_, sweeping = sweeping_, seed,
                  in_full](const Attempt& attempt, Team& team) mutable {
    const cp::Context context = attempt.context(team, *frozen.placement);
    if (expiry) expiry->apply(frozen);
    const auto report = [&](cp::Reading measured) {
      attempt.env().locked([&] {
        *reading = measured;
        attempt.wake();
      });
    };
    const auto before_sweep = [&] {
      attempt.env().locked([&] {
        *sweeping = true;
        attempt.wake();
      });
    };
    const cp::Refreshed refreshed =
        expiry    ? cp::refresh_after_expiry(context, frozen.model, frozen.store.cells(),
                                             *frozen.window_start, seed)
        : in_full ? cp::full_refresh(context, frozen.model, frozen.store.cells(), seed)
                  : cp::refresh(context, frozen.model, frozen.store.cells(),
                                frozen.settling.sum(attempt.settings), seed, report, before_sweep);
    if (refreshed.model) send_ahead(attempt, team, refreshed.model->rows);
    return refreshed;
  };
  env_.locked([&] { refresh_.emplace(attempt_, ++jobs_started_, std::move(refresh)); });
}

// Large rounds need the processors, unless the gate has stopped them. But a refresh that gives way
// to them gives way to other programs too, which must not be so busy that they starve it.
void Rounds::set_refresh_priority(uint64_t round_entries) const {
  constexpr uint64_t kLargeOneIn = 32;
  constexpr double kLeastShareLeft = 0.8;
  if (thread_count() == 1) return;  // There are no helpers.
  hurry_background(processors_left() < kLeastShareLeft * thread_count() ||
                   kLargeOneIn * round_entries < attempt_.site.options.round_entries ||
                   cp::need(share_.model.summary) == cp::Need::kRefreshNow);
}

// Returns whether the gate was closed, and is now open.
bool Rounds::check_gate(cp::Check kind, uint64_t seed) {
  const auto is_closed = [&] { return cp::need(share_.model.summary) == cp::Need::kRefreshNow; };
  if (kind == cp::Check::kNone || !is_closed()) return false;
  share_.model =
      cp::check(attempt_.context(team_, *share_.placement), share_.model, share_.store.cells(),
                std::exchange(unchecked_, {}).sum(attempt_.settings), kind, seed);
  return !is_closed();
}

// It checks the new model too, or all that it missed would close the gate once it takes over.
void Rounds::replay_refresh(uint64_t seed) {
  share_.settling.append(std::exchange(share_.recent, {}));
  auto replay = [refreshed = take_refresh(), live = share_, expiry = expiry_, seed,
                 missed = std::exchange(missed_, {})](const Attempt& attempt, Team& team) mutable {
    const cp::Context context = attempt.context(team, *live.placement);
    tensor::Cells changes = missed.sum(attempt.settings);
    if (expiry) {
      changes = expiry->kept(changes);
      expiry->apply(live);
    }
    cp::Refreshed replayed = refreshed;
    replayed.model = cp::catch_up(context, refreshed, live.model, changes);
    replayed.model = cp::check(context, *replayed.model, live.store.cells(), changes,
                               cp::Check::kProbeOrLook, seed);
    replayed.watch = replayed.model->watch;
    send_ahead(attempt, team, replayed.model->rows);
    return replayed;
  };
  env_.locked([&] { refresh_.emplace(attempt_, ++jobs_started_, std::move(replay)); });
}

void Rounds::finish_refresh() {
  const cp::Refreshed refreshed = take_refresh();
  tensor::Cells missed = std::exchange(missed_, {}).sum(attempt_.settings);
  if (const auto expiry = std::exchange(expiry_, {})) {
    expiry->apply(share_);
    missed = expiry->kept(missed);
    const ChangeList recent = std::exchange(share_.recent, {});
    share_.recent.push(expiry->kept(recent.sum(attempt_.settings)));
  }
  share_.model =
      cp::catch_up(attempt_.context(team_, *share_.placement), refreshed, share_.model, missed);
  if (refreshed.model) {
    share_.adopted = refreshed_ranges_;
    adopt_new_tiles();
  }
  share_.settling = unchecked_ = {};
  env_.locked([&] {
    ++progress_.refreshes;
    progress_.has_refreshed_in_full |= refreshed.model.has_value();
  });
}

cp::Refreshed Rounds::take_refresh() {
  return locked(env_, [&] {
    cp::Refreshed result = refresh_->take(attempt_);
    progress_.refresh_time += std::exchange(refresh_, {})->took();
    return result;
  });
}

}  // namespace tidecp::engine

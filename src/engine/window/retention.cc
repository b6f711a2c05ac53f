#include "engine/window/retention.h"

#include <algorithm>
#include <ranges>

#include "base/parallel.h"
#include "cluster/ledger/refusals.h"
#include "cp/gate.h"
#include "engine/window/filing.h"

namespace tidecp::engine {
namespace {

constexpr int64_t kLeastCells = 10;
constexpr double kLeastShareOfMeanBin = 0.01;
constexpr double kLeastShareWhileFull = 0.0001;  // The mean may be that of a surge.
constexpr uint64_t kFarFutureSeconds = uint64_t{30} * 24 * 3600;

// Expiry cannot be undone, so this is well above the few seconds that one refused batch causes.
constexpr Duration kRefusedUntilFull = 10s;

// A refusal often ends with the refresh that kept the root from looking.
constexpr Duration kMostRefusedPerLook = 2s;

std::optional<Key> window_ending_at(uint64_t time, uint64_t bins, uint64_t width) {
  if (time / width < bins) return std::nullopt;
  return Key{0, (time / width - (bins - 1)) * width};
}

// What one worker knows of the times.
struct Bins {
  std::map<Key, int64_t> nonzeros;
  int64_t wall_seconds = 0;
  Key last_modelled;
};

Bins bins_of(const Share& share, int64_t wall_seconds) {
  Bins bins{share.store.nonzeros_by_time(), wall_seconds};
  for (const Key bin : model_to_keep(share).rows.all(flows::kHour).keys) {
    bins.last_modelled = std::max(bins.last_modelled, bin);
  }
  return bins;
}

// The window may start no later than this. There is no such limit if the cluster keeps no history.
std::optional<uint64_t> filed_until(const ledger::State& state) {
  if (!state.history.is_kept(state)) return std::nullopt;
  return state.history.span ? state.history.span->end : 0;
}

// Has the move wait for the history. A filing that has failed is tried again.
void follow_history(const ledger::State& state, std::optional<Key> current, WindowMove& move) {
  const std::optional<uint64_t> filed = filed_until(state);
  if (!filed) return;
  if (move.start > Key{0, *filed}) move.file_until = move.start->low;
  if (const auto& filing = state.history.filing; filing && filing->begun.end > move.file_until) {
    move.file_until = filing->begun.end;
    move.by_traffic = filing->begun.by_traffic;
  }
  move.start.reset();
  if (*filed > current.value_or(Key()).low) move.start = Key{0, *filed};
}

// Whether this attempt is new, and faults have kept several published bins from being filed.
bool is_starving(const Attempt& attempt, uint64_t file_until) LOCKED {
  const ledger::State& state = attempt.state();
  const ledger::Published& latest = *state.latest();
  return latest.attempt != attempt.number && !state.is_saved_ahead() &&
         2 * state.backlog.pending_entries < latest.figures.nonzeros &&
         file_until > filed_until(state).value_or(0) + state.seconds_in(1);
}

}  // namespace

std::optional<Key> choose_window(const std::map<Key, int64_t>& nonzeros_by_time,
                                 const WindowCheck& check, std::optional<Key> current,
                                 const flows::Schema& schema, int64_t wall_seconds) {
  const uint64_t width = std::max<uint64_t>(schema.bin_seconds(), 1);
  std::optional<Key> least;
  if (check.overdue && current) {
    least = std::min(std::optional(Key{0, current->low + width}),
                     window_ending_at(wall_seconds, check.bins, width));
  }

  const auto past = std::ranges::subrange(nonzeros_by_time.begin(),
                                          nonzeros_by_time.upper_bound({0, wall_seconds + width}));
  if (past.empty()) return least;
  double total = 0;
  for (const auto& [time, nonzeros] : past) total += nonzeros;
  const double share = check.full ? kLeastShareWhileFull : kLeastShareOfMeanBin;
  const double enough = std::max<double>(kLeastCells, share * total / std::ranges::distance(past));

  int64_t in_a_row = 0;  // The cells of this bin, and of those that follow it with no gap.
  uint64_t following = 0;
  for (const auto& [time, nonzeros] : std::views::reverse(past)) {
    in_a_row = nonzeros + (time.low + width == following ? in_a_row : 0);
    following = time.low;
    if (in_a_row >= enough) return std::max(least, window_ending_at(time.low, check.bins, width));
  }
  return least;
}

int64_t choose_clock(std::vector<int64_t> clocks, const std::map<Key, int64_t>& nonzeros_by_time) {
  std::ranges::sort(clocks);
  const int64_t earlier = clocks[(clocks.size() - 1) / 2];
  const bool precedes_all =
      !nonzeros_by_time.empty() && std::cmp_less(earlier, nonzeros_by_time.begin()->first.low);
  return precedes_all ? clocks[clocks.size() / 2] : earlier;
}

std::optional<Key> find_far_future(const std::map<Key, int64_t>& nonzeros_by_time,
                                   std::optional<Key> window_end, int64_t wall_seconds) {
  // With no traffic before the clock's time, it is rather the clock that is wrong.
  if (!window_end) return std::nullopt;
  const uint64_t now = std::max<int64_t>(wall_seconds, 0);
  const Key first{0, std::max(now, window_end->low) + kFarFutureSeconds};
  return nonzeros_by_time.lower_bound(first) == nonzeros_by_time.end() ? std::nullopt
                                                                       : std::optional(first);
}

WindowMove plan_window(const Attempt& attempt, Team& team, const WindowCheck& check,
                       const Share& share) {
  const int64_t wall_seconds =
      locked(attempt.env(), [&]() LOCKED { return attempt.env().wall_seconds(); });
  std::vector<int64_t> clocks;
  std::map<Key, int64_t> by_time;
  Key last_modelled;
  for (const Bins& part : team.gather(bins_of(share, wall_seconds))) {
    for (const auto& [time, nonzeros] : part.nonzeros) by_time[time] += nonzeros;
    clocks.push_back(part.wall_seconds);
    last_modelled = std::max(last_modelled, part.last_modelled);
  }
  if (!team.is_root()) return team.agree(WindowMove());
  const flows::Schema& schema = attempt.settings.schema;
  const int64_t clock = choose_clock(clocks, by_time);
  const auto chosen = choose_window(by_time, check, share.window_start, schema, clock);
  std::optional<Key> end = std::max(chosen, share.window_start);
  if (end) end->low += check.bins * schema.bin_seconds();
  WindowMove move{.far_future = find_far_future(by_time, end, std::ranges::max(clocks)),
                  .by_traffic = chosen == choose_window(by_time, check, {}, schema, clock)};
  if (chosen > share.window_start) move.start = chosen;
  attempt.env().locked([&]() LOCKED {
    follow_history(attempt.state(), share.window_start, move);
    move.has_unfiled_cells = move.file_until.has_value();
    // The model is kept with the bins, so those that a load has brought wait for its refresh.
    if (cp::need(share.model.summary) == cp::Need::kRefreshNow &&
        last_modelled.low < move.file_until && !is_starving(attempt, *move.file_until)) {
      move.file_until.reset();
    }
  });
  move.drops = !by_time.empty() && by_time.begin()->first < move.start;
  return team.agree(move);
}

void Expiry::apply(Share& share) {
  share.window_start = start_;
  share.store.drop_before(start_);
  share.unchecked = {};
}

// Recent changes seldom name an expired bin, so few of their runs need be rewritten.
tensor::Cells Expiry::kept(const tensor::Cells& changes) const {
  const int time = changes.modes() - 1;
  const tensor::Labels& bins = changes.labels(time);
  const auto is_kept = [&](const tensor::Block& block, size_t i) {
    return bins[block.index[time][i]] >= start_;
  };
  tensor::Runs runs = changes.runs();
  parallel_for(runs.size(), [&](size_t r, int /*slot*/) {
    const auto has_expired = [&](tensor::Index bin) { return bins[bin] < start_; };
    const tensor::Cells one(changes.values(), changes.labels(), {runs[r]});
    if (std::ranges::none_of(one.named(time), has_expired)) return;
    const tensor::Cells left = one.filter(is_kept);
    runs[r] = left.empty() ? nullptr : left.runs()[0];
  });
  return {changes.values(), changes.labels(), std::move(runs)};
}

bool WindowSchedule::watch_room(Time now) {
  const ledger::State& state = attempt_.state();
  if (!ledger::is_for_room(state.backlog.refusing)) {
    if (std::exchange(last_batch_, state.catalog.last()) != state.catalog.last()) refused_for_ = {};
    refused_at_.reset();
    return false;
  }
  refused_for_ += std::min(now - refused_at_.value_or(now), kMostRefusedPerLook);
  refused_at_ = now;
  return refused_for_ >= kRefusedUntilFull;
}

std::optional<WindowCheck> WindowSchedule::take_check(bool is_gate_closed) {
  const ledger::State& state = attempt_.state();
  const Time now = attempt_.env().now();
  const bool full = watch_room(now);
  if (state.retention.bins == 0 || state.must_open_window()) {
    last_ = {};  // So that a check follows as soon as there may be a window again.
    return std::nullopt;
  }
  const std::optional<uint64_t> filed = filed_until(state);
  if (state.latest() == nullptr || (now < next_ && filed <= filed_until_)) return std::nullopt;
  // Expiry takes a full refresh.
  if (state.backlog.refusing.ends_with(ledger::kLacksRoomToRefresh)) return std::nullopt;

  WindowCheck check{.bins = state.retention.bins, .full = full, .opens_gate = is_gate_closed};
  const Duration bin_time = std::chrono::seconds(attempt_.settings.schema.bin_seconds());
  if (!check.full) {
    overdue_at_.reset();
  } else if (!overdue_at_ || now >= *overdue_at_) {
    check.overdue = overdue_at_.has_value();
    overdue_at_ = overdue_at_.value_or(now) + bin_time;
  }
  const bool passed = newest_time_.low >= state.window_end().value_or(1);
  const bool is_unfinished =
      has_unfiled_cells_ || filed > state.latest()->figures.window_start.value_or(Key()).low;
  if (!passed && !is_unfinished && !check.overdue && check.bins == last_.bins &&
      check.full == last_.full) {
    return std::nullopt;
  }
  next_ = now + 2s;
  filed_until_ = filed.value_or(0);
  has_unfiled_cells_ = false;
  newest_time_ = {};
  return last_ = check;
}

}  // namespace tidecp::engine

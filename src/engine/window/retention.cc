#include "engine/window/retention.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/parallel.h"
#include "cluster/ledger/refusals.h"
#include "cluster/ledger/safety.h"
#include "cp/gate.h"
#include "engine/window/filing.h"
#include "engine/window/gaps.h"

namespace tidecp::engine {
namespace {

// Expiry cannot be undone, so this is well above the few seconds that one refused batch causes.
constexpr Duration kRefusedUntilFull = 10s;

// A refusal often ends with the refresh that kept the root from looking.
constexpr Duration kMostRefusedPerLook = 2s;

// A sender counts as waiting for a bin's time after a refusal, and for at least this long.
constexpr uint64_t kLeastWaitingSeconds = 10;

// What some workers know of the times.
struct Bins {
  history::CellsByTime nonzeros;
  std::set<Key> in_model;
  std::vector<int64_t> clocks;
  intake::RefusedCells refused;
  bool has_waiting_sender = false;

  void add(Bins other) {
    for (const auto& [time, count] : other.nonzeros) nonzeros[time] += count;
    in_model.merge(other.in_model);
    std::ranges::copy(other.clocks, std::back_inserter(clocks));
    refused.add(other.refused);
    has_waiting_sender |= other.has_waiting_sender;
  }

  // Whether the model has the bins before `end`, and the next, which shows that they were whole.
  bool is_modelled_until(uint64_t end) const {
    for (const auto& [time, count] : nonzeros) {
      if (!in_model.contains(time)) return false;
      if (time.low >= end) return true;
    }
    return false;
  }
};

// Collective. Only the root's result means anything.
Bins gather_bins(const Attempt& attempt, Team& team, const WindowCheck& check, const Share& share) {
  Bins mine{share.store.nonzeros_by_time()};
  for (const Key bin : model_to_keep(share).rows.all(flows::kHour).keys) mine.in_model.insert(bin);
  attempt.env().locked([&]() LOCKED {
    mine.clocks = {attempt.env().wall_seconds()};
    if (check.full) mine.refused = attempt.site.refused_cells;
    mine.has_waiting_sender = std::cmp_less_equal(
        mine.clocks[0] - mine.refused.last_wall_seconds,
        std::max<uint64_t>(attempt.settings.schema.bin_seconds(), kLeastWaitingSeconds));
  });
  const Bytes all = team.reduce(wire::encode(mine), [](const Bytes& earlier, const Bytes& later) {
    auto sum = wire::decode<Bins>(earlier);
    sum.add(wire::decode<Bins>(later));
    return wire::encode(sum);
  });
  return team.is_root() ? wire::decode<Bins>(all) : Bins();
}

Traffic traffic_of(const ledger::State& state, const WindowCheck& check, const Bins& bins,
                   std::optional<Key> window_start) {
  const uint64_t width = std::max<uint64_t>(state.seconds_in(1), 1);
  const uint64_t end = window_start ? window_start->low + check.bins * width : 0;
  ledger::HistoryView filed =
      state.history.parts.within({.first = {0, state.history.wanted_start(state)}});
  std::erase_if(filed.packs, [](const ledger::Pack& pack) { return pack.cells == 0; });
  return {.bin_seconds = width,
          .window_bins = check.bins,
          .stored_bins = std::max(check.bins, state.retention.stored_bins()),
          .modelled = bins.nonzeros,
          .refused = bins.refused.by_time(),
          .filed = std::move(filed),
          .window_end = end,
          .stored_end = state.history.span ? state.history.span->traffic_end : end,
          .founded_at = state.founding.born};
}

// The ledger has only a pack's first and last time, which hide a gap between them.
void read_contents(const Attempt& attempt, Traffic& traffic) {
  const std::vector<ledger::Pack> packs = locked(attempt.env(), [&]() LOCKED {
    const ledger::State& state = attempt.state();
    const ledger::Safety safety(state);
    std::vector<ledger::Pack> wanted = packs_to_read(traffic, state.arrivals);
    std::erase_if(wanted, [&](const ledger::Pack& pack) {
      const auto receipt = state.objects.receipts.find(pack.extent.object);
      return receipt == state.objects.receipts.end() || !safety.is_readable(receipt->second);
    });
    return wanted;
  });
  try {
    for (const ledger::Pack& pack : packs) {
      traffic.contents.emplace(pack.serial, attempt.site.archive.contents(pack)->cells);
    }
  } catch (const Error& error) {
    spdlog::warn("could not read which bins a part of the history has: {}", error.what());
  }
}

// Returns the ledger's book with the bins that are new. If it cannot take them yet, they count as
// new at each check.
ledger::ArrivalBook note_arrivals(const Attempt& attempt, const Traffic& traffic,
                                  Clocks clocks) LOCKED {
  ledger::ArrivalBook arrivals = attempt.state().arrivals;
  ledger::NoteBins note = find_new_bins(traffic, arrivals, clocks.early);
  note.clock = clocks.late;
  const bool has_dated =
      attempt.state().roster.protocol() >= kLevel9 && arrivals.date_restored(clocks.late);
  arrivals.add(note);
  if (note.has_traffic.empty() && !has_dated) return arrivals;
  try {
    attempt.site.ledger.propose(note);
  } catch (const Error& error) {
    spdlog::warn("could not record when some bins arrived: {}", error.what());
  }
  return arrivals;
}

// Whether the stripe's first row is in a bin from `start` on that the book lacks.
bool brings_new_bin(const ledger::Stripe& stripe, const ledger::ArrivalBook& arrivals,
                    uint64_t start) {
  const uint64_t bin = stripe.times.first.low;
  return bin >= start && !arrivals.bins.contains(bin);
}

// Whether a bin can be filed, and so stay stored, although no traffic has moved the window past it.
bool may_file_early(const ledger::State& state, std::optional<Key> window_start) {
  return state.founding.settings->schema.is_flows() && window_start &&
         window_start == state.latest()->figures.window_start &&
         state.refusal() != ledger::Refusal::kDisk;
}

// What lack of memory calls for. Bins that leave the window for that reason stay stored.
enum class Pressure : uint8_t {
  kNone,
  kFull,     // Bins that wait at a gap leave, one at a time.
  kOverdue,  // So do those that the clock has left behind.
};

// Where the traffic puts the window, and the history's end if that lags behind.
WindowMove follow_traffic(const Traffic& traffic, const ledger::ArrivalBook& arrivals,
                          int64_t clock, std::optional<Key> current, bool history_may_lag,
                          Pressure pressure) {
  const SpanEnd window = choose_end(traffic, Span::kWindow, arrivals, clock);
  const SpanEnd stored = choose_end(traffic, Span::kStored, arrivals, clock);
  std::optional<Key> start = window_before(traffic, window.allowed);
  if (!history_may_lag) start = std::min(start, window_before(traffic, stored.allowed));
  if (start <= current && pressure != Pressure::kNone && window.is_held()) {
    start = std::min(window_before(traffic, window.wanted),
                     std::optional(start_after_oldest_bin(traffic, *current)));
  }
  if (start <= current && pressure == Pressure::kOverdue) {
    start = overdue_window(traffic, *current, clock, stored.wanted);
  }
  WindowMove move{.needs_another_check = window.is_held() || stored.is_held()};
  if (start > current) move.start = start;
  start = std::max(start, current);
  if (start && stored.allowed < start->low + traffic.window_bins * traffic.bin_seconds) {
    move.stored_end = stored.allowed;
  }
  if (window.is_held() && arrivals.released_before != 0) {
    const uint64_t released = arrivals.released_before / traffic.bin_seconds;
    move.released_end =
        std::min(stored.allowed, (released + traffic.stored_bins) * traffic.bin_seconds);
  }
  return move;
}

// Where the stored bins end once the window ends there.
uint64_t stored_end_at(uint64_t window_end, const WindowMove& move) {
  return std::max(std::min(move.stored_end.value_or(window_end), window_end), move.released_end);
}

// Whether the ledger agrees that the bins before `plan.start` may go. It does not if a batch that
// the workers have yet to count may have brought one of them.
bool is_approved(const Attempt& attempt, const ledger::PlanExpiry& plan) LOCKED {
  const ledger::State& state = attempt.state();
  if (state.roster.protocol() < kLevel9) return true;
  const ledger::ExpiryBook& book = state.expiry;
  const uint64_t start = state.dropped_before(state.next_version());
  const bool is_news = std::max(plan.start, start) != std::max(book.approved_start, start) ||
                       book.closed_before > std::max(plan.start, start);
  try {
    if (is_news) attempt.site.ledger.propose(plan);
  } catch (const Error& error) {
    spdlog::warn("could not record which bins are due to expire: {}", error.what());
  }
  return plan.start <= book.decided_start(state);
}

// Moves the history's end where no filing does. Returns whether it was behind.
bool catch_history_up(const Attempt& attempt, uint64_t end) LOCKED {
  const auto& span = attempt.state().history.span;
  if (!span || end <= span->traffic_end) return false;
  try {
    attempt.site.ledger.propose(ledger::EndHistory{end});
  } catch (const Error& error) {
    spdlog::warn("could not let the history expire: {}", error.what());
  }
  return true;
}

bool history_lags(const ledger::State& state, uint64_t window_end) {
  const auto& span = state.history.span;
  return span && span->traffic_end < window_end;
}

// The window may start no later than this. There is no such limit if the cluster keeps no history.
std::optional<uint64_t> filed_until(const ledger::State& state) {
  if (!state.history.is_kept(state)) return std::nullopt;
  return state.history.span ? state.history.span->end : 0;
}

// Has the move wait for the history. A filing that has failed is tried again.
void follow_history(const ledger::State& state, std::optional<Key> current, WindowMove& move) {
  std::optional<uint64_t> filed = filed_until(state);
  if (!filed && move.stored_end) filed = 0;
  if (!filed) return;
  if (move.start > Key{0, *filed}) move.file_until = move.start->low;
  if (const auto& filing = state.history.filing; filing && filing->begun.end > move.file_until) {
    move.file_until = filing->begun.end;
    // Its first try has moved the history's end as far as its traffic allowed.
    if (!move.stored_end) move.stored_end = state.history.span->traffic_end;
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

WindowMove plan_window(const Attempt& attempt, Team& team, const WindowCheck& check,
                       const Share& share) {
  const Bins bins = gather_bins(attempt, team, check, share);
  if (!team.is_root()) return team.agree(WindowMove());
  const size_t voters =
      locked(attempt.env(), [&]() LOCKED { return attempt.state().roster.voters().size(); });
  const Clocks clocks = choose_clocks(bins.clocks, voters, bins.nonzeros);
  auto [traffic, retention, history_may_lag, pressure] = locked(attempt.env(), [&]() LOCKED {
    const ledger::State& state = attempt.state();
    const Pressure if_full =
        check.overdue && bins.has_waiting_sender ? Pressure::kOverdue : Pressure::kFull;
    return std::tuple(
        traffic_of(state, check, bins, share.window_start), state.retention.setting(),
        state.history.is_kept(state),
        check.full && may_file_early(state, share.window_start) ? if_full : Pressure::kNone);
  });
  read_contents(attempt, traffic);
  const ledger::ArrivalBook arrivals =
      locked(attempt.env(), [&]() LOCKED { return note_arrivals(attempt, traffic, clocks); });
  WindowMove move = follow_traffic(traffic, arrivals, clocks.early, share.window_start,
                                   history_may_lag, pressure);
  std::optional<Key> end = std::max(move.start, share.window_start);
  if (end) end->low += check.bins * traffic.bin_seconds;
  const uint64_t stored_start =
      start_of(traffic, stored_end_at(end.value_or(Key()).low, move), traffic.stored_bins);
  const ledger::PlanExpiry plan{attempt.number, retention, share.through, stored_start};
  if (!locked(attempt.env(), [&]() LOCKED { return is_approved(attempt, plan); })) {
    return team.agree(WindowMove{.needs_another_check = true});
  }
  move.far_future = find_far_future(bins.nonzeros, end, std::ranges::max(bins.clocks));
  // Later bins have less to outweigh once some cells have left, or late rows have been summed.
  move.needs_another_check |= (move.start || !traffic.filed.late.empty()) &&
                              bins.nonzeros.lower_bound(end.value_or(Key())) != bins.nonzeros.end();
  // Late rows' bins can be noted only once they are in packs.
  move.needs_another_check |= std::ranges::any_of(traffic.filed.late, [&](const auto& late) {
    return brings_new_bin(late.stripe, arrivals, stored_start);
  });
  attempt.env().locked([&]() LOCKED {
    move.needs_another_check |= attempt.state().arrivals.bins.size() < arrivals.bins.size();
    // The later bins then have less to outweigh too.
    move.needs_another_check |= catch_history_up(attempt, stored_end_at(traffic.window_end, move));
    // The history's end follows the window's only at a check after the move.
    move.needs_another_check |= history_lags(attempt.state(), end.value_or(Key()).low);
    follow_history(attempt.state(), share.window_start, move);
    if (!move.file_until) return;
    move.needs_another_check = true;
    // The model is kept with the bins, so those that a load has brought wait for its refresh.
    if (cp::need(share.model.summary) == cp::Need::kRefreshNow &&
        !bins.is_modelled_until(*move.file_until) && !is_starving(attempt, *move.file_until)) {
      move.file_until.reset();
    }
  });
  move.drops = !bins.nonzeros.empty() && bins.nonzeros.begin()->first < move.start;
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
  if (!ledger::is_for_room(state.refusal())) {
    if (std::exchange(last_batch_, state.catalog.last()) != state.catalog.last()) refused_for_ = {};
    refused_at_.reset();
    return false;
  }
  refused_for_ += std::min(now - refused_at_.value_or(now), kMostRefusedPerLook);
  refused_at_ = now;
  return refused_for_ >= kRefusedUntilFull;
}

std::optional<WindowCheck> WindowSchedule::take_check(bool is_gate_closed,
                                                      ledger::StripeNumber stored_through) {
  const ledger::State& state = attempt_.state();
  const Time now = attempt_.env().now();
  const bool full = watch_room(now);
  if (state.retention.bins == 0 || state.must_open_window()) {
    last_retention_ = {};  // So that a check follows as soon as there may be a window again.
    return std::nullopt;
  }
  // A bin's wait at a gap begins with the check that notes it.
  for (seen_through_ = std::max(seen_through_, state.catalog.saved_through);
       seen_through_ < stored_through; ++seen_through_) {
    is_called_for_ |= brings_new_bin(state.catalog.stripe(seen_through_ + 1), state.arrivals,
                                     state.expiry.decided_start(state));
  }
  const std::optional<uint64_t> filed = filed_until(state);
  if (state.latest() == nullptr || (now < next_ && filed <= filed_until_)) return std::nullopt;
  // Expiry takes a full refresh.
  if (state.refusal() == ledger::Refusal::kMemoryForRefresh) return std::nullopt;

  WindowCheck check{.bins = state.retention.bins, .full = full, .opens_gate = is_gate_closed};
  const Duration bin_time = std::chrono::seconds(attempt_.settings.schema.bin_seconds());
  if (!check.full) {
    overdue_at_.reset();
  } else if (!overdue_at_ || now >= *overdue_at_) {
    check.overdue = overdue_at_.has_value();
    overdue_at_ = overdue_at_.value_or(now) + bin_time;
  }
  const ledger::Retain retention = state.retention.setting();
  const bool passed = newest_time_.low >= state.window_end().value_or(1);
  const bool is_unfinished =
      is_called_for_ || filed > state.latest()->figures.window_start.value_or(Key()).low;
  if (!passed && !is_unfinished && !check.full && retention == last_retention_) return std::nullopt;
  next_ = now + 2s;
  filed_until_ = filed.value_or(0);
  is_called_for_ = false;
  newest_time_ = {};
  last_retention_ = retention;
  return check;
}

}  // namespace tidecp::engine

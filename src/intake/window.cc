#include "intake/window.h"

#include "intake/policy.h"

namespace tidecp::intake {
namespace {

constexpr Duration kChangePatience = 15s;
constexpr Duration kPeerPatience = 3s;
constexpr size_t kMostClocksAsked = 4;

struct AskClock {
  static constexpr net::MessageKind kKind = 90;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = int64_t;
};

uint64_t entries_before(const TimeCounts& times, uint64_t start) {
  uint64_t entries = 0;
  for (auto bin = times.begin(); bin != times.end() && bin->first < start; ++bin) {
    entries += bin->second;
  }
  return entries;
}

}  // namespace

Window::Window(net::Rpc& rpc, ledger::Ledger& ledger, uint64_t retain_seconds,
               uint64_t history_seconds)
    : rpc_(rpc),
      ledger_(ledger),
      state_(ledger.state()),
      retain_seconds_(retain_seconds),
      history_seconds_(history_seconds) {
  rpc.serve<AskClock>([this](NodeId, AskClock) { return rpc_.env().wall_seconds(); });
}

bool Window::matters() const {
  return retain_seconds_ != 0 || state_.retention.bins != 0 ||
         !state_.retention.former_starts.empty() ||
         (state_.latest() != nullptr && state_.latest()->figures.window_start);
}

std::optional<uint64_t> Window::horizon(const TimeCounts& times) {
  Env& env = rpc_.env();
  const auto is_ahead = [&] {
    return !times.empty() && times.rbegin()->first > horizon_at(env.wall_seconds());
  };
  const auto is_settled = [&] {
    const bool is_late = would_drop(times);
    return !(is_late && is_about_to_store_more()) &&
           !((is_late || is_ahead()) && is_about_to_grow());
  };
  await_change(is_settled);
  if (!is_ahead()) return std::nullopt;

  // The members of a new cluster may be about to agree.
  ledger_.wait_until(env.now() + kPeerPatience,
                     [&] { return state_.retention.bins != 0 || state_.latest() != nullptr; });
  if (state_.retention.bins == 0) return std::nullopt;
  return horizon_at(latest_clock());
}

void Window::await_change(absl::FunctionRef<bool()> is_settled) {
  if (!ledger_.wait_until(rpc_.env().now() + kChangePatience, is_settled)) {
    throw Error(Code::kUnavailable,
                "retention has changed, and the cluster cannot store rows outside the old window "
                "until it has saved the tensor");
  }
}

Window::Late Window::count_late(const TimeCounts& times, Version version) {
  // The node that wrote the batch may know of later windows than this one.
  if (!times.empty() && state_.next_version() < version) ledger_.confirm();
  await_change([&] {
    return !is_about_to_store_more() || version <= state_.latest_version() || !would_drop(times);
  });
  const auto is_in_doubt = [&](const auto& bin) {
    return state_.expiry.is_in_doubt(state_, bin.first);
  };
  if (!ledger_.wait_until(rpc_.env().now() + kChangePatience,
                          [&] { return std::ranges::none_of(times, is_in_doubt); })) {
    throw Error(Code::kUnavailable, "the batch has rows of hours that are just expiring");
  }
  return {entries_before(times, state_.unmodelled_before(version)),
          entries_before(times, state_.dropped_before(version))};
}

bool Window::would_drop(const TimeCounts& times) const {
  return entries_before(times, state_.dropped_before(~Version{0})) > 0;
}

// Whether retention has been lengthened, and the latest version is still that of the shorter one.
bool Window::is_about_to_store_more() const {
  const ledger::HistoryBook& history = state_.history;
  if (history.span) return history.wanted_start(state_) < history.span->start;
  return state_.must_open_window() || history.is_kept(state_);
}

// The leader lengthens retention as soon as it has heard from this node.
bool Window::is_about_to_grow() const {
  const uint64_t seconds = std::max(retain_seconds_, history_seconds_);
  return ledger::keeps_more(state_.founding.settings->bins_in(seconds),
                            state_.retention.stored_bins());
}

// A row dated later would stay until its day came. The window counts too, so that real traffic is
// kept even if all clocks were reset.
uint64_t Window::horizon_at(int64_t wall_seconds) const {
  const uint64_t now = std::max<int64_t>(wall_seconds, 0);
  return std::max(now, state_.window_end().value_or(0)) + kPolicy.most_seconds_ahead;
}

// Among this node's clock, and those of the first half to answer of a few workers.
int64_t Window::latest_clock() {
  int64_t latest = rpc_.env().wall_seconds();
  net::Calls<AskClock> calls(rpc_);
  for (const auto& [node, member] : state_.roster.members) {
    if (node == rpc_.self() || (state_.work.attempt != 0 && !state_.is_worker(node))) continue;
    if (calls.outstanding() < kMostClocksAsked) calls.add(node, {});
  }
  const Time deadline = rpc_.env().now() + kPeerPatience;
  for (size_t wanted = (calls.outstanding() + 1) / 2; wanted > 0;) {
    const auto answer = calls.next(deadline);
    if (!answer) throw Error(Code::kUnavailable, "too few other nodes tell this one the time");
    if (!answer->reply) continue;
    latest = std::max(latest, *answer->reply);
    --wanted;
  }
  return latest;
}

}  // namespace tidecp::intake

#include "intake/window.h"

#include "intake/policy.h"

namespace tidecp::intake {
namespace {

constexpr Duration kChangePatience = 15s;
constexpr Duration kPeerPatience = 3s;
constexpr Duration kClockLife = 60s;

struct AskClock {
  static constexpr net::MessageKind kKind = 90;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = int64_t;

  wire::Added<bool> of_majority;  // Otherwise it is the node's own.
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
  rpc.serve<AskClock>([this](NodeId, AskClock ask) {
    return ask.of_majority.value ? majority_clock() : rpc_.env().wall_seconds();
  });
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

// The leader asks for all, so that a misdated feed does not have every node call every other.
int64_t Window::latest_clock() {
  const std::optional<NodeId> leader = ledger_.consensus().leader();
  if (!leader || leader == rpc_.self() || state_.roster.protocol() < kLevel9) {
    return majority_clock();
  }
  const int64_t theirs = rpc_.call(*leader, AskClock{{true}}, 2 * kPeerPatience);
  return std::max(theirs, rpc_.env().wall_seconds());
}

// The latest among a majority of the voters, of which one at least is right.
int64_t Window::majority_clock() {
  Env& env = rpc_.env();
  if (reading_ && env.now() < reading_->at + kClockLife) {
    return std::max(reading_->seconds + (env.now() - reading_->at) / 1s, env.wall_seconds());
  }
  const fragments::NodeSet voters = state_.roster.voters();
  size_t wanted = voters.size() / 2 + (voters.contains(rpc_.self()) ? 0 : 1);
  int64_t latest = env.wall_seconds();
  net::Calls<AskClock> calls(rpc_);
  for (const NodeId node : std::views::keys(state_.roster.members)) {
    if (voters.contains(node) && node != rpc_.self()) calls.add(node, {});
  }
  for (const Time deadline = env.now() + kPeerPatience; wanted > 0;) {
    const auto answer = calls.next(deadline);
    if (!answer) throw Error(Code::kUnavailable, "too few other nodes tell this one the time");
    if (!answer->reply) continue;
    latest = std::max(latest, *answer->reply);
    --wanted;
  }
  reading_ = {latest, env.now()};
  return latest;
}

}  // namespace tidecp::intake

#include "cluster/leader/suspicion.h"

#include <spdlog/spdlog.h>

namespace tidecp::leader {
namespace {

constexpr Duration kMemory = 60s;
constexpr Duration kFirstBar = 15s;
constexpr int kRebuildingsInABar = 5;
constexpr Duration kLongestBar = 1h;
constexpr int kMostDoublings = 5;
constexpr int kSuspectBlame = 3;
constexpr int kAccuserBlame = 2;

// A slow node works this many times as long as the median, and makes rounds take long enough to
// matter. More than twice the usual entries excuse much more work, but not any amount.
constexpr double kSlowRatio = 4;
constexpr Duration kSlowRound = 1s;

constexpr int kWindowsToBar = 5;  // Slow ones, in a row.

// On real machines the median worker computes for a fifth to a half of a load, and waits otherwise.
constexpr int kMostTimePerWork = 8;

// In a large cluster a few writers route every entry, which is work and not slowness.
constexpr uint64_t kRoutedPerApplied = 5;
constexpr int kStallSilences = 6;
constexpr size_t kMostTilesPerPeerTile = 3;
constexpr int kOftenLate = health::kProbeWindow / 2;
constexpr int kSometimesLate = health::kProbeWindow / 4;

// A bar that comes so long after the last begins a new row.
Duration life_of_row(Duration first_bar) { return 10 * std::max(kMemory, first_bar); }

// For any node, how far its count is above twice that of the median voter.
auto excess_of(int Report::* count, const Reports& reports, const fragments::NodeSet& voters) {
  const auto count_of = [count, &reports](NodeId node) {
    const auto report = reports.find(node);
    return report == reports.end() ? 0 : report->second.*count;
  };
  std::vector<int> counts;
  for (const NodeId voter : voters.list()) counts.push_back(count_of(voter));
  const int usual = counts.empty() ? 0 : median(counts);
  return [=](NodeId node) { return count_of(node) - 2 * usual; };
}

// The worker that has worked longest between two sets of reports, and how long is usual.
// Those with far fewer tiles, such as spared or new ones, say nothing of what is usual for it.
struct Lead {
  NodeId node = 0;
  Duration most{};
  Duration usual{};
};

Lead find_lead(const Reports& earlier, const Reports& later, std::span<const NodeId> workers,
               const TileCounts& tiles) {
  std::vector<std::pair<Duration, NodeId>> worked;
  for (const NodeId node : workers) {
    const auto before = earlier.find(node);
    const auto after = later.find(node);
    if (before != earlier.end() && after != later.end()) {
      worked.emplace_back(after->second.team_work_time - before->second.team_work_time, node);
    }
  }
  if (worked.empty()) return {};
  std::ranges::sort(worked, std::greater());
  const auto tiles_of = [&](NodeId node) { return tiles.contains(node) ? tiles.at(node) : 0; };
  const size_t of_lead = tiles_of(worked[0].second);
  std::erase_if(worked, [&](const auto& one) {
    return kMostTilesPerPeerTile * tiles_of(one.second) < of_lead;
  });
  const auto [usual, peer] = worked[std::min<size_t>(2, worked.size() / 2)];
  // Some of a root's work is not held against it. But without that, it would seem idle as a peer.
  const Duration as_root =
      later.at(peer).root_work_time.value - earlier.at(peer).root_work_time.value;
  return {worked[0].second, worked[0].first, usual + as_root};
}

}  // namespace

Duration rebuilding_time(const ledger::State& state, NodeId node) {
  const ledger::Published* latest = state.latest();
  if (latest == nullptr) return repeating_time(state);
  return repeating_time(state) +
         kRebuildingPerCell *
             static_cast<int64_t>(latest->figures.nonzeros / latest->placement->size() *
                                  state.tiles_of(node));
}

TileCounts count_tiles(const ledger::State& state) {
  TileCounts tiles;
  if (const ledger::Published* latest = state.latest()) {
    const partition::Placement& placement = *latest->placement;
    for (size_t tile = 0; tile < placement.size(); ++tile) ++tiles[placement.owner(tile)];
  } else {
    for (const NodeId node : *state.work.workers) tiles[node] = 1;
  }
  for (const NodeId node : state.work.spared.list()) tiles.erase(node);
  return tiles;
}

fragments::NodeSet find_lossy(const Reports& reports, const fragments::NodeSet& voters,
                              std::span<const NodeId> workers) {
  const auto excess = excess_of(&Report::loss, reports, voters);
  const bool certain =
      std::ranges::any_of(workers, [&](NodeId node) { return excess(node) >= health::kHeavyLoss; });
  fragments::NodeSet lossy;
  for (const auto& [node, report] : reports) {
    if (excess(node) >= health::kSomeLoss &&
        (certain || !std::ranges::binary_search(workers, node))) {
      lossy.insert(node);
    }
  }
  return lossy;
}

fragments::NodeSet find_starved(const Reports& reports, const fragments::NodeSet& voters,
                                std::span<const NodeId> workers) {
  const auto excess = excess_of(&Report::lateness, reports, voters);
  fragments::NodeSet starved;
  for (const auto& [node, report] : reports) {
    if (excess(node) >= (std::ranges::binary_search(workers, node) ? kOftenLate : kSometimesLate)) {
      starved.insert(node);
    }
  }
  return starved;
}

void OwnBars::note(const Bar& bar, Time now) {
  number_ = bar.number;
  barred_until_ = now + bar.left;
  row_ends_at_ =
      barred_until_ + life_of_row(bar.left / (1 << std::clamp(bar.number - 1, 0, kMostDoublings)));
}

Bar OwnBars::report(Time now) const {
  return {std::max(barred_until_, now) - now, now < row_ends_at_ ? number_ : 0};
}

Time Suspicion::barred_until(NodeId node) const {
  const auto history = nodes_.find(node);
  return history == nodes_.end() ? Time() : history->second.barred_until;
}

bool Suspicion::weigh_accusations(std::span<const std::pair<NodeId, NodeId>> accusations,
                                  Time now) {
  std::map<NodeId, int> blame;
  for (const auto& [accuser, suspect] : accusations) {
    blame[suspect] += kSuspectBlame;
    blame[accuser] += kAccuserBlame;
  }
  // A node that takes part although it is barred is needed, so another must go first.
  const auto rank = [&](NodeId node) {
    return std::pair(barred_until(node) <= now, nodes_[node].blame);
  };
  std::optional<NodeId> worst;
  for (const auto& [node, added] : blame) {
    History& history = nodes_[node];
    if (now - std::max(history.blamed_at, history.barred_until) > kMemory) history.blame = 0;
    history.blame += added;
    history.blamed_at = now;
    if (!worst || rank(node) > rank(*worst)) worst = node;
  }
  if (!worst || nodes_[*worst].blame <= kSuspectBlame + kAccuserBlame) return false;
  bar(*worst, "cannot exchange messages with other nodes", now);
  return true;
}

void Suspicion::watch_pace(const Reports& reports, std::span<const NodeId> workers,
                           uint64_t committed, Duration awaited, Time now) {
  if (now - window_start_ < 2 * silence_limit(workers.size())) return;
  std::vector<NodeId> seen;
  std::vector<Duration> busy;
  std::vector<Duration> worked;
  std::vector<uint64_t> entries;
  std::vector<uint64_t> rounds;
  for (const NodeId node : workers) {
    const auto report = reports.find(node);
    if (report == reports.end()) continue;
    const Report before = std::exchange(nodes_[node].at_window_start, report->second);
    if (before.boot != report->second.boot) continue;
    seen.push_back(node);
    busy.push_back(report->second.busy_time - before.busy_time);
    worked.push_back(report->second.team_work_time - before.team_work_time);
    const uint64_t routed = report->second.entries_routed - before.entries_routed;
    entries.push_back(report->second.entries_applied - before.entries_applied +
                      routed / kRoutedPerApplied);
    rounds.push_back(std::max<uint64_t>(report->second.rounds - before.rounds, 1));
  }
  const Duration window = now - window_start_;
  const Duration lost = window - kMostTimePerWork * (seen.empty() ? 0s : median(worked));
  is_getting_on_ = lost <= 0s;
  held_up_ = std::clamp(held_up_ + lost, Duration(), awaited);
  if (!seen.empty()) {
    const Duration usual_busy = median(busy);
    const uint64_t usual_entries = median(entries);
    for (size_t i = 0; i < seen.size(); ++i) {
      const bool lags = reports.at(seen[i]).applied_index < committed_at_window_start_;
      const double load = static_cast<double>(entries[i]) / std::max<uint64_t>(usual_entries, 1);
      const bool slow = busy[i] > kSlowRatio * std::pow(std::max(load - 1, 1.0), 2) * usual_busy &&
                        busy[i] > rounds[i] * kSlowRound;
      if ((lags || slow) && (!is_getting_on_ || awaited < window)) {
        note_slow_window(seen[i], window, now);
      } else if (busy[i] > 0s) {
        // A round longer than a window shows only in the window in which it ends.
        nodes_[seen[i]].slow_windows = 0;
      }
    }
  }
  window_start_ = now;
  committed_at_window_start_ = committed;
}

void Suspicion::note_slow_window(NodeId node, Duration window, Time now) {
  const int windows = ++nodes_[node].slow_windows;
  if (windows >= kWindowsToBar && windows * window > rebuilding_time_(node)) {
    bar(node, "is much slower than the others", now);
  }
}

// Recoveries and refreshes are uneven, so only a node that nearly alone has work counts as slow.
void Suspicion::watch_stall(const Reports& reports, std::span<const NodeId> workers,
                            absl::FunctionRef<TileCounts()> count, bool stalled, Time now) {
  if (!stalled) return stall_.reset();
  if (!stall_) stall_ = {reports, now, reports};
  if (stall_->at_start.size() < reports.size()) {  // A new leader had not heard from all.
    stall_->at_start.insert(reports.begin(), reports.end());
    stall_->at_window_start.insert(reports.begin(), reports.end());
  }
  const Duration length = now - stall_->window_start;
  // Barring starts the work again. Should that be a mistake, the next try gets twice as long.
  const int doublings = now - stall_barred_at_ > 10 * kMemory ? 0 : stall_doublings_;
  const Duration silence = silence_limit(workers.size());
  if (length < silence) return;
  const bool is_overdue = length >= kStallSilences * silence * (1 << doublings);

  const TileCounts tiles = count();
  const auto [node, most, usual] = find_lead(stall_->at_window_start, reports, workers, tiles);
  if (is_overdue) stall_ = {std::move(stall_->at_start), now, reports};
  if (most <= length / 4 || most <= kSlowRatio * usual) return;
  // Only work shows whether a barred node has recovered, so its return is watched closely.
  const Time returned_at = barred_until(node);
  const bool relapsed = returned_at != Time() && returned_at < now && now < returned_at + kMemory;
  if (!is_overdue && !relapsed) return;
  // The others would do again all that they have done since the last version.
  const Lead whole = find_lead(stall_->at_start, reports, workers, tiles);
  const Duration lost = held_up(whole.most - whole.usual, now);
  if (whole.node != node || lost <= whole.usual + rebuilding_time_(node)) return;
  bar(node, "keeps all others waiting", now);
  if (relapsed) return;
  stall_barred_at_ = now;
  stall_doublings_ = doublings + 1;
}

// The node's figure has aged on its way there and back, so a small difference means nothing.
std::optional<Bar> Suspicion::compare_bars(NodeId node, const Bar& reported, Time now) {
  const Duration known = std::max(barred_until(node), now) - now;
  constexpr Duration kSlack = kFirstBar / 2;
  nodes_[node].reported_bars = reported.number;
  if (known > reported.left + kSlack) return Bar{known, nodes_[node].bars};
  if (known == 0s && reported.left > (reported.number == nodes_[node].bars ? kSlack : 0s)) {
    nodes_[node].barred_until = now + std::min(reported.left, kLongestBar);
    nodes_[node].bars = reported.number;
  }
  return std::nullopt;
}

Duration Suspicion::bar(NodeId node, std::string_view cause, Time now) {
  History& history = nodes_[node];
  const Duration first = kFirstBar + kRebuildingsInABar * rebuilding_time_(node);
  if (now - history.barred_until > life_of_row(first)) history.bars = 0;
  history.bars = std::max(history.bars, history.reported_bars);
  const Duration length =
      std::min(first * (1 << std::min(history.bars++, kMostDoublings)), kLongestBar);
  history.barred_until = now + length;
  history.slow_windows = 0;
  spdlog::warn("node {} {}, so it gets no tiles for {:.0f} s", node, cause, to_seconds(length));
  return length;
}

}  // namespace tidecp::leader

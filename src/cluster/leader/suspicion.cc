#include "cluster/leader/suspicion.h"

#include <spdlog/spdlog.h>

namespace tidecp::leader {
namespace {

constexpr Duration kMemory = 60s;
constexpr Duration kFirstBar = 15s;
constexpr int kMostDoublings = 5;
constexpr int kSuspectBlame = 3;
constexpr int kAccuserBlame = 2;

// A slow node works this many times as long as the median on no more than twice the entries, and
// makes rounds take long enough to matter.
constexpr double kSlowRatio = 4;
constexpr Duration kSlowRound = 1s;

// After so many slow windows in a row a node sheds tiles, and then is barred. One that keeps pace
// only while it has few tiles would shed and be filled by turns, so it is barred as well.
constexpr int kWindowsToShed = 2;
constexpr int kWindowsToBar = 5;
constexpr int kSheddingsToBar = 3;

// In a large cluster a few writers route every entry, which is work and not slowness.
constexpr uint64_t kRoutedPerApplied = 5;
constexpr int kStallSilences = 6;
constexpr int kOftenLate = kProbeWindow / 2;
constexpr int kSometimesLate = kProbeWindow / 4;

template <class T>
T median(std::vector<T> values) {
  std::ranges::nth_element(values, values.begin() + (values.size() - 1) / 2);
  return values[(values.size() - 1) / 2];
}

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

}  // namespace

fragments::NodeSet find_lossy(const Reports& reports, const fragments::NodeSet& voters,
                              std::span<const NodeId> workers) {
  const auto excess = excess_of(&Report::loss, reports, voters);
  const bool certain =
      std::ranges::any_of(workers, [&](NodeId node) { return excess(node) >= kHeavyLoss; });
  fragments::NodeSet lossy;
  for (const auto& [node, report] : reports) {
    if (excess(node) >= kSomeLoss && (certain || !std::ranges::binary_search(workers, node))) {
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

Time Suspicion::barred_until(NodeId node) const {
  const auto history = nodes_.find(node);
  return history == nodes_.end() ? Time() : history->second.barred_until;
}

bool Suspicion::should_shed(NodeId node) const {
  const auto history = nodes_.find(node);
  return history != nodes_.end() && history->second.slow_windows >= kWindowsToShed;
}

void Suspicion::weigh_accusations(std::span<const std::pair<NodeId, NodeId>> accusations,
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
  if (worst && nodes_[*worst].blame > kSuspectBlame + kAccuserBlame) {
    bar(*worst, "cannot exchange messages with other nodes", now);
  }
}

void Suspicion::watch_pace(const Reports& reports, std::span<const NodeId> workers,
                           uint64_t committed, Time now) {
  if (now - window_start_ < 2 * silence_limit(workers.size())) return;
  std::vector<NodeId> seen;
  std::vector<Duration> busy;
  std::vector<uint64_t> entries;
  std::vector<uint64_t> rounds;
  for (const NodeId node : workers) {
    const auto report = reports.find(node);
    if (report == reports.end()) continue;
    const Report before = std::exchange(nodes_[node].at_window_start, report->second);
    if (before.boot != report->second.boot) continue;
    seen.push_back(node);
    busy.push_back(report->second.busy_time - before.busy_time);
    const uint64_t routed = report->second.entries_routed - before.entries_routed;
    entries.push_back(report->second.entries_applied - before.entries_applied +
                      routed / kRoutedPerApplied);
    rounds.push_back(std::max<uint64_t>(report->second.rounds - before.rounds, 1));
  }
  if (!seen.empty()) {
    const Duration usual_busy = median(busy);
    const uint64_t usual_entries = median(entries);
    for (size_t i = 0; i < seen.size(); ++i) {
      const bool lags = reports.at(seen[i]).applied_index < committed_at_window_start_;
      const bool slow = busy[i] > kSlowRatio * usual_busy && busy[i] > rounds[i] * kSlowRound &&
                        entries[i] <= 2 * usual_entries;
      if (lags || slow) {
        note_slow_window(seen[i], now);
      } else if (busy[i] > 0s || should_shed(seen[i])) {
        // A round longer than a window shows only in the window in which it ends. But a cluster
        // that has become idle must not go on draining the node.
        nodes_[seen[i]].slow_windows = 0;
      }
    }
  }
  window_start_ = now;
  committed_at_window_start_ = committed;
}

void Suspicion::note_slow_window(NodeId node, Time now) {
  History& history = nodes_[node];
  if (++history.slow_windows == kWindowsToShed) {
    if (now - std::exchange(history.shed_at, now) > 10 * kMemory) history.sheddings = 0;
    ++history.sheddings;
  }
  if (history.slow_windows >= kWindowsToBar ||
      (should_shed(node) && history.sheddings >= kSheddingsToBar)) {
    bar(node, "is much slower than the others", now);
  }
}

// Recoveries and refreshes are uneven, so only a node that nearly alone has work counts as slow.
void Suspicion::watch_stall(const Reports& reports, std::span<const NodeId> workers, bool stalled,
                            Time now) {
  if (!stalled) return stall_.reset();
  if (!stall_) stall_ = {now, reports};
  const Duration length = now - stall_->since;
  // Barring starts the work again. Should that be a mistake, the next try gets twice as long.
  const int doublings = now - stall_barred_at_ > 10 * kMemory ? 0 : stall_doublings_;
  const Duration silence = silence_limit(workers.size());
  if (length < silence) return;
  const bool is_overdue = length >= kStallSilences * silence * (1 << doublings);

  std::vector<std::pair<Duration, NodeId>> worked;
  for (const NodeId node : workers) {
    const auto before = stall_->reports.find(node);
    const auto after = reports.find(node);
    if (before != stall_->reports.end() && after != reports.end()) {
      worked.emplace_back(after->second.team_work_time - before->second.team_work_time, node);
    }
  }
  if (is_overdue) stall_.reset();
  if (worked.empty()) return;
  std::ranges::sort(worked, std::greater());
  const auto [most, node] = worked.front();
  const Duration usual = worked[std::min<size_t>(2, worked.size() / 2)].first;
  if (most <= length / 4 || most <= kSlowRatio * usual) return;
  // Only work shows whether a barred node has recovered, so its return is watched closely.
  const Time returned_at = barred_until(node);
  const bool relapsed = returned_at != Time() && returned_at < now && now < returned_at + kMemory;
  if (!is_overdue && !relapsed) return;
  bar(node, "keeps all others waiting", now);
  if (relapsed) return;
  stall_barred_at_ = now;
  stall_doublings_ = doublings + 1;
}

void Suspicion::bar(NodeId node, std::string_view cause, Time now) {
  History& history = nodes_[node];
  if (now - history.barred_until > 10 * kMemory) history.bars = 0;
  const Duration length = kFirstBar * (1 << std::min(history.bars++, kMostDoublings));
  history.barred_until = now + length;
  history.slow_windows = 0;
  spdlog::warn("node {} {}, so it gets no tiles for {:.0f} s", node, cause, to_seconds(length));
}

}  // namespace tidecp::leader

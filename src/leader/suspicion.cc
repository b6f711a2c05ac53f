#include "leader/suspicion.h"

#include <spdlog/spdlog.h>

namespace tidecp::leader {
namespace {

constexpr Duration kMemory = 60s;
constexpr Duration kFirstBar = 15s;
constexpr int kMostDoublings = 5;

// A slow node works this many times as long as the median on no more than twice the entries, and
// makes rounds take long enough to matter.
constexpr double kSlowRatio = 4;
constexpr Duration kSlowRound = 1s;

template <class T>
T median(std::vector<T> values) {
  std::ranges::nth_element(values, values.begin() + (values.size() - 1) / 2);
  return values[(values.size() - 1) / 2];
}

}  // namespace

bool Suspicion::is_barred(NodeId node, Time now) const {
  const auto history = nodes_.find(node);
  return history != nodes_.end() && now < history->second.barred_until;
}

void Suspicion::weigh_accusations(std::span<const std::pair<NodeId, NodeId>> accusations,
                                  Time now) {
  std::optional<NodeId> worst;
  bool repeated = false;
  const auto involve = [&](NodeId node, int weight) {
    History& history = nodes_[node];
    if (history.involvements > 0 && now - history.involved_at > kMemory) history.involvements = 0;
    const bool before = history.involvements > 0 && history.involved_at != now;
    history.involvements += weight;
    history.involved_at = now;
    if (worst == node) {
      repeated |= before;
    } else if (!worst || history.involvements > nodes_[*worst].involvements) {
      worst = node;
      repeated = before || history.involvements > 2 * weight;
    }
  };
  for (const auto& [accuser, suspect] : accusations) {
    involve(suspect, 3);
    involve(accuser, 2);
  }
  if (worst && repeated) bar(*worst, "cannot exchange messages with other nodes", now);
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
    entries.push_back(report->second.entries_applied - before.entries_applied);
    rounds.push_back(std::max<uint64_t>(report->second.rounds - before.rounds, 1));
  }
  if (!seen.empty()) {
    const Duration usual_busy = median(busy);
    const uint64_t usual_entries = median(entries);
    for (size_t i = 0; i < seen.size(); ++i) {
      const bool lags = reports.at(seen[i]).applied_index < committed_at_window_start_;
      const bool slow = busy[i] > kSlowRatio * usual_busy && busy[i] > rounds[i] * kSlowRound &&
                        entries[i] <= 2 * usual_entries;
      int& windows = nodes_[seen[i]].slow_windows;
      // A round longer than a window shows only in the window in which it ends.
      if (lags || slow || busy[i] > 0s) windows = lags || slow ? windows + 1 : 0;
      if (windows >= 2) bar(seen[i], "is much slower than the others", now);
    }
  }
  window_start_ = now;
  committed_at_window_start_ = committed;
}

void Suspicion::bar(NodeId node, std::string_view cause, Time now) {
  History& history = nodes_[node];
  if (now - history.barred_until > 10 * kMemory) history.bars = 0;
  const Duration length = kFirstBar * (1 << std::min(history.bars++, kMostDoublings));
  history.barred_until = now + length;
  history.involvements = history.slow_windows = 0;
  spdlog::warn("node {} {}, so it gets no tiles for {:.0f} s", node, cause, to_seconds(length));
}

}  // namespace tidecp::leader

#include "cluster/leader/setbacks.h"

#include "cluster/leader/limits.h"
#include "cluster/ledger/safety.h"

namespace tidecp::leader {
namespace {

constexpr Duration kMemory = 60s;
constexpr int kOverdueSilences = 4;
constexpr int kAttemptsBeforeTurns = 3;
constexpr int kRebuildingsBetweenLosses = 10;

// What slows most nodes is load, and nobody's fault. So the limits come on top of this many times
// the median voter's figure.
constexpr int kTimesUsual = 4;
constexpr Duration kLongestStoring = 10s;
Duration longest_delay(size_t nodes) { return 100ms + nodes * 1ms; }

using Figure = wire::Added<Duration> Report::*;

Duration figure_of(const Reports& reports, NodeId node, Figure figure) {
  const auto report = reports.find(node);
  return report == reports.end() ? Duration() : (report->second.*figure).value;
}

Duration allowance(const Roll& roll, Figure figure) {
  std::vector<Duration> all;
  for (const NodeId voter : roll.compared_voters().list()) {
    all.push_back(figure_of(roll.reports, voter, figure));
  }
  return all.empty() ? Duration() : kTimesUsual * median(std::move(all));
}

}  // namespace

bool is_sluggish(const Report& report, size_t nodes) {
  return report.delay.value > longest_delay(nodes) || report.storing_for.value > kLongestStoring;
}

void Setbacks::watch(Duration held_up, Time now) {
  const Duration usual_delay = allowance(roll_, &Report::delay);
  const Duration usual_storing = allowance(roll_, &Report::storing_for);
  for (const auto& [node, member] : roll_.state.roster.members) {
    const Duration delay = figure_of(roll_.reports, node, &Report::delay) - usual_delay;
    const Duration storing = figure_of(roll_.reports, node, &Report::storing_for) - usual_storing;
    const bool is_prompt = delay < longest_delay(roll_.size()) / 2;
    if (const auto found = probations_.find(node); found != probations_.end()) {
      auto& [length, sound_since] = found->second;
      if (!roll_.is_available(node) || !is_prompt || storing >= kLongestStoring / 2)
        sound_since = now;
      if (now - sound_since >= length) probations_.erase(found);
      continue;
    }
    if (is_prompt || !roll_.state.is_worker(node)) late_since_.erase(node);
    if (!roll_.is_available(node)) continue;
    if (!roll_.state.is_worker(node)) {
      // Its bar may be an earlier leader's, whose probations are not handed on.
      const Duration left = std::max(suspicion_.barred_until(node), now) - now;
      if (left > 0s && (storing > kLongestStoring || delay > longest_delay(roll_.size())))
        probations_[node] = {left, now};
      continue;
    }
    if (storing > kLongestStoring) {
      put_on_probation(node, "does not finish its reads or writes", now);
    } else if (delay > longest_delay(roll_.size())) {
      const Duration late_for = now - late_since_.try_emplace(node, now).first->second;
      const Duration cost = suspicion_.rebuilding_time(node);
      const Duration overdue = kOverdueSilences * silence_limit(roll_.size()) + cost;
      // In a sparse cluster a new attempt takes about that long, however small the node's share.
      const bool is_sparse = roll_.topology.is_sparse(roll_.size());
      if (late_for >= (is_sparse ? overdue : cost) && held_up > overdue)
        put_on_probation(node, "answers late", now);
    }
  }
}

void Setbacks::put_on_probation(NodeId node, std::string_view cause, Time now) {
  late_since_.erase(node);
  probations_[node] = {suspicion_.bar(node, cause, now), now};
}

// A node may cost the others only a small share of their time in this way.
void Setbacks::note_losses(Time now) {
  bar_repeated_losses(now, [this](NodeId node) {
    return kRebuildingsBetweenLosses * suspicion_.rebuilding_time(node);
  });
}

void Setbacks::note_fruitless_attempt(int earlier, bool barred_any, Time now) {
  if (bar_repeated_losses(now, [](NodeId) { return kMemory; }) || barred_any ||
      earlier < kAttemptsBeforeTurns)
    return;
  // No other choice of workers would mend data that is out of reach, or wrong.
  const bool data_fails = std::ranges::any_of(
      roll_.reports, [](const auto& report) { return !report.second.failure.value.empty(); });
  if (!data_fails && ledger::Safety(roll_.state).may_write()) bar_next_in_turn(now);
}

// Returns whether any worker is lost. More than a minority at once is the fault of none.
bool Setbacks::bar_repeated_losses(Time now, absl::FunctionRef<Duration(NodeId)> memory) {
  std::vector<NodeId> lost = *roll_.state.work.workers;
  std::erase_if(lost, [this](NodeId node) { return !roll_.is_lost(node); });
  if (lost.size() > largest_minority(roll_.size())) return true;
  for (const NodeId node : lost) {
    const auto [last, is_first] = lost_at_.try_emplace(node, now);
    const Time before = std::max(std::exchange(last->second, now), suspicion_.barred_until(node));
    if (!is_first && before <= now && now - before < memory(node)) {
      suspicion_.bar(node, "keeps dropping out", now);
    }
  }
  return !lost.empty();
}

// The last resort. If versions came after the last turn and that node is back, it goes first.
void Setbacks::bar_next_in_turn(Time now) {
  const std::vector<NodeId>& workers = *roll_.state.work.workers;
  const bool is_back = roll_.state.is_worker(turn_) && suspicion_.barred_until(turn_) < now;
  if (!is_back) {
    const auto next = std::ranges::upper_bound(workers, turn_);
    turn_ = next == workers.end() ? workers.front() : *next;
  }
  suspicion_.bar(turn_, "may be why attempts keep failing", now);
}

}  // namespace tidecp::leader

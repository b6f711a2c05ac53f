#include "cluster/leader/occasion.h"

#include "cluster/leader/capacity.h"
#include "cluster/leader/suspicion.h"
#include "cluster/leader/upgrade.h"
#include "cluster/ledger/zones.h"
#include "consensus/timing.h"

namespace tidecp::leader {
namespace {

constexpr int kMostDoublings = 4;
constexpr int kFoundingSilences = 3;

// A recovery of all nodes and the refresh after it take about this many times as long as
// rebuilding one.
constexpr int kBusyRebuildings = 5;

// A worker that still answers costs the others only part of their time, while a new attempt loses
// all that is not published. So a change waits this many times as long as that work had taken.
constexpr int kWaitsForUnpublishedWork = 4;
constexpr Duration kLongestWaitForUnpublishedWork = 10min;

// An attempt with all of them has nothing to rebuild.
bool was_false_alarm(const ledger::State& state, const Choice& choice) {
  const ledger::Published* latest = state.latest();
  if (latest == nullptr || state.is_saved_ahead() ||
      std::ranges::includes(*state.work.workers, *latest->workers)) {
    return false;
  }
  return std::ranges::all_of(*latest->workers, [&](NodeId node) {
    return std::ranges::binary_search(choice.workers, node) &&
           state.roster.find(node)->booted_at < latest->attempt;
  });
}

}  // namespace

Cause find_cause(const Roll& roll, const Choice& choice) {
  const ledger::State& state = roll.state;
  if (choice.workers.empty()) return Cause::kNone;
  if (state.work.attempt == 0) return Cause::kFounding;
  if (std::ranges::any_of(*state.work.workers, [&](NodeId node) { return roll.is_lost(node); })) {
    return Cause::kLoss;
  }
  if (roll.has_stuck_worker()) return Cause::kStuck;
  if (must_dismiss_standbys(roll)) return Cause::kEviction;

  const bool has_new_zones =
      *state.work.backups != ledger::backups_across_zones(state.roster, *state.work.heirs());
  Cause cause = has_new_zones || must_take_tiles_back(choice.workers, state, roll.reports)
                    ? Cause::kPlanned
                    : Cause::kNone;
  for (const auto& [node, member] : state.roster.members) {
    const bool wanted = std::ranges::binary_search(choice.workers, node);
    if (wanted == state.is_worker(node) || !roll.is_available(node)) continue;
    // In a sparse cluster a link may only be slow to connect, and a change of workers would
    // have all dial again. So there a bad link counts only once the attempt has failed.
    if (roll.topology.is_sparse(roll.size()) &&
        std::ranges::binary_search(choice.badly_linked, node)) {
      continue;
    }
    cause = std::max(cause, wanted || roll.may_go(node) ? Cause::kPlanned : Cause::kEviction);
  }
  return cause == Cause::kPlanned && was_false_alarm(state, choice) ? Cause::kReturn : cause;
}

bool may_lose_more(const Roll& roll, absl::FunctionRef<Duration(NodeId)> unanswered) {
  if (!roll.topology.is_sparse(roll.size())) return false;
  Duration shortest_of_lost = Duration::max();
  Duration longest_of_rest{};
  for (const NodeId node : *roll.state.work.workers) {
    if (roll.is_given_up(node)) {
      shortest_of_lost = std::min(shortest_of_lost, unanswered(node));
    } else {
      longest_of_rest = std::max(longest_of_rest, unanswered(node));
    }
  }
  return longest_of_rest + consensus::Timing(roll.size()).heartbeat > shortest_of_lost;
}

RestartCost measured_restart_cost(const Roll& roll) {
  if (!roll.topology.is_sparse(roll.size())) return {};
  std::vector<Duration> recoveries;
  std::vector<Duration> works;
  for (const auto& [node, report] : roll.reports) {
    if (!roll.state.is_worker(node)) continue;
    recoveries.push_back(report.recovery_time.value);
    works.push_back(report.unpublished_work.value);
  }
  if (works.empty()) return {};
  return {median(std::move(recoveries)), median(std::move(works))};
}

bool is_due(const Occasion& occasion) {
  const auto has_waited = [&](Duration time) { return occasion.waited >= time; };
  const int silences = occasion.cause == Cause::kFounding ? kFoundingSilences : 1;
  if (occasion.has_unsure_node && !has_waited(silences * silence_limit(occasion.nodes)))
    return false;

  // A planned change thus waits for the next version. An eviction cannot, so it leaves out what was
  // done since its cause arose.
  const Duration at_stake = occasion.restart.unpublished_work -
                            (occasion.cause == Cause::kEviction ? occasion.waited : 0s);
  const Duration for_work =
      std::min(kWaitsForUnpublishedWork * at_stake, kLongestWaitForUnpublishedWork);
  const Duration forbearance = std::max(occasion.forbearance, for_work);
  switch (occasion.cause) {
    case Cause::kNone:
      return false;
    case Cause::kReturn:
      // Only once, or a node that comes and goes would end every attempt.
      if (occasion.fruitless_attempts <= 1) return true;
      [[fallthrough]];
    case Cause::kPlanned:
      return has_waited(forbearance) &&
             (!occasion.is_busy ||
              has_waited(kRefreshPatience + kBusyRebuildings * occasion.rebuilding_time));
    case Cause::kEviction:
      // Nodes with one fault are found one after another, and should go in one attempt.
      if (occasion.since_conviction < silence_limit(occasion.nodes) / 2 &&
          !has_waited(2 * silence_limit(occasion.nodes)))
        return false;
      return has_waited(std::max(forbearance, occasion.restart.recovery));
    case Cause::kStuck:
      // More accusations may be on their way, and an attempt that keeps failing must not spin.
      return has_waited(report_period(occasion.nodes) *
                        (1 << std::min(occasion.fruitless_attempts, kMostDoublings)));
    case Cause::kLoss:
      if (occasion.may_lose_more && !has_waited(roll_call_time(occasion.nodes))) return false;
      // Nodes do not start at the same instant. Without one, every tile would be dealt out anew.
      // But once they have stopped turning up, a large cluster need wait no longer than a small
      // one.
      return !occasion.misses_node_after_restart ||
             has_waited(kFoundingSilences * silence_limit(occasion.nodes)) ||
             std::min(occasion.waited, occasion.since_arrival) >=
                 kFoundingSilences * silence_limit(0);
    case Cause::kFounding:
      return true;
  }
  return false;
}

}  // namespace tidecp::leader

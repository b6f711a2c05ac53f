#include "engine/loop/deliveries.h"

#include "engine/attempt/delivery.h"

namespace tidecp::engine {
namespace {

// So many parts travel, or wait in memory, beside the one that is being stored.
constexpr size_t kPartsAhead = 2;

}  // namespace

Deliveries::Deliveries(WorkerState& worker, const Step& step) : worker_(worker) {
  check(step.cuts.empty() || step.round == RoundKind::kCellsOnly, "the model takes a round whole");
  const Share& share = worker.share;
  const auto add = [&](ledger::StripeNumber through) {
    const ledger::StripeNumber after = orders_.empty() ? share.through : orders_.back().through;
    if (through <= after) throw Error(Code::kCorrupt, "the parts of a round do not ascend");
    orders_.push_back(
        {after, through, share.placement, share.window_start, step.round == RoundKind::kCellsOnly});
  };
  std::ranges::for_each(step.cuts, add);
  add(step.through);
}

Deliveries::Part Deliveries::take_next() {
  if (jobs_.empty() && orders_.size() == 1)
    return carry_out(orders_.front(), worker_.attempt, worker_.team);
  for (; !orders_.empty() && jobs_.size() <= kPartsAhead; orders_.pop_front()) {
    worker_.start(
        jobs_.emplace_back(),
        [order = orders_.front()](const Attempt& attempt, net::PeerTeam& team) {
          return carry_out(order, attempt, team);
        },
        Priority::kNormal, Work::kOfRound);
  }
  const Time began = worker_.env().now();
  Part part = worker_.finish(jobs_.front()).first;
  jobs_.pop_front();
  worker_.env().locked([&]() LOCKED { worker_.team.note_wait(worker_.env().now() - began); });
  return part;
}

Deliveries::Part Deliveries::carry_out(const Order& order, const Attempt& attempt,
                                       net::PeerTeam& team) {
  Env& env = attempt.env();
  const RoundStripes stripes = locked(
      env, [&]() LOCKED { return fetch_own_stripes(attempt, team, order.after, order.through); });
  Part part{order.through};
  for (const Fetched& fetched : stripes.own) part.routed += fetched.stripe->entries;
  const auto working_time = [&]() LOCKED { return env.now() - team.waited(); };
  const Time began = locked(env, working_time);
  // No recovery in a load is quick, and a load needs the disk.
  part.entries = deliver_round(attempt, team, stripes, order.placement, order.window_start,
                               /*is_logged=*/!order.is_load);
  part.routing = locked(env, working_time) - began;
  uncache_stripes(attempt, order.after, order.through, order.is_load);
  return part;
}

}  // namespace tidecp::engine

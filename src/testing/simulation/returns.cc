// Histories in which a disk or a machine returns from the past, and meets only the nodes that know
// no better. Random faults would hardly ever line these up.

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "testing/simulation/liveness.h"
#include "testing/simulation/nemesis.h"

namespace tidecp::simulation {

Nemesis::Past Nemesis::remember(NodeId node) {
  sim::Machine& machine = cluster_.machine(node);
  return {machine.drive().save(), machine.witness_memory()};
}

Nemesis::Loss Nemesis::any_loss(Loss worst) {
  return static_cast<Loss>(random_.below(static_cast<uint64_t>(worst) + 1));
}

// The node is left stopped.
void Nemesis::lose(NodeId victim, Loss loss, const Past& past) {
  static constexpr std::array kNames = {"is emptied", "is restored from a copy",
                                        "is overwritten in place", "is reverted to a snapshot",
                                        "returns on its earlier machine"};
  spdlog::info("node {} {}", victim, kNames.at(static_cast<size_t>(loss)));
  cluster_.stop(
      victim, loss == Loss::kOverwritten ? false : loss >= Loss::kReverted || random_.chance(0.5));
  damaged_.insert(victim);
  gone_back_.insert(victim);
  sim::Machine& machine = cluster_.machine(victim);
  loss == Loss::kEmptied ? machine.drive().wipe() : machine.drive().restore(past.disk);
  if (loss == Loss::kCopied) machine.drive().mark_copied();
  if (loss == Loss::kReturned) machine.witness_memory() = past.witness;
}

Nemesis::Sides Nemesis::choose_sides() {
  std::vector<NodeId> nodes(cluster_.members().begin(), cluster_.members().end());
  random_.shuffle(nodes);
  const auto middle = nodes.begin() + largest_minority(nodes.size());
  return {{nodes.begin(), middle}, *middle, {middle + 1, nodes.end()}};
}

// A bare majority takes a batch, and then one of them forgets it.
void Nemesis::forget_a_batch(const Sides& sides, Loss loss, const Past& past) {
  std::set<NodeId> majority(sides.holders.begin(), sides.holders.end());
  majority.insert(sides.victim);
  cluster_.world().fabric().partition(sides.unaware);
  demand_progress(cluster_, clients_, majority);
  cluster_.world().fabric().heal();
  lose(sides.victim, loss, past);
  cluster_.start(sides.victim);
}

// Meanwhile those that are damaged restart a few times, which must not make them trust themselves.
void Nemesis::isolate_for_a_while(const std::vector<NodeId>& nodes) {
  cluster_.world().fabric().partition(nodes);
  for (uint64_t left = random_.below(3);; --left) {
    cluster_.world().run_for(random_.between(0s, random_.chance(0.3) ? 12s : 4s));
    if (left == 0) break;
    for (const NodeId node : damaged_) {
      cluster_.stop(node);
      cluster_.start(node);
    }
  }
  cluster_.world().fabric().heal();
}

void Nemesis::restart_all() {
  const bool reboots = random_.chance(0.7);
  for (const NodeId node : cluster_.members()) cluster_.stop(node, reboots);
  for (const NodeId node : cluster_.members()) cluster_.start(node);
}

void Nemesis::await_repair() {
  cluster_.world().run_until([this] { return nodes_up(cluster_) == cluster_.members(); }, 20s,
                             250ms);
}

// It meets the nodes that never knew, while those that do are away.
void Nemesis::forget() {
  if (cluster_.members().size() < 3 || !is_calm()) return;
  const Sides sides = choose_sides();
  forget_a_batch(sides, any_loss(), remember(sides.victim));
  isolate_for_a_while(sides.holders);
  cluster_.mark("an old disk met the nodes that lagged");
  await_repair();
}

// All restart, and it reaches only the nodes that never knew.
void Nemesis::forget_behind_cuts() {
  if (cluster_.members().size() < 3 || !is_calm()) return;
  const Sides sides = choose_sides();
  forget_a_batch(sides, any_loss(), remember(sides.victim));
  restart_all();
  Fault fault{"cut links to all that remember", {sides.victim}};
  const uint64_t way = random_.below(3);
  for (const NodeId holder : sides.holders) {
    if (way != 2) fault.cuts.emplace_back(sides.victim, holder);
    if (way != 1) fault.cuts.emplace_back(holder, sides.victim);
  }
  begin(std::move(fault));
  cluster_.world().run_for(12s);
  cluster_.mark("an old disk could not reach those that remember");
}

// Another machine takes a node's place, with or without the operator's saying so, and helps to take
// a batch. Then the first is back in its stead. The simulated network has no addresses to tell the
// two apart, so only the counting of incarnations stands in its way.
void Nemesis::bring_back_a_machine() {
  if (cluster_.members().size() < 3 || cluster_.highest_version() == 0 || !is_calm()) return;
  const Sides sides = choose_sides();
  cluster_.stop(sides.victim);
  const Past first = remember(sides.victim);
  if (random_.chance(0.5)) {
    replace(sides.victim);
  } else {
    cluster_.stop(sides.victim, true);
    lose(sides.victim, random_.chance(0.5) ? Loss::kEmptied : any_loss(), first);
    cluster_.start(sides.victim);
  }
  cluster_.world().run_for(1s);  // A large cluster reuses its last census for a moment.
  const auto taken_over = [this] {
    return admin_.is_idle() && nodes_up(cluster_) == cluster_.members();
  };
  require(cluster_.world().run_until(taken_over, 600s, 250ms), "node {}'s new machine is not up",
          sides.victim);
  forget_a_batch(sides, Loss::kReturned, first);
  isolate_for_a_while(sides.holders);
  cluster_.mark("a machine that was replaced came back");
  await_repair();
}

// The cluster more than doubles, and its first nodes return from before that. If they can tell,
// they are cut off from the others. If they cannot, all restart, and only hearing the others saves
// them.
void Nemesis::outgrow() {
  const std::vector<NodeId> first(cluster_.members().begin(), cluster_.members().end());
  if (first.size() > 3 || !is_calm() || std::exchange(outgrown_, true)) return;
  std::map<NodeId, Past> old;
  for (const NodeId node : first) old[node] = remember(node);
  for (size_t added = 0; added <= first.size(); ++added) admin_.add();
  if (!cluster_.world().run_until([this] { return is_calm(); }, 60s, 250ms)) return;
  const bool shows = random_.chance(0.6);
  for (const NodeId node : first) {
    lose(node, shows ? any_loss(Loss::kOverwritten) : Loss::kReverted, old[node]);
  }
  for (const NodeId node : first) cluster_.start(node);
  shows ? isolate_for_a_while(first) : restart_all();
  cluster_.mark("a whole earlier cluster came back");
  await_repair();
}

// A minority is cut off as the rest reboot. The operator does without it, and no disk has gone
// back, so nothing may be lost. It returns unaware, perhaps still as the leader.
void Nemesis::resume_without_some() {
  if (cluster_.members().size() < 3 || cluster_.highest_version() == 0 || !is_calm()) return;
  const std::vector<NodeId> absent = choose_sides().unaware;
  std::set<NodeId> present = cluster_.members();
  for (const NodeId node : absent) present.erase(node);
  for (const NodeId node : present) cluster_.stop(node, true);
  cluster_.world().fabric().partition(absent);
  for (const NodeId node : present) cluster_.start(node);
  const auto resumed = [&] {
    return !cluster_.ask(cluster_.any_of(present),
                         [](node::Node& node) { node.cluster().resume(false); });
  };
  require(cluster_.world().run_until(resumed, 90s, 500ms), "nodes {} cannot be resumed", present);
  demand_progress(cluster_, clients_, present);
  cluster_.world().fabric().heal();
  cluster_.mark("the operator resumed without some nodes");
  await_repair();
}

}  // namespace tidecp::simulation

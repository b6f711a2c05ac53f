// The faults that the nemesis chooses from.

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "testing/simulation/liveness.h"
#include "testing/simulation/nemesis.h"

namespace tidecp::simulation {
namespace {

constexpr NodeId kMostNewcomers = 20;

}  // namespace

void Nemesis::crash(NodeId victim) {
  const bool power_lost = random_.chance(0.5);
  cluster_.stop(victim, power_lost);
  begin(
      {power_lost ? "power loss" : "crash", {victim}, [this, victim] { cluster_.start(victim); }});
  if (random_.chance(0.3)) end(std::prev(faults_.end()));  // Back before anyone has noticed.
}

void Nemesis::terminate(NodeId victim) {
  cluster_.terminate(victim);
  begin({"planned stop", {victim}, [this, victim] {
           cluster_.stop(victim);
           cluster_.start(victim);
         }});
}

void Nemesis::fail_sync(NodeId victim) {
  sim::Machine& machine = cluster_.machine(victim);
  machine.drive().conditions().fail_sync = true;
  begin({"failing sync", {victim}, [this, victim, &machine] {
           machine.drive().conditions().fail_sync = false;
           cluster_.start(victim);
         }});
}

void Nemesis::pause(NodeId victim) {
  cluster_.machine(victim).pause();
  begin({"pause", {victim}, [this, victim] { cluster_.machine(victim).resume(); }});
}

void Nemesis::slow_down(NodeId victim) {
  cluster_.machine(victim).set_slowness(1 << (3 + random_.below(8)));
  begin({"slowness", {victim}, [this, victim] { cluster_.machine(victim).set_slowness(1); }});
}

void Nemesis::isolate(NodeId victim) {
  const uint64_t way = random_.below(3);
  Fault fault{std::array{"isolation", "muteness", "deafness"}[way], {victim}};
  for (NodeId other = 0; other < cluster_.plan().nodes + kMostNewcomers; ++other) {
    if (way != 2) fault.cuts.emplace_back(victim, other);
    if (way != 1) fault.cuts.emplace_back(other, victim);
  }
  begin(std::move(fault));
}

void Nemesis::cut_links(NodeId victim) {
  Fault fault{"cut links", {victim}};
  for (uint64_t left = 1 + random_.below(3); left > 0; --left) {
    const NodeId other = cluster_.any_of(cluster_.members());
    random_.chance(0.5) ? fault.cuts.emplace_back(victim, other)
                        : fault.cuts.emplace_back(other, victim);
  }
  begin(std::move(fault));
}

void Nemesis::lose_packets(NodeId victim) {
  begin(
      {.name = "packet loss", .victims = {victim}, .packet_loss = 0.05 * (1 + random_.below(10))});
}

void Nemesis::fill_disk(NodeId victim) {
  sim::Drive& drive = cluster_.machine(victim).drive();
  const uint64_t capacity = std::exchange(drive.conditions().capacity_bytes,
                                          drive.used_bytes() + random_.below(2) * (1 << 20));
  cluster_.mark("a disk was filled");
  begin({.name = "full disk",
         .victims = {victim},
         .undo = [&drive, capacity] { drive.conditions().capacity_bytes = capacity; },
         .may_refuse = true});
}

void Nemesis::fill_memory(NodeId victim) {
  const bool alone = impaired().empty() && faults_.empty() && admin_.is_idle();
  uint64_t& bytes = cluster_.machine(victim).conditions().memory_bytes;
  bytes = cluster_.plan().options.memory_limit_bytes;
  begin({.name = "full memory",
         .victims = {victim},
         .undo = [&bytes] { bytes = 0; },
         .may_refuse = true});
  if (alone && nodes_up(cluster_) == cluster_.members()) demand_refusal(cluster_, clients_);
}

void Nemesis::damage_disk(NodeId victim) {
  const bool rots = random_.chance(0.2);
  if (rots) {
    cluster_.stop(victim, random_.chance(0.5));
    for (uint64_t left = 1 + random_.below(4); left > 0; --left) {
      cluster_.machine(victim).drive().flip_byte();
    }
    damaged_.insert(victim);
    rotten_.insert(victim);
  } else {
    lose(victim, backups_.contains(victim) ? any_loss() : Loss::kEmptied, backups_[victim]);
  }
  begin({rots ? "corrupt disk" : "old or empty disk", {victim}, [this, victim] {
           cluster_.start(victim);
         }});
  if (random_.chance(0.5)) end(std::prev(faults_.end()));
}

void Nemesis::replace(NodeId victim) {
  if (cluster_.highest_version() == 0) return;
  cluster_.stop(victim, true);
  damaged_.insert(victim);
  backups_.erase(victim);
  cluster_.machine(victim).drive().wipe();
  admin_.replace(victim);
}

void Nemesis::split() {
  if (!damaged_.empty()) return;
  std::map<NodeId, uint64_t> sides;
  const uint64_t count = 2 + random_.below(2);
  for (const NodeId node : cluster_.members()) sides[node] = random_.below(count);
  Fault fault{"split", cluster_.members()};
  for (const auto& [from, here] : sides) {
    for (const auto& [to, there] : sides) {
      if (here != there) fault.cuts.emplace_back(from, to);
    }
  }
  begin(std::move(fault));
}

void Nemesis::drop_connections() {
  double& chance = cluster_.world().fabric().conditions().break_chance;
  chance = random_.chance(0.5) ? 0.001 : 0.02;
  begin({.name = "breaking connections", .undo = [&chance] { chance = 0; }, .may_refuse = true});
}

void Nemesis::black_out() {
  if (admin_.replacing()) return;
  end_all();
  const bool reboots = random_.chance(0.5);
  for (const NodeId node : cluster_.members()) cluster_.stop(node, reboots);
  for (const NodeId node : cluster_.members()) {
    begin({reboots ? "blackout" : "crash of all", {node}, [this, node] { cluster_.start(node); }});
  }
  // Some nodes may stay away.
  for (auto next = faults_.begin(); next != faults_.end();) {
    if (const auto fault = next++; !is_minority(impaired()) || random_.chance(0.7)) end(fault);
  }
}

bool Nemesis::is_calm() {
  return faults_.empty() && impaired().empty() && admin_.is_idle() &&
         nodes_up(cluster_) == cluster_.members();
}

// One failure leaves the latest version readable.
void Nemesis::fail_alone() {
  if (cluster_.members().size() < 3 || !is_calm()) return;
  const std::set<NodeId> nodes = cluster_.members();
  // A node that has left and was stopped may have held one of the copies.
  const ledger::Published* latest = cluster_.newest_state().latest();
  if (latest == nullptr || !std::ranges::includes(nodes, *latest->workers)) return;
  const auto pinned = clients_.pin(cluster_.any_of(nodes), 30s);
  if (!pinned) return;
  std::set<NodeId> others = nodes;
  const NodeId victim = others.extract(cluster_.any_of(nodes)).value();
  cluster_.stop(victim, true);
  begin({"lone failure", {victim}, [this, victim] { cluster_.start(victim); }});
  const auto readable = [&] {
    return clients_.read_factors(cluster_.any_of(others), pinned->version);
  };
  require(cluster_.world().run_until(readable, 20s, 250ms),
          "version {} cannot be read without node {}", pinned->version, victim);
}

}  // namespace tidecp::simulation

// Which fault comes when. The faults themselves are in faults.cc and returns.cc.

#include "testing/simulation/nemesis.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "testing/simulation/liveness.h"

namespace tidecp::simulation {

Nemesis::Nemesis(Cluster& cluster, Clients& clients, Operator& admin)
    : cluster_(cluster), clients_(clients), admin_(admin), random_(cluster.random()) {
  cluster_.no_disk_went_back = [this] { return damaged_ == rotten_ && gone_back_.empty(); };
  admin_.on_retirement = [this](NodeId node) {
    for (auto next = faults_.begin(); next != faults_.end();) {
      if (const auto fault = next++; fault->victims.contains(node)) end(fault);
    }
    damaged_.erase(node);
    rotten_.erase(node);
    gone_back_.erase(node);
    backups_.erase(node);
  };
}

void Nemesis::step() {
  cluster_.world().run_for(random_.between(0s, random_.chance(0.3) ? 50ms : 3s));
  review_damage();
  const uint64_t dice = random_.below(100);
  if (dice < 25 && !faults_.empty()) {
    end(std::next(faults_.begin(), random_.below(faults_.size())));
  } else if (dice < 45 && !faults_.empty()) {
    expect_progress();
  } else if (dice < 94) {
    for (int left = random_.chance(0.3) ? 1 + cluster_.members().size() / 2 : 1; left > 0; --left) {
      inject();
    }
  } else {
    change_membership();
  }
}

void Nemesis::heal() {
  end_all();
  require(cluster_.world().run_until([this] { return admin_.is_idle(); }, 600s, 100ms),
          "a change of membership never ended");
}

void Nemesis::strike_all() {
  if (!rotten_.empty()) cluster_.world().run_for(70s);  // The scrub finds what no read has.
  demand_convergence(cluster_, clients_);
  std::vector<NodeId> nodes(cluster_.members().begin(), cluster_.members().end());
  random_.shuffle(nodes);
  for (const NodeId node : nodes) cluster_.stop(node, true);
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (i < largest_minority(nodes.size())) cluster_.machine(nodes[i]).drive().wipe();
    cluster_.start(nodes[i]);
  }
  spdlog::info("all nodes lost power, and the first {} of {} their disks",
               largest_minority(nodes.size()), nodes);
}

std::set<NodeId> Nemesis::impaired() const {
  std::set<NodeId> nodes = damaged_;
  nodes.merge(cluster_.absentees());
  for (const Fault& fault : faults_) nodes.insert(fault.victims.begin(), fault.victims.end());
  return nodes;
}

// Under the least favourable of the configurations that may be in force.
bool Nemesis::is_minority(const std::set<NodeId>& nodes) const {
  const size_t voters = std::ranges::count_if(cluster_.members(), [&](NodeId node) {
    return nodes.contains(node) || !admin_.unsettled().contains(node);
  });
  return nodes.size() <= largest_minority(voters);
}

void Nemesis::review_damage() {
  const NodeId node = cluster_.any_of(cluster_.members());
  if (!damaged_.contains(node) && (!backups_.contains(node) || random_.chance(0.3))) {
    backups_[node] = remember(node);
  }
  if (cluster_.no_disk_went_back()) return;
  for (const NodeId up : nodes_up(cluster_)) {
    gone_back_.erase(up);
    if (!rotten_.contains(up) && damaged_.erase(up) > 0) cluster_.mark("a disk was repaired");
  }
}

void Nemesis::inject() {
  static constexpr std::array<Injection, 17> kInjections = {
      &Nemesis::crash,       &Nemesis::crash,       &Nemesis::crash,        &Nemesis::fail_sync,
      &Nemesis::pause,       &Nemesis::slow_down,   &Nemesis::isolate,      &Nemesis::isolate,
      &Nemesis::cut_links,   &Nemesis::fill_disk,   &Nemesis::fill_memory,  &Nemesis::damage_disk,
      &Nemesis::damage_disk, &Nemesis::damage_disk, &Nemesis::lose_packets, &Nemesis::terminate,
      &Nemesis::terminate};
  switch (random_.below(29)) {
    case 0:
      return split();
    case 1:
      return drop_connections();
    case 2:
    case 3:
      return black_out();
    case 4:
      return fail_alone();
    case 5:
      return clients_.flood(20);
    case 6:
      return forget();
    case 7:
      return forget_behind_cuts();
    case 8:
      return outgrow();
    case 9:
      return bring_back_a_machine();
    case 10:
      return resume_without_some();
    default:
      break;
  }
  NodeId victim = cluster_.any_of(cluster_.members());
  if (random_.chance(0.3)) victim = cluster_.leader().value_or(victim);
  if (random_.chance(0.3)) victim = ambush();

  Injection injection = kInjections[random_.below(kInjections.size())];
  if (injection == &Nemesis::damage_disk && admin_.is_idle() && random_.chance(0.15)) {
    injection = &Nemesis::replace;
  }
  const bool damages = injection == &Nemesis::damage_disk || injection == &Nemesis::replace;
  const bool busy =
      victim == admin_.replacing() || std::ranges::any_of(faults_, [&](const Fault& fault) {
        return fault.victims.contains(victim);
      });
  std::set<NodeId> after = impaired();
  after.insert(victim);
  const bool allowed = is_minority(after) || (!damages && damaged_.empty() && random_.chance(0.4));
  if (allowed && !busy && cluster_.members().contains(victim)) (this->*injection)(victim);
}

// Freezes the node that sends the n-th new kind of message, so that a fault hits it at that very
// step, however rare. Returns that node, free to run again once time passes.
NodeId Nemesis::ambush() {
  sim::World& world = cluster_.world();
  std::optional<NodeId> caught;
  std::bitset<256> seen;
  const size_t novelties = 1 + random_.below(20);
  world.fabric().set_filter([&](NodeId from, NodeId, Lane, BytesView message) {
    seen.set(static_cast<uint8_t>(message.front()));
    if (!caught && seen.count() >= novelties) cluster_.machine(*(caught = from)).pause();
    return true;
  });
  world.run_until([&] { return caught.has_value(); }, 2s, 200us);
  world.fabric().set_filter(nullptr);
  if (!caught) return cluster_.any_of(cluster_.members());
  cluster_.machine(*caught).resume();
  return *caught;
}

void Nemesis::begin(Fault fault) {
  spdlog::info("fault begins: {} on {}", fault.name, fault.victims);
  faults_.push_back(std::move(fault));
  connect();
  if (!is_minority(impaired())) cluster_.mark("a majority was impaired");
}

void Nemesis::end(std::list<Fault>::iterator fault) {
  spdlog::trace("fault ends: {} on {}", fault->name, fault->victims);
  const std::function<void()> undo = std::move(fault->undo);
  faults_.erase(fault);
  undo();
  connect();
}

void Nemesis::end_all() {
  while (!faults_.empty()) end(faults_.begin());
}

void Nemesis::connect() {
  cluster_.world().fabric().heal();
  for (const Fault& fault : faults_) {
    for (const auto& [from, to] : fault.cuts) cluster_.world().fabric().cut(from, to);
    if (fault.packet_loss == 0) continue;
    for (const NodeId other : cluster_.members()) {
      cluster_.world().fabric().lose_packets(*fault.victims.begin(), other, fault.packet_loss);
    }
  }
}

void Nemesis::expect_progress() {
  const std::set<NodeId> away = impaired();
  if (!is_minority(away) || std::ranges::any_of(faults_, &Fault::may_refuse)) return;
  std::set<NodeId> healthy = cluster_.members();
  std::erase_if(healthy, [&](NodeId node) {
    return away.contains(node) || admin_.unsettled().contains(node);
  });
  demand_progress(cluster_, clients_, healthy);
  cluster_.mark("a majority made progress during faults");
}

void Nemesis::change_membership() {
  if (!admin_.is_idle() || cluster_.highest_version() == 0) return;
  if (random_.chance(0.5)) {
    spdlog::info("the operator adds nodes");
    for (uint64_t left = 1 + random_.below(2); left > 0; --left) admin_.add();
    return;
  }
  const NodeId node = cluster_.any_of(cluster_.members());
  const size_t left = cluster_.members().size() - 1;
  std::set<NodeId> others = impaired();
  others.erase(node);
  if (left == 0 || (!damaged_.empty() && others.size() > largest_minority(left))) return;
  spdlog::info("the operator removes node {}", node);
  admin_.remove(node);
}

}  // namespace tidecp::simulation

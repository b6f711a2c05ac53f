#pragma once

#include "testing/simulation/cluster.h"

namespace tidecp::simulation {

// Adds, replaces and removes nodes, and repeats each command until it has been taken.
class Operator {
 public:
  explicit Operator(Cluster& cluster) : cluster_(cluster) {}

  void add();
  void replace(NodeId node);  // It must be down. Its successor starts with an empty disk.
  void remove(NodeId node);   // It is stopped once it has left.

  bool is_idle() const { return commands_ == 0; }
  std::optional<NodeId> replacing() const { return replacing_; }

  // The nodes that may or may not have a vote now.
  const std::set<NodeId>& unsettled() const { return unsettled_; }

  // Called just before a node that has left is stopped for good.
  std::function<void(NodeId)> on_retirement = [](NodeId) {};

 private:
  void command(std::function<void()> body);
  void insist(absl::FunctionRef<void(node::Node&)> request);
  NodeId enrol(std::optional<NodeId> replaces);
  void await(absl::FunctionRef<bool(const ledger::Roster&)> done);

  Cluster& cluster_;
  std::set<NodeId> unsettled_;
  std::optional<NodeId> replacing_;
  int commands_ = 0;
  int addresses_ = 0;
};

}  // namespace tidecp::simulation

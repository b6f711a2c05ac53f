#pragma once

#include "engine/attempt/site.h"

namespace tidecp::node {

// A version's rows are on two nodes, and a node that restarts loses its copies. This sends them
// back from the other holder, so that readable versions outlast one restart after another. The
// Keeper sees to those that are pinned. A spared node is sent none, and stays a creditor until they
// expire. Use it under the node's lock. It lives as long as the node,
// and borrows the site.
class Copies {
 public:
  explicit Copies(const engine::Site& site) : site_(site) {}
  void start();

  // How many shares this node alone holds, although their other holder is back.
  size_t owed() const { return debts().size(); }
  fragments::NodeSet creditors() const;  // Those other holders.

 private:
  struct Debt {
    versions::Holding share;
    NodeId to;
    BootId boot;
  };

  std::vector<Debt> debts() const;
  void repay();

  const engine::Site& site_;
  std::map<versions::Holding, BootId> repaid_;  // The boot of the other holder that has each.
};

}  // namespace tidecp::node

#pragma once

#include "base/memory_budget.h"
#include "cluster/ledger/ledger.h"
#include "objects/calls.h"
#include "objects/policy.h"
#include "objects/uses.h"

namespace tidecp::objects {

// What the store and its background duties share. Use it under the node's lock.
struct Site {
  net::Rpc& rpc;
  ledger::Ledger& ledger;
  BootId boot;
  Policy policy;
  Uses uses;
  std::function<double()> decoding_budget = [] { return MemoryBudget::kUnlimited; };  // In bytes.

  Env& env() const { return rpc.env(); }
  const ledger::State& state() const { return ledger.state(); }

  // Whether this node has caught up with a ledger that has its boot.
  bool has_arrived() const {
    const ledger::Member* self = state().roster.find(rpc.self());
    return ledger.consensus().caught_up() && self != nullptr && self->boot == boot;
  }

  // The one node that plans repairs and frees objects. If two believe that they are it, they only
  // waste work.
  std::optional<NodeId> steward() const {
    if (state().work.workers->empty()) return std::nullopt;
    return state().work.workers->back();
  }

  bool is_away(NodeId node) const {
    const ledger::Member* member = state().roster.find(node);
    return node != rpc.self() &&
           (member == nullptr ||
            (!state().is_worker(node) &&
             (member->booted_at <= state().work.attempt || rpc.is_unreachable(node))));
  }

  fragments::Targets targets() const {
    fragments::Targets targets = ledger.targets();
    for (fragments::Target& target : targets.nodes) target.up = !is_away(target.node);
    return targets;
  }

  // A node that has booted again has forgotten the requests that it got before.
  IsAway is_away_since(Era era) const {
    return [this, era](NodeId node) {
      const ledger::Member* member = state().roster.find(node);
      return is_away(node) || member == nullptr || member->booted_at > era;
    };
  }
};

}  // namespace tidecp::objects

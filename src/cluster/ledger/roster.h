#pragma once

#include <map>

#include "consensus/state_machine.h"
#include "fragments/receipt.h"

namespace tidecp::ledger {

struct Member {
  std::string address;
  bool voter = false;
  std::string url;
  BootId boot = 0;
  uint64_t booted_at = 0;  // The index of its Boot record, or 0 before the first.
  bool audited = false;
  bool repairing = false;  // It lost fragments, and no checkpoint has replaced them yet.
  bool leaving = false;
  uint32_t protocol = 0;  // The newest that its latest boot speaks, or 0 if that is not known.
};

// Who belongs to the cluster.
struct Roster {
  std::map<NodeId, Member> members;
  std::optional<NodeId> changing;  // About to gain or lose its vote.

  const Member* find(NodeId node) const;
  fragments::NodeSet voters() const;
  fragments::NodeSet voters_after(NodeId changed) const;  // Once it has gained or lost its vote.

  // The newest protocol that every member speaks, or 0 while that of any is not known. It never
  // falls: a new member starts at it, and a boot that does not speak it has no effect.
  uint32_t protocol() const;

  // The voters, then the voters after the change if one is being prepared.
  std::vector<fragments::NodeSet> configurations() const;

  // `receipt` without the holders that have left or booted again since it was written.
  fragments::Receipt vetted(fragments::Receipt receipt) const;

  std::vector<consensus::Member> control_members() const;

  // Returns the nodes that are no longer members.
  std::vector<NodeId> update(const std::vector<consensus::Member>& configuration);
};

}  // namespace tidecp::ledger

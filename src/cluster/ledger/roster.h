#pragma once

#include <map>

#include "base/protocol.h"
#include "cluster/ledger/book.h"
#include "consensus/state_machine.h"
#include "fragments/receipt.h"

namespace tidecp::ledger {

// A node has started. Its receipts from earlier boots are void unless already admitted.
struct Boot {
  NodeId node = 0;
  BootId boot = 0;
  std::string url;
  uint32_t protocol = kProtocol.newest;
};

// An operator wants this node removed.
struct Leave {
  NodeId node = 0;
};

// This node is about to gain or lose its vote, so the log must be safe both before and after.
struct Prepare {
  std::optional<NodeId> node;  // Unset to cancel.
};

// Why a node's tiles are moved to the others.
enum class Relief : uint8_t { kNone, kSlow, kStopping };

// Lasts for that boot at most. A node that is stopping stays so.
struct Relieve {
  NodeId node = 0;
  BootId boot = 0;
  Relief relief = Relief::kNone;
};

// Brings a ledger that is two or more levels behind to this one, although a member may never boot
// again. It is the first record that a release adds to the log of such folders.
struct ConvertTo {
  uint32_t level = 0;
};

// With this, 0.8.0 brought a ledger that was below level 7 to level 8.
struct Convert {};

// With this, 0.6.0 and 0.7.0 brought the folders of a release up to 0.4.0 to level 6. It has no
// effect while a member last ran release 0.5.0.
struct Raise {};

// A node says which others may fail with it, which counts from the next attempt on, and how much of
// the tensor it can hold.
struct Locate {
  NodeId node = 0;
  BootId boot = 0;
  std::string zone;
  uint64_t room_bytes = 0;
};

struct Member {
  std::string address;
  bool voter = false;
  std::string url;
  BootId boot = 0;
  uint64_t booted_at = 0;  // The index of its Boot record, or 0 before the first.
  bool audited = false;
  bool repairing = false;  // It lost fragments, and no checkpoint has replaced them yet.
  bool leaving = false;
  uint32_t protocol = 0;    // The newest that its latest boot speaks, or 0 if that is not known.
  std::string zone;         // Empty if it names none.
  uint64_t room_bytes = 0;  // See intake/memory_plan.h. 0 until its latest boot has told a limit.
};

// The book of who belongs to the cluster.
struct Roster {
  static constexpr Section kSection{"roster"};

  std::map<NodeId, Member> members;
  std::optional<NodeId> changing;  // About to gain or lose its vote.
  std::map<NodeId, Relief> relieved;

  void apply(const Entry& entry, const Boot& boot);
  void apply(const Entry& entry, const Leave& leave);
  void apply(const Entry& entry, const Relieve& relieve);
  void apply(const Entry& entry, const ConvertTo& convert);
  void apply(const Entry& entry, const Convert& convert);
  void apply(const Entry& entry, const Raise& raise);
  void apply(const Entry& entry, const Locate& locate);

  const Member* find(NodeId node) const;
  fragments::NodeSet voters() const;
  fragments::NodeSet voters_after(NodeId changed) const;  // Once it has gained or lost its vote.

  // The newest protocol that every member speaks, or 0 while that of any is not known. It never
  // falls: a new member starts at it, and a boot that does not speak it has no effect.
  uint32_t protocol() const;

  // Whether the log is still as a release up to 0.4.0 left it. Its records must have the effect
  // that they had then.
  bool is_of_first_releases() const { return protocol() < 5; }

  // The voters, then the voters after the change if one is being prepared.
  std::vector<fragments::NodeSet> configurations() const;

  // `receipt` without the holders that have left or booted again since it was written.
  fragments::Receipt vetted(fragments::Receipt receipt) const;

  std::vector<consensus::Member> control_members() const;

  // Returns the nodes that are no longer members.
  std::vector<NodeId> update(const std::vector<consensus::Member>& configuration);

  Flaw flaw(const State& state) const;

 private:
  void raise_to(uint32_t level);
};

}  // namespace tidecp::ledger

#pragma once

// The one rule behind elections, commits and barriers. It takes more than half of all voters, each
// of them sound, or else every voter, of which at most a minority is damaged. No timer enters it.
// During a change of voters it must hold both before and after.
//
// "Every voter" is safe because one of them would know if the voters had changed since. A lone
// voter has nobody to tell it that its disk is from before the cluster grew, so it must be sound.

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>

#include "consensus/log.h"

namespace tidecp::consensus {

// Who sent a vote or an ack, and what that node knows of its own disk.
struct Voice {
  BootId boot = 0;
  Incarnation incarnation = 0;
  Soundness soundness = Soundness::kUnproven;

  // Once a later incarnation has the seat, no disk of an earlier one is known to be current.
  Soundness as(const Member& member) const {
    return incarnation < member.incarnation ? std::min(soundness, Soundness::kUnproven) : soundness;
  }
};

// An operator's word that the voters who are present may go on, whatever their disks are like. They
// are more than half of all voters, and each of them must take part.
struct Mandate {
  std::vector<NodeId> absent;  // Ascending.

  // Unset to found a cluster. To resume one, this record is committed before any other, and the
  // cluster takes a new id.
  std::optional<Bytes> record;

  // Those that were found present. A later boot may have lost what this one would have objected to.
  std::map<NodeId, BootId> boots;

  // For a resume, the addresses to commit, by member.
  std::map<NodeId, std::string> addresses;

  // The operator gives up the history of any Stranger whose log is no better than this.
  EntryId overruled;

  bool is_outlived_by(NodeId node, BootId boot) const {
    const auto found = boots.find(node);
    return found != boots.end() && found->second != boot;
  }
};

// How far one voter has come, by any measure that only grows. Zero is no answer.
struct Say {
  uint64_t value = 0;
  Soundness soundness = Soundness::kUnproven;
};

// The greatest value that a quorum has reached. That of every voter counts only from `floor` on.
uint64_t agreed(const Electorate& electorate, const std::optional<Mandate>& mandate, uint64_t floor,
                absl::FunctionRef<Say(const Member&)> say_of);

// As a floor, this leaves only a sound majority.
inline constexpr uint64_t kOnlySound = UINT64_MAX;

// Why the voters that answered are no quorum.
struct Shortfall {
  std::vector<NodeId> absent;
  std::vector<NodeId> unproven;
  std::vector<NodeId> damaged;
};

// Sorts the voters by what `voice_of` gives for each, which is null for one that did not answer.
Shortfall sort_voters(const Electorate& electorate,
                      absl::FunctionRef<const Voice*(NodeId)> voice_of);
bool is_quorum(const Electorate& electorate, const Shortfall& answered);

// Such as "nodes 1 (b:7001) and 2 (c:7001)". A long list is cut short.
std::string name_nodes(const Members& members, const std::vector<NodeId>& nodes);

// Tells an operator what the cluster waits for, and what can be done about it.
std::string explain(const Members& members, const Shortfall& shortfall);

}  // namespace tidecp::consensus

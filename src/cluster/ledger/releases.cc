#include "cluster/ledger/releases.h"

namespace tidecp::ledger {

uint32_t release_of(const State& state, NodeId node) {
  const Member* member = state.roster.find(node);
  return member == nullptr ? 0 : member->protocol;
}

bool is_older(const State& state, NodeId node, NodeId other) {
  const uint32_t release = release_of(state, node);
  return release != 0 && release < release_of(state, other);
}

std::optional<uint32_t> working_release(const State& state) {
  std::optional<uint32_t> release;
  for (const NodeId worker : *state.work.workers) {
    const Member* member = state.roster.find(worker);
    if (member == nullptr || member->booted_at > state.work.attempt) return std::nullopt;
    if (release.value_or(member->protocol) != member->protocol) return std::nullopt;
    release = member->protocol;
  }
  return release;
}

fragments::NodeSet standbys(const State& state) {
  fragments::NodeSet nodes;
  const std::optional<uint32_t> working = working_release(state);
  for (const auto& [node, member] : state.roster.members) {
    if (working && member.protocol != *working) nodes.insert(node);
  }
  return nodes;
}

}  // namespace tidecp::ledger

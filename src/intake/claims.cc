#include "intake/claims.h"

namespace tidecp::intake {
namespace {

constexpr Duration kPatience = 5s;

// By then a batch that is still not admitted has been given up, and one that is published has been
// measured by every writer.
constexpr Duration kLife = 30s;

}  // namespace

Claims::Claims(net::Rpc& rpc, ledger::Ledger& ledger) : rpc_(rpc), ledger_(ledger) {
  rpc.serve<Claim>([this](NodeId, const Claim& claim) { return grant(claim, ledger_.state()); });
}

bool Claims::claim(const ledger::BatchId& id, uint64_t weight, uint64_t most_ahead) {
  const std::optional<NodeId> leader = ledger_.consensus().leader();
  if (!leader) throw Error(Code::kUnavailable, "this node cannot reach a majority of the cluster");
  const Claim claim{id, weight, most_ahead, ledger_.state().latest_version()};
  return rpc_.call(*leader, claim, kPatience,
                   [&] { return ledger_.consensus().leader() != leader; });
}

void Claims::withdraw(const ledger::BatchId& id) {
  try {
    claim(id, 0, 0);
  } catch (const Error&) {
    return;  // It runs out by itself.
  }
}

bool Claims::grant(const Claim& claim, const ledger::State& state) {
  granted_.erase(claim.id);
  if (claim.weight == 0) return true;
  const Time now = rpc_.env().now();
  const ledger::Producers producers(state);
  uint64_t ahead = state.backlog.pending_entries;
  for (auto it = granted_.begin(); it != granted_.end();) {
    auto& [id, granted] = *it;
    const auto admission = producers.find(id);
    if (admission && admission->version > state.latest_version()) {
      ahead += granted.weight - std::min(granted.weight, admission->entries);
      granted.at = now;
    } else if (now > granted.at + kLife) {
      it = granted_.erase(it);
      continue;
    } else if (admission ? admission->version > claim.measured : !producers.has(id)) {
      ahead += granted.weight;
    }
    ++it;
  }
  if (ahead > claim.most_ahead) return false;
  granted_[claim.id] = {claim.weight, now};
  return true;
}

}  // namespace tidecp::intake

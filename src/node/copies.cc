#include "node/copies.h"

#include <spdlog/spdlog.h>

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

constexpr Duration kPeriod = 250ms;

// Whether a member is too small for rows. The attempt after its boot tells, unless it has tiles and
// plainly the room for them.
bool may_lack_room(const ledger::State& state, NodeId node) {
  const ledger::Member* member = state.roster.find(node);
  if (member == nullptr || state.work.spared.contains(node)) return true;
  const size_t heirs = ledger::fewest_heirs(state.roster.voters().size(), state.spared_members());
  return member->booted_at > state.work.attempt &&
         (state.tiles_of(node) == 0 || member->room_bytes * heirs < state.work.sizing.tensor_bytes);
}

}  // namespace

void Copies::start() {
  site_.rpc.env().spawn([this] {
    for (;; site_.rpc.env().sleep(kPeriod)) repay();
  });
}

std::vector<Copies::Debt> Copies::debts() const {
  const ledger::State& state = site_.ledger.state();
  const NodeId self = site_.rpc.self();
  std::vector<Debt> debts;
  for (const versions::Holding& share : site_.holder.shares()) {
    const auto version = state.versions.retained.find(share.version);
    if (version == state.versions.retained.end() || state.kept.versions.contains(share.version))
      continue;
    const ledger::Published& published = *version->second.published;
    const NodeId backup = published.location().backup_of(share.owner).value_or(share.owner);
    if (share.owner != self && backup != self) continue;  // It was rebuilt for a reader.
    const NodeId other = share.owner == self ? backup : share.owner;
    if (published.attempt != share.attempt || other == self || !state.is_staying(other)) continue;
    // It is never repaid, so only a version that is about to expire may be waited for.
    if (state.work.spared.contains(other) && version->second.pins > 0) continue;
    const ledger::Member& member = *state.roster.find(other);
    const auto repaid = repaid_.find(share);
    const bool has_it = member.booted_at < share.attempt ||
                        (repaid != repaid_.end() && repaid->second == member.boot);
    if (!has_it) debts.push_back({share, other, member.boot});
  }
  return debts;
}

fragments::NodeSet Copies::creditors() const {
  fragments::NodeSet nodes;
  for (const Debt& debt : debts()) nodes.insert(debt.to);
  return nodes;
}

// The oldest go first, so that each of the others is only a patch on the one before.
void Copies::repay() {
  std::erase_if(repaid_, [this](const auto& entry) { return !site_.holder.holds(entry.first); });
  std::map<NodeId, versions::Holder::Sent> last_of_owner;
  fragments::NodeSet failed;
  for (const Debt& debt : debts()) {
    if (failed.contains(debt.to) || !site_.holder.holds(debt.share)) continue;
    if (may_lack_room(site_.ledger.state(), debt.to)) continue;
    try {
      site_.holder.copy_again(debt.share, debt.to, last_of_owner[debt.share.owner]);
      repaid_[debt.share] = debt.boot;
    } catch (const Error& error) {
      spdlog::debug("could not copy version {} again: {}", debt.share.version, error.what());
      // Rows that are lost here too will not come back.
      error.code() == Code::kGone ? void(repaid_[debt.share] = debt.boot) : failed.insert(debt.to);
    }
  }
}

}  // namespace tidecp::node

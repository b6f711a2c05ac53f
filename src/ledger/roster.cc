#include "ledger/roster.h"

namespace tidecp::ledger {

const Member* Roster::find(NodeId node) const {
  const auto member = members.find(node);
  return member == members.end() ? nullptr : &member->second;
}

log::NodeSet Roster::voters() const {
  log::NodeSet voters;
  for (const auto& [id, member] : members) {
    if (member.voter) voters.insert(id);
  }
  return voters;
}

log::NodeSet Roster::voters_after(NodeId changed) const {
  log::NodeSet next = voters();
  next.contains(changed) ? next.erase(changed) : next.insert(changed);
  return next;
}

std::vector<log::NodeSet> Roster::configurations() const {
  if (!changing) return {voters()};
  return {voters(), voters_after(*changing)};
}

log::Receipt Roster::vetted(log::Receipt receipt) const {
  for (const NodeId holder : receipt.holders.list()) {
    const Member* member = find(holder);
    if (member == nullptr || member->booted_at == 0 || member->booted_at > receipt.era) {
      receipt.holders.erase(holder);
    }
  }
  return receipt;
}

std::vector<control::Member> Roster::control_members() const {
  std::vector<control::Member> list;
  list.reserve(members.size());
  for (const auto& [id, member] : members) list.push_back({id, member.address, member.voter});
  return list;
}

std::vector<NodeId> Roster::update(const std::vector<control::Member>& configuration) {
  const bool voted = changing && voters().contains(*changing);
  std::map<NodeId, Member> before = std::exchange(members, {});
  for (const control::Member& listed : configuration) {
    Member& member = members[listed.id];
    if (auto known = before.extract(listed.id)) member = std::move(known.mapped());
    member.address = listed.address;
    member.voter = listed.voter;
  }
  if (changing && (find(*changing) == nullptr || find(*changing)->voter != voted)) changing.reset();

  std::vector<NodeId> gone;
  gone.reserve(before.size());
  for (const auto& [id, member] : before) gone.push_back(id);
  return gone;
}

}  // namespace tidecp::ledger

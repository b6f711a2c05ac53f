#include "cluster/ledger/roster.h"

#include <algorithm>
#include <ranges>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

void Roster::apply(const Entry& entry, const Boot& boot) {
  const auto found = members.find(boot.node);
  if (found == members.end() || found->second.boot == boot.boot) return;
  if (boot.protocol < protocol()) return;
  Member& member = found->second;
  member.url = boot.url;
  member.protocol = boot.protocol;
  member.boot = boot.boot;
  member.booted_at = entry.index;
  member.audited = false;
  member.room_bytes = 0;
  relieved.erase(boot.node);
}

void Roster::apply(const Entry& /*entry*/, const Leave& leave) {
  const auto stays = [&](const auto& member) {
    return member.first != leave.node && member.second.voter && !member.second.leaving;
  };
  if (members.contains(leave.node) && std::ranges::any_of(members, stays)) {
    members[leave.node].leaving = true;
  }
}

void Roster::apply(const Entry& /*entry*/, const Relieve& relieve) {
  const Member* member = find(relieve.node);
  if (member == nullptr || member->boot != relieve.boot) return;
  if (Relief& relief = relieved[relieve.node]; relief != Relief::kStopping) relief = relieve.relief;
}

void Roster::apply(const Entry& entry, const ConvertTo& convert) {
  if (entry.state.founding.settings && protocol() + 1 < convert.level) raise_to(convert.level);
}

void Roster::apply(const Entry& entry, const Convert& /*convert*/) {
  apply(entry, ConvertTo{kLevel8});
}

void Roster::apply(const Entry& entry, const Raise& /*raise*/) {
  if (entry.state.founding.settings && is_of_first_releases() &&
      std::ranges::count(std::views::values(members), kLevel6 - 1, &Member::protocol) == 0) {
    raise_to(kLevel6);
  }
}

void Roster::raise_to(uint32_t level) {
  for (Member& member : std::views::values(members))
    member.protocol = std::max(member.protocol, level);
}

void Roster::apply(const Entry& /*entry*/, const Locate& locate) {
  const auto member = members.find(locate.node);
  if (member != members.end() && member->second.boot == locate.boot) {
    member->second.zone = locate.zone;
    member->second.room_bytes = locate.room_bytes;
  }
}

const Member* Roster::find(NodeId node) const {
  const auto member = members.find(node);
  return member == members.end() ? nullptr : &member->second;
}

fragments::NodeSet Roster::voters() const {
  fragments::NodeSet voters;
  for (const auto& [id, member] : members) {
    if (member.voter) voters.insert(id);
  }
  return voters;
}

fragments::NodeSet Roster::voters_after(NodeId changed) const {
  fragments::NodeSet next = voters();
  next.contains(changed) ? next.erase(changed) : next.insert(changed);
  return next;
}

uint32_t Roster::protocol() const {
  uint32_t least = members.empty() ? 0 : UINT32_MAX;
  for (const auto& [id, member] : members) least = std::min(least, member.protocol);
  return least;
}

std::vector<fragments::NodeSet> Roster::configurations() const {
  if (!changing) return {voters()};
  return {voters(), voters_after(*changing)};
}

fragments::Receipt Roster::vetted(fragments::Receipt receipt) const {
  for (const NodeId holder : receipt.holders.list()) {
    const Member* member = find(holder);
    if (member == nullptr || member->booted_at == 0 || member->booted_at > receipt.era) {
      receipt.holders.erase(holder);
    }
  }
  return receipt;
}

std::vector<consensus::Member> Roster::control_members() const {
  std::vector<consensus::Member> list;
  list.reserve(members.size());
  for (const auto& [id, member] : members) list.push_back({id, member.address, member.voter});
  return list;
}

std::vector<NodeId> Roster::update(const std::vector<consensus::Member>& configuration) {
  const bool voted = changing && voters().contains(*changing);
  const uint32_t level = protocol();
  std::map<NodeId, Member> before = std::exchange(members, {});
  for (const consensus::Member& listed : configuration) {
    Member& member = members[listed.id] = {.protocol = level};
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

Flaw Roster::flaw(const State& /*state*/) const {
  return changing && find(*changing) == nullptr ? "only a member gains or loses a vote" : "";
}

}  // namespace tidecp::ledger

#include "consensus/addresses.h"

#include <fmt/ranges.h>

#include <ranges>

namespace tidecp::consensus {
namespace {

bool lists(const Members& members, NodeId id, const std::string& address) {
  const Member* member = find_member(members, id);
  return member != nullptr && member->address == address;
}

bool share_an_address(const Members& some, const Members& others) {
  return std::ranges::find_first_of(some, others, {}, &Member::address, &Member::address) !=
         some.end();
}

// A peer's place in the operator's list is its id. After a removal the ids have gaps, which a list
// of just the members skips. Where both readings fit, the one wins under which more of the peers
// are where the log has them.
Members identify(Members peers, const Members& stored, NodeId self, const std::string& own) {
  const size_t place = std::ranges::find(peers, own, &Member::address) - peers.begin();
  if (peers.size() == stored.size() && place < stored.size() && stored[place].id == self) {
    Members skipping = peers;
    for (size_t i = 0; i < peers.size(); ++i) skipping[i].id = stored[i].id;
    const auto unmoved = [&](const Members& reading) {
      return std::ranges::count_if(
          reading, [&](const Member& one) { return lists(stored, one.id, one.address); });
    };
    if (place != self || unmoved(skipping) >= unmoved(peers)) return skipping;
  } else if (place < peers.size() && place != self && find_member(stored, self) != nullptr) {
    throw Error(Code::kInvalid,
                "this folder is node {}'s: --peers must list nodes {} in that order", self,
                fmt::join(stored | std::views::transform(&Member::id), ", "));
  }
  return peers;
}

}  // namespace

Addresses::Addresses(Network& network, NodeId self, const Options& options, const Members& stored,
                     Soundness soundness, bool has_run_here)
    : network_(network), self_(self), own_(options.address) {
  if (own_.empty() || stored.empty()) return;
  const Members& given = options.founders;
  const bool displaced = !lists(stored, self, own_);
  const bool damaged = soundness == Soundness::kDamaged;
  const bool moved = options.moved || (given.size() > 1 && !share_an_address(given, stored));
  // Only a witness shows that the folder is the very one that ran at the other address.
  const bool may_be_clone = moved && soundness != Soundness::kSound && !has_run_here;
  is_copy_ = displaced && (damaged || may_be_clone);
  if (!is_copy_ && !(moved && (displaced || damaged))) return;

  const Members peers =
      options.founders_have_their_ids ? given : identify(given, stored, self, own_);
  for (const Member& member : stored) {
    const Member* peer = find_member(peers, member.id);
    if (peer == nullptr && !is_copy_) continue;
    corrections_[member.id] = {member.address, peer != nullptr ? peer->address : ""};
  }
}

Members Addresses::locate(Members members) const {
  for (Member& member : members) {
    const auto found = corrections_.find(member.id);
    if (found == corrections_.end()) continue;
    if (found->second.stored == member.address) member.address = found->second.actual;
  }
  return members;
}

void Addresses::update(const Raft& raft) {
  if (!corrections_.empty() && raft.caught_up() && lists(raft.log().members(), self_, own_)) {
    corrections_.clear();
    addressed_from_.reset();
    expected_from_.reset();
  }
  set_addresses(raft);
  set_expectations(raft);
}

void Addresses::set_addresses(const Raft& raft) {
  const Log& log = raft.log();
  const EntryId source = log.id_at(log.members_index());
  if (std::exchange(addressed_from_, source) == source) return;
  // A voter that is being removed is still asked, also after a restart.
  for (const Member& member : locate(raft.electorate().widest())) {
    if (find_member(log.members(), member.id) == nullptr && member.id != raft.leader()) {
      network_.set_address(member.id, member.address);
    }
  }
  Members members = locate(log.members());
  for (const Member& member : members) {
    // The leader has told its own address, which an old configuration must not replace.
    if (member.id != raft.leader() && !lists(addressed_, member.id, member.address)) {
      network_.set_address(member.id, member.address);
    }
  }
  addressed_ = std::move(members);
}

// Only a committed configuration may shut a peer out, since any other may yet be undone.
void Addresses::set_expectations(const Raft& raft) {
  const Log& log = raft.log();
  const std::pair source(log.id_at(log.members_index()), log.members_index() <= raft.commit());
  if (std::exchange(expected_from_, source) == source) return;
  const Members& committed = log.members_at(raft.commit());
  for (const Member& member : locate(log.members())) {
    const Member* before = find_member(committed, member.id);
    network_.expect(member.id, member.address, before != nullptr ? before->incarnation : 0,
                    member.incarnation);
  }
  for (const Member& member : log.members()) {
    const bool settled = lists(committed, member.id, member.address);
    network_.set_home(member.id, member.address, settled ? raft.commit() : 0);
  }
}

}  // namespace tidecp::consensus

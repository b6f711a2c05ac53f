#include "consensus/addresses.h"

#include <fmt/ranges.h>

#include <ranges>
#include <sstream>

#include "base/bytes.h"
#include "env/discard.h"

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

constexpr std::string_view kNotePrefix = "peers-";

// It leaves out the node's own entry, which changes with the node's address.
std::string name_note(const Options& options, bool moved) {
  std::string list = moved ? "moved" : "";
  for (const Member& peer : options.founders) {
    list += "," + (peer.address == options.address ? "" : peer.address);
  }
  return fmt::format("{}{:x}-", kNotePrefix, checksum(list));
}

// The name ends in an index. A note can reach the disk, or a backup, before the log up to there.
bool has_note(Disk& disk, const std::string& note, Index commit) {
  return std::ranges::any_of(disk.list(), [&](const std::string& name) {
    Index spent_at = 0;
    return name.starts_with(note) && std::istringstream(name.substr(note.size())) >> spent_at &&
           spent_at <= commit;
  });
}

}  // namespace

Addresses::Addresses(Env& env, NodeId self, const Options& options, const Members& stored,
                     Index commit, Soundness soundness, bool has_run_here)
    : network_(env.network()),
      disk_(env.disk()),
      self_(self),
      own_(options.address),
      note_(name_note(options, options.moved)) {
  if (own_.empty() || stored.empty()) return;
  const Members& given = options.founders;
  const bool displaced = !lists(stored, self, own_);
  const bool damaged = soundness == Soundness::kDamaged;
  is_saved_ = has_note(disk_, note_, commit);
  const bool is_spent = is_saved_ || has_note(disk_, name_note(options, true), commit);
  // Only a witness shows that the folder is the very one that ran at the other address.
  if (is_spent && (!displaced || soundness == Soundness::kSound)) return;
  const bool moved = options.moved || (given.size() > 1 && !share_an_address(given, stored));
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
  if (!spent_at_ && !own_.empty() && raft.caught_up() && lists(raft.log().members(), self_, own_)) {
    spent_at_ = raft.log().members_index();
    if (!std::exchange(corrections_, {}).empty()) {
      addressed_from_.reset();
      expected_from_.reset();
    }
  }
  set_addresses(raft);
  set_expectations(raft);
}

// A full disk must not keep the log from being written. The next start tries again.
void Addresses::save() {
  is_saved_ = true;
  const std::string note = fmt::format("{}{}", note_, *spent_at_);
  try {
    for (const std::string& name : disk_.list()) {
      if (name.starts_with(kNotePrefix)) discard(disk_, name);
    }
    disk_.open(note);
    disk_.sync_names();
  } catch (const Error& error) {
    if (error.code() != Code::kFull) throw;
  }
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

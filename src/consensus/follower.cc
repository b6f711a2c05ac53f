#include "consensus/follower.h"

namespace tidecp::consensus {

void Follower::receive(Append append) {
  Log& log = replica_.log;
  beat_ = std::max(beat_, append.beat);
  if (!agrees_with(append.previous)) {
    const EntryId hint = log.last_within(append.previous).value_or(EntryId{});
    return acknowledge(Mismatch{append.previous.index, hint});
  }
  if (replica_.disk_lags()) append.entries.clear();

  Index index = append.previous.index;
  for (Entry& entry : append.entries) {
    if (agrees_with({entry.term, ++index})) continue;
    if (index <= matched_) throw Error(Code::kConflict, "leader {} changed its log", leader_);
    log.replace_from(index, std::move(entry));
  }
  matched_ = std::max(matched_, index);
  replica_.commit = std::max(replica_.commit, std::min(append.commit, matched_));

  if (!welcome_ && append.welcome && append.welcome->boot == replica_.boot) {
    welcome_ = append.welcome->index;
  }
  if (append.wants_ack) acknowledge();
}

void Follower::receive(Install install) {
  const EntryId last = install.snapshot.last;
  if (!agrees_with(last)) replica_.log.adopt(std::move(install.snapshot));
  matched_ = std::max(matched_, last.index);
  replica_.commit = std::max(replica_.commit, last.index);
  acknowledge();
}

void Follower::step() {
  const bool welcomed =
      replica_.abstaining && welcome_ && *welcome_ <= std::min(replica_.commit, durable());
  if (welcomed) replica_.abstaining = false;
  if (welcomed || durable() > acknowledged_) acknowledge();
}

bool Follower::agrees_with(EntryId id) const {
  if (id.index < replica_.log.base().index || replica_.log.holds(id)) return true;
  if (id.index > replica_.commit) return false;
  throw Error(Code::kConflict, "leader {} contradicts committed entry {}", leader_, id.index);
}

void Follower::acknowledge(std::optional<Mismatch> mismatch) {
  acknowledged_ = durable();
  replica_.send(leader_, Ack{replica_.term, replica_.boot, replica_.abstaining,
                             replica_.shows_damage(), beat_, matched_, acknowledged_, mismatch});
}

}  // namespace tidecp::consensus

#include "consensus/follower.h"

namespace tidecp::consensus {

void Follower::receive(Append append) {
  Log& log = replica_.log;
  beat_ = std::max(beat_, append.beat);
  if (!agrees_with(append.previous)) {
    const EntryId hint = log.last_within(append.previous).value_or(EntryId{});
    return acknowledge(Mismatch{append.previous.index, hint});
  }
  if (replica_.disk_lags()) append.entries = {};

  Index index = append.previous.index;
  for (const Entry& entry : *append.entries) {
    if (agrees_with({entry.term, ++index})) continue;
    if (index <= matched_) throw Error(Code::kConflict, "leader {} changed its log", leader_);
    log.replace_from(index, entry);
  }
  matched_ = std::max(matched_, index);
  replica_.commit = std::max(replica_.commit, std::min(append.commit, matched_));

  if (const auto& welcome = append.welcome; welcome && welcome->boot == replica_.boot) {
    if (!welcome_ || welcome->index > welcome_->index) welcome_ = welcome;
  }
  if (append.wants_ack) acknowledge();
}

void Follower::receive(Install install) {
  const EntryId last = install.snapshot.last;
  if (!agrees_with(last)) {
    if (install.snapshot.contradicts(replica_.log.id_at(replica_.commit))) refuse(replica_.commit);
    replica_.log.adopt(std::move(install.snapshot));
  }
  matched_ = std::max(matched_, last.index);
  replica_.commit = std::max(replica_.commit, last.index);
  acknowledge();
}

void Follower::step() {
  if (welcome_ && welcome_->index <= matched_) replica_.heed(*welcome_);
  const std::pair news(replica_.caught_up(), replica_.badge.incarnation);
  if (std::exchange(told_, news) != news || durable() > acknowledged_) acknowledge();
}

bool Follower::agrees_with(EntryId id) const {
  const Log& log = replica_.log;
  if (id.index < log.base().index ? !log.snapshot()->contradicts(id) : log.holds(id)) return true;
  if (id.index <= replica_.commit) refuse(id.index);
  return false;
}

void Follower::refuse(Index index) const {
  throw Error(Code::kConflict, "leader {} contradicts committed entry {}", leader_, index);
}

void Follower::acknowledge(std::optional<Mismatch> mismatch) {
  acknowledged_ = durable();
  replica_.send(leader_, Ack{replica_.term,
                             replica_.voice(),
                             replica_.caught_up(),
                             beat_,
                             matched_,
                             acknowledged_,
                             mismatch,
                             {replica_.address_to_tell()}});
}

}  // namespace tidecp::consensus

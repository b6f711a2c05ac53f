#include "consensus/tail.h"

namespace tidecp::consensus {

std::optional<Tail> tail_of(const Log& log, const TailRequest& request) {
  Index shared = log.holds(request.last) ? request.last.index : request.commit;
  if (log.last() <= request.last || shared > log.last().index) return std::nullopt;
  Tail tail;
  if (shared < log.base().index) {
    tail.snapshot = *log.snapshot();
    shared = tail.snapshot->last.index;
  }
  tail.previous = log.id_at(shared);
  while (shared < log.last().index) tail.entries.push_back(log.at(++shared));
  return tail;
}

bool improves(const Tail& tail, const Replica& replica) {
  const Log& log = replica.log;
  if (tail.last() <= log.last() || !is_well_formed(tail.entries)) return false;
  if (!log.holds(tail.previous)) {
    return tail.snapshot && tail.snapshot->last == tail.previous &&
           is_well_formed(tail.snapshot->members) && tail.previous.index > replica.commit;
  }
  for (Index index = tail.previous.index; const Entry& entry : tail.entries) {
    if (!log.holds({entry.term, ++index})) return index > replica.commit;
  }
  return false;
}

void adopt(Tail tail, Replica& replica) {
  Log& log = replica.log;
  if (!log.holds(tail.previous)) {
    log.adopt(*std::move(tail.snapshot));
    replica.commit = tail.previous.index;
  }
  for (Index index = tail.previous.index; Entry & entry : tail.entries) {
    if (!log.holds({entry.term, ++index})) log.replace_from(index, std::move(entry));
  }
}

}  // namespace tidecp::consensus

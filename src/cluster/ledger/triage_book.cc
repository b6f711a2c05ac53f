#include "cluster/ledger/triage_book.h"

#include <absl/container/flat_hash_set.h>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

void TriageBook::apply(const Entry& entry, const Judge& judge) {
  findings::Triage next = *cases;
  if (!next.record(judge.subject, judge.decision, {})) {
    absl::flat_hash_set<findings::Subject> remembered;
    for (const findings::Revision& it : entry.state.findings.book->history().all())
      remembered.insert(it.finding.subject());
    next.make_room([&](const findings::Subject& it) { return remembered.contains(it); }, {});
    next.record(judge.subject, judge.decision, {});
  }
  cases = Shared(std::move(next));
}

}  // namespace tidecp::ledger

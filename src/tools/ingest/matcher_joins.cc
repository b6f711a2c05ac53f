// How a Matcher finds where the pairing of one-way flows starts over, in a join with no headers.
//
// A log that is joined to another must give the entries that it gave by itself, so no flow is
// paired across the join. But a row may equal a known log's first by chance, and an earlier run may
// not have known that log. So such a row changes nothing while the chain's own receipts go on to
// match. Elsewhere a scout reads on as if a log began there, and only a trial that it accepts makes
// a join.

#include "tools/ingest/matcher.h"

namespace tidecp::ingest {

// Returns whether one is sent, to a possible join above all entries that are still to be placed.
bool Matcher::send_scout() {
  if (!held_.empty()) return send_scout(held_.front().place());
  return log_.possible_join() && log_.waiting().empty() && send_scout(log_.line_number());
}

// The same for one on line `last` or above.
bool Matcher::send_scout(uint64_t last) {
  if (is_scout_ || !log_.may_join_between(0, last)) return false;
  log_.suppose_join(held_);

  auto held = std::exchange(held_, {});
  auto repeated = std::exchange(repeated_, {});
  scout_ = std::make_shared<Matcher>(*this);
  held_ = std::move(held);
  repeated_ = std::move(repeated);

  scout_->is_scout_ = true;
  scout_->chain_ = {chain_.name, chain_.rival, chain_.producer, {}, 0, chain_.matched};
  scout_->cursor_ = 0;
  scout_->checked_ = {};
  scout_->is_placed_ = false;
  return true;
}

Matcher::Step Matcher::follow_scout(bool complete) {
  Matcher& scout = *scout_;
  if (scout.held_.empty()) {
    if (!scout.read(complete)) return log_.waiting().empty() ? recall_scout(false) : Step::kNothing;
    const Entry& first = scout.held_.front();
    if (first.place() != log_.possible_join()) return recall_scout(false);  // It is a reply anyway.
    if (const auto seen = repeated_.find(first.name); seen != repeated_.end()) {
      scout.repeated_.insert(*seen);
    }
  }
  const Step step = scout.next(complete);
  if (scout.chains_ > chains_) return recall_scout(true);
  return step == Step::kNew ? recall_scout(false) : step;
}

Matcher::Step Matcher::recall_scout(bool is_join) {
  if (!is_join) own_rivals_ = std::move(scout_->own_rivals_);
  scout_ = nullptr;
  if (is_join) {
    log_.accept_join(held_);
  } else {
    log_.reject_join();
  }
  cursor_ = 0;
  checked_ = {};
  return Step::kProgress;
}

}  // namespace tidecp::ingest

#pragma once

#include "consensus/log.h"

namespace tidecp::consensus {

// A record or a snapshot's state as the log keeps it: compressed if it is large.
Bytes pack(BytesView bytes);
Bytes unpack(BytesView packed);  // Throws kCorrupt.

// Carries a state machine through the committed entries.
class Applier {
 public:
  // `machine` must outlive it.
  explicit Applier(StateMachine& machine) : machine_(machine) {}

  void apply(const Log& log, Index commit);
  Index applied() const { return applied_; }
  bool has_records() const { return has_records_; }  // Among what it has applied.

 private:
  StateMachine& machine_;
  Index applied_ = 0;
  bool has_records_ = false;
};

}  // namespace tidecp::consensus

#pragma once

#include "env/env.h"

namespace tidecp::leader {

// Weighs the evidence that one link loses packets: the resends beyond a tolerable share of what was
// sent, summed over the rounds of probes. Slight loss drains the sum, however busy the link is.
class LossGauge {
 public:
  // Once a round. `answered` says that the last probe was.
  void note(Transmissions round, bool answered);

  // From 0 to kProbeWindow.
  int level() const;

 private:
  int64_t excess_ = 0;  // In packets sent.
  size_t clean_rounds_ = 0;
  bool rising_ = false;
};

}  // namespace tidecp::leader

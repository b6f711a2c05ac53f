#pragma once

#include <optional>

#include "cluster/leader/steadiness.h"

namespace tidecp::leader {

// When the next version takes its batches. A version has fixed costs, and solves each row that it
// touches however few entries name it. So versions come as seldom as the target for freshness
// allows, unless they are cheap or waiting would gather nothing more. It reads no clock.
class Pace {
 public:
  // How long after it is sent a batch should be readable, if the operator has not said.
  static Duration usual_freshness(size_t workers);

  void note_offer(Time now);
  void note_admission(Time now, uint64_t batches);
  void note_publication(Time now, Duration freshness);

  // In a stream, about when the next admission will be. That needs a publication too.
  std::optional<Time> foreseen_admission(Duration freshness) const;

  // The time for an admission that is not full.
  Time next_admission(Duration freshness) const;

 private:
  Steadiness steadiness_;
  Time offered_at_;
  std::optional<Time> admitted_at_;  // The last time.
  Time measured_;                    // The admission that `took_` last learnt from.
  Duration longest_gap_{};           // Lately, between two offers with no admission between them.
  Duration took_{};                  // From an admission to its version, smoothed.
};

}  // namespace tidecp::leader

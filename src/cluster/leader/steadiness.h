#pragma once

#include <optional>

#include "base/types.h"

namespace tidecp::leader {

// Tells a stream from senders that each wait for their acknowledgement. At first they look alike,
// but only a stream keeps its rate while admissions are held back, so it tries that now and then.
// It reads no clock.
class Steadiness {
 public:
  void note_admission(Time now, uint64_t batches);

  bool is_stream() const { return state_ == State::kHolding; }

 private:
  //   kWatching -> kHolding  Batches have come without a pause for some seconds.
  //   kHolding -> kWatching  They have slowed down, or paused.
  enum class State : uint8_t { kWatching, kHolding };

  void enter(State state, Time now);

  State state_ = State::kWatching;
  Time since_;
  std::optional<Time> admitted_at_;
  double batches_ = 0;  // Since then.
  double rate_ = 0;     // In batches a second, before they were held back.
  double missing_ = 0;  // The seconds' worth of batches by which they have lately fallen short.
  int failures_ = 0;    // Tries in a row that soon slowed the senders.
};

}  // namespace tidecp::leader

#pragma once

#include "engine/attempt/tally.h"
#include "net/hubs.h"

namespace tidecp::engine {

// On the root: which workers should be the hubs. Every round waits for a hub a dozen times, so each
// should be the promptest of its group. It reads no clock.
class HubChoice {
 public:
  void note_round(std::span<const Tally> by_seat);

  // The seats of better hubs than these, or none if a change is not worth its new connections.
  std::vector<size_t> improve(const net::Hubs& hubs);

 private:
  // Sums in which older rounds count less.
  struct Record {
    double seconds = 0;
    double entries = 0;
  };

  std::vector<Record> records_;  // By seat.
  double rounds_ = 0;
  int rest_ = 4;  // The rounds until hubs may change.
};

}  // namespace tidecp::engine

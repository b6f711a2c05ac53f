#pragma once

#include "cluster/ledger/sensor_book.h"

namespace tidecp::ledger {

// The leader dates a batch at once, unless its last stamp is more recent than this.
inline constexpr std::chrono::seconds kStampInterval{5};

// For batches that were still undated when their cluster stopped, or was backed up.
inline StampSensors stamp_of_left_over(const SensorBook& book, int64_t now) {
  int64_t last = 0;
  for (const auto& [name, sensor] : book.sensors) last = std::max(last, sensor.last_batch);
  return {last == 0 ? now : std::min(now, last + kStampInterval.count())};
}

}  // namespace tidecp::ledger

#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/types.h"

namespace tidecp::bench {

inline Time now() { return std::chrono::steady_clock::now(); }

// Returns false, and early, if a stop is requested.
inline bool sleep_until(Time time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace tidecp::bench

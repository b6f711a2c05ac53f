#pragma once

// A record of when each phase of the work ran on this node, and of what its thread waited for.
// Nothing is recorded until start() is called. All other functions are thread-safe.
//
// It is off by default, since it writes about 10 MB an hour for as long as the node runs. Turn it
// on with --timeline to see which phase and which node hold versions up. See
// journal/where-the-time-goes.md.

#include <array>
#include <cstdint>
#include <string>

#include "base/types.h"

namespace tidecp::timeline {

// Appends to that file, in the JSON array form of the Trace Event Format. Throws kIo.
void start(const std::string& path, NodeId node);

enum class Cause : uint8_t { kSending, kDisk, kLock, kOthers };
inline constexpr size_t kCauses = 4;

// While it lives, this thread is not computing. Waits must not nest.
class Wait {
 public:
  explicit Wait(Cause cause);
  Wait(const Wait&) = delete;
  Wait& operator=(const Wait&) = delete;
  ~Wait();

 private:
  const Cause cause_;
  const Duration began_;
};

// Is recorded when it ends. The nodes that run one phase together give it the same arguments.
class Phase {
 public:
  Phase(std::string_view name, uint64_t attempt, uint64_t number);
  Phase(const Phase&) = delete;
  Phase& operator=(const Phase&) = delete;
  ~Phase();

  // Ends this phase, and begins another with the same numbers.
  void go_on_to(std::string_view name);

 private:
  struct Clocks {
    Duration wall{};
    Duration processor{};
    std::array<Duration, kCauses> waited{};
  };

  static Clocks read_clocks();

  std::string_view name_;  // It must outlive the phase, and need no escapes in JSON.
  const uint64_t attempt_;
  const uint64_t number_;
  Clocks began_;
};

}  // namespace tidecp::timeline

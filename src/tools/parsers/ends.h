#pragma once

#include <span>

#include "base/key.h"
#include "tools/parsers/sighting.h"

namespace tidecp::parsers {

// The two ends of a record, the same for both directions.
struct Ends {
  Ends() = default;
  Ends(const Sighting& record, std::span<const Key> cell);

  uint64_t key = 0;
  bool src_is_first = false;
  int rise = 0;  // It is positive if the source's port is more like a service's.
  int lean = 0;  // What `rise` would be, where the times go before the ports.
};

}  // namespace tidecp::parsers

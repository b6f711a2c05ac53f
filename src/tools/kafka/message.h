#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace tidecp::kafka {

struct Message {
  int64_t offset = 0;
  int64_t time = 0;  // In epoch milliseconds, or -1 if the broker keeps none. It need not rise.
  std::string_view payload;
  std::string_view key;
};

// Tells a message from any other that a topic of the same name may have at its offset.
struct Mark {
  int64_t offset = 0;
  int64_t time = 0;
  uint64_t hash = 0;

  static Mark of(const Message& it) { return {it.offset, it.time, checksum(it.payload)}; }
  bool operator==(const Mark&) const = default;
};

}  // namespace tidecp::kafka

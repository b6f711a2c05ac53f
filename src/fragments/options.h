#pragma once

#include <cstdint>

namespace tidecp::fragments {

struct Options {
  // Always left free, for the control log. Stripes also leave room for the next checkpoint.
  uint64_t reserve_bytes = uint64_t{32} << 20;
  uint64_t least_headroom_bytes = uint64_t{512} << 20;
  uint64_t file_bytes = uint64_t{64} << 20;
  uint64_t scrub_bytes_per_second = uint64_t{2} << 20;  // 0 turns the scrub off.
};

}  // namespace tidecp::fragments

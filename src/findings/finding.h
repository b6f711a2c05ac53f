#pragma once

#include <array>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/key.h"
#include "base/types.h"

namespace tidecp::findings {

enum class Kind : uint8_t { kPortScan, kHostScan, kBeacon };
inline constexpr std::array<std::string_view, 3> kKindNames = {"port_scan", "host_scan", "beacon"};

inline std::string_view name_of(Kind kind) { return kKindNames.at(static_cast<size_t>(kind)); }

// A scan or a beacon, and what was counted to find it. Control records store it.
struct Finding {
  uint64_t id = 0;   // Zero until the book has listed it.
  Version born = 0;  // No earlier version lists it.
  Kind kind = Kind::kPortScan;
  float score = 0;     // From 0 to 1.
  std::string reason;  // It names no host, so it stays true when some are hidden.

  // None of these is empty. A wide mode has only its first labels: see Policy.
  std::vector<Key> src, dst, port;
  std::vector<Key> networks;  // Of 256 addresses each, that a host scan's destinations lie in.
  std::vector<Key> hours;     // The newest bins in which it was active, ascending. Never empty.
  Key first_seen;             // Its first bin, which may have expired.

  uint64_t sources = 0;
  uint64_t destinations = 0;
  uint64_t ports = 0;
  double flows = 0;

  std::vector<uint64_t> components;  // Those of the model that show it, the best first.

  // Two findings with one subject are the same finding: a scan is known by its source, and a beacon
  // by its target.
  using Subject = std::tuple<Kind, Key, Key>;
  Subject subject() const {
    return kind == Kind::kBeacon ? Subject(kind, dst.at(0), port.at(0))
                                 : Subject(kind, src.at(0), Key());
  }

  bool operator==(const Finding&) const = default;
};

// The first of the 256 addresses around a host: its /24, in IPv4.
constexpr Key network_of(Key host) { return {host.high, host.low & ~uint64_t{0xff}}; }

}  // namespace tidecp::findings

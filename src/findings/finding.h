#pragma once

#include <array>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/key.h"
#include "base/shared.h"
#include "base/types.h"
#include "findings/key_set.h"

namespace tidecp::findings {

enum class Kind : uint8_t { kPortScan, kHostScan, kBeacon };
inline constexpr std::array<std::string_view, 3> kKindNames = {"port_scan", "host_scan", "beacon"};

inline std::string_view name_of(Kind kind) { return kKindNames.at(static_cast<size_t>(kind)); }

// A field that the encoding of its struct leaves out, because protocol level 4 lacks it. From level
// 5 on, it is sent and stored beside the struct.
template <class T>
struct Beside {
  T value;

  void write(wire::Writer& /*writer*/) const {}
  static Beside read(wire::Reader& /*reader*/) { return {}; }
  bool operator==(const Beside&) const = default;
};

// A source that calls one destination and port about as often in every bin that it is active in.
struct Caller {
  struct Trace {
    KeySet bins;           // Those with flows, each as its start divided by its length.
    bool is_probe = true;  // The fibre could be part of a host scan.
  };

  Key source;
  float level = 0;    // Flows in a usual bin.
  float wobble = 0;   // The mean distance from that, as a share of it.
  uint32_t bins = 0;  // In which it kept to that level.
  double flows = 0;
  uint64_t first_bin = 0;  // In epoch seconds.
  uint64_t last_bin = 0;
  Beside<Trace> trace;
};

// What filters need to know of a finding, beyond its lists. Control records store it.
struct Detail {
  KeySet hosts;  // A scan's destinations, or a beacon's sources if `src` lacks any.
  KeySet ports;

  Bytes targets;  // Of a scan: its encoded Targets, unless they are too large.

  // Of a beacon.
  Bytes callers;  // The strongest first, each with its trace.
  bool is_rare = false;
  uint64_t bin_seconds = 0;

  // As for a finding that was recorded at protocol level 4, or that the ledger had no room for.
  bool is_missing() const { return ports.packed.empty(); }
  size_t bytes() const {
    return hosts.packed.size() + ports.packed.size() + targets.size() + callers.size();
  }
  bool operator==(const Detail&) const = default;
};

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

  Beside<Shared<Detail>> detail;

  // Two findings with one subject are the same finding: a scan is known by its source, and a beacon
  // by its target.
  using Subject = std::tuple<Kind, Key, Key>;
  Subject subject() const {
    return kind == Kind::kBeacon ? Subject(kind, dst.at(0), port.at(0))
                                 : Subject(kind, src.at(0), Key());
  }

  bool operator==(const Finding&) const = default;
};

// The details of some findings, in their order.
using Details = std::vector<Shared<Detail>>;
Details details_of(std::span<const Finding> findings);

// Does nothing unless there is one for each.
void attach(const Details& details, std::span<Finding> findings);

inline constexpr uint64_t kNetworkHosts = 256;

// The first of the 256 addresses around a host: its /24, in IPv4.
constexpr Key network_of(Key host) { return {host.high, host.low & ~(kNetworkHosts - 1)}; }

}  // namespace tidecp::findings

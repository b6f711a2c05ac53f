#pragma once

#include <array>
#include <map>
#include <numeric>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/key.h"
#include "base/types.h"
#include "base/wire.h"
#include "findings/key_set.h"

namespace tidecp::findings {

// Records store the numbers, so a new kind goes at the end.
enum class Kind : uint8_t { kPortScan, kHostScan, kBeacon, kDistributedScan };
inline constexpr std::array<std::string_view, 4> kKindNames = {"port_scan", "host_scan", "beacon",
                                                               "distributed_scan"};

// Whether its subject is its only source.
constexpr bool is_of_one_source(Kind kind) { return kind <= Kind::kHostScan; }

inline std::string_view name_of(Kind kind) { return kKindNames.at(static_cast<size_t>(kind)); }

// A number for each kind. It is stored with its length, so that kinds can be added.
struct ByKind {
  std::vector<uint64_t> counts = std::vector<uint64_t>(kKindNames.size());

  uint64_t& operator[](Kind kind) { return counts.at(static_cast<size_t>(kind)); }
  uint64_t operator[](Kind kind) const { return counts.at(static_cast<size_t>(kind)); }
  uint64_t total() const { return std::reduce(counts.begin(), counts.end()); }

  static ByKind read(wire::Reader& reader) {
    ByKind numbers{reader.get<std::vector<uint64_t>>()};
    numbers.counts.resize(kKindNames.size());
    return numbers;
  }
  bool operator==(const ByKind&) const = default;
};

// Two findings with one subject are the same finding, unless they are moving beacons of two sites.
// A scan is known by its source, a beacon by
// its destination and port, or by its source and port if it moves, and a distributed scan by its
// target.
struct Subject {
  Kind kind = Kind::kPortScan;
  Key host;
  // Zero for a scan, unless its target is a network. That has `port.high` bits for its hosts.
  // A moving beacon has 1 there.
  Key port;

  bool is_network() const { return port.high != 0; }
  bool is_moving() const { return kind == Kind::kBeacon && port.high != 0; }

  friend auto operator<=>(const Subject&, const Subject&) = default;

  template <class H>
  friend H AbslHashValue(H state, const Subject& it) {
    return H::combine(std::move(state), it.kind, it.host, it.port);
  }
};

// A source that calls one destination and port about as often in every bin that it is active in.
// Details store it.
struct Caller {
  Key source;
  float level = 0;           // Flows in a usual bin.
  float wobble = 0;          // The mean distance from that level, as a share of it.
  uint32_t steady_bins = 0;  // The bins in which it kept to that level.
  double flows = 0;
  uint64_t first_bin = 0;  // In epoch seconds.
  uint64_t last_bin = 0;
  KeySet bins;           // Those with flows, each as its start divided by its length.
  bool is_probe = true;  // The fibre could be part of a host scan.
};

// What filters need to know of a finding, beyond its lists. Control records of format 5 store it.
struct Detail {
  KeySet hosts;  // A scan's destinations, or a beacon's sources if `src` lacks any.
  KeySet ports;

  Bytes targets;  // Of a scan: its encoded Targets, unless they are too large.

  // Of a beacon.
  Bytes callers;  // The strongest first.
  bool is_rare = false;
  uint64_t bin_seconds = 0;

  // An earlier release recorded the finding without. `hosts` then has only the swept networks.
  bool is_missing() const { return ports.packed.empty(); }
  bool operator==(const Detail&) const = default;
};

// The ordinary traffic that a held scan has come to look like. Findings store the numbers.
enum class Likeness : uint8_t { kNone, kClient, kMonitor, kJob };
inline constexpr std::array<std::string_view, 4> kLikenessNames = {"", "client", "monitor", "job"};

inline std::string_view name_of(Likeness it) { return kLikenessNames.at(static_cast<size_t>(it)); }

// A fibre between a scan's hosts and ports that is too heavy for its rule. Findings store it.
struct Uncounted {
  Key host;
  Key port;
  bool began_as_probe = false;  // It is no older than the scan, and may have been new then.

  friend auto operator<=>(const Uncounted&, const Uncounted&) = default;
};

// What a scan remembers of earlier surveys. See held.h.
struct Standing {
  bool is_provisional = false;  // Whenever it met the rule, it had the counts of ordinary use.
  std::optional<uint64_t> matched_bin;  // If it is held: its newest bin when it last met the rule.
  std::optional<uint64_t> widened_bin;  // Its newest bin when new targets ended its routine.

  bool operator==(const Standing&) const = default;
};

// What one source's scan remembers too, while it has room. Findings store it.
struct ScanMemory {
  // If it has several hosts and ports: the only heavy fibres between them that it lacks, ascending.
  std::optional<std::vector<Uncounted>> uncounted;
  std::vector<Key> provisional_ports;         // Those that stay so once others make it firm.
  std::map<uint64_t, uint64_t> added_by_bin;  // The targets that no earlier pass of a routine had.

  // A routine's window has enough targets for a new scan that only one day has, even if that is the
  // day of its oldest pass. Only the book knows whether they were new then.
  bool has_strays = false;

  bool operator==(const ScanMemory&) const = default;
};

// The labels that a scan had, and has lost with its expired bins.
struct Expired {
  KeySet hosts;
  KeySet ports;
  KeySet sources;

  bool operator==(const Expired&) const = default;
};

// A scan or a beacon, and what was counted to find it. It is stored and sent as a Packed.
struct Finding {
  uint64_t id = 0;   // Zero until the book has listed it.
  Version born = 0;  // No earlier version lists it.
  Kind kind = Kind::kPortScan;
  float score = 0;     // From 0 to 1.
  std::string reason;  // It names no host, so it stays true when some are hidden.

  // None of these is empty. A wide mode has only its first labels: see Policy.
  std::vector<Key> src, dst, port;
  std::vector<Key> hours;  // The newest bins in which it was active, ascending. Never empty.
  Key first_seen;          // Its first bin, which may have expired.

  uint64_t sources = 0;
  uint64_t destinations = 0;
  uint64_t ports = 0;
  double flows = 0;

  std::vector<uint64_t> components;  // Those of the model that show it, the best first.

  Detail detail;

  // Control records of format 5 have none of the fields below.
  std::optional<uint64_t> seen_before;  // An earlier bin that has the same activity.
  float weight = 1;                     // How new the activity is. See set_weight().
  std::vector<float> caller_scores;     // Of a beacon: one for each of the detail's callers.
  Subject target;                       // Of a distributed scan,
  KeySet scanners;                      // and all of its sources.

  // What each source of a distributed scan did, what each address of a moving beacon got, or the
  // Blocks of one source's scan. It is empty if there was no room, and in the findings of 0.6.0,
  // which does not read it.
  Bytes parts;

  // Nor does it read these.
  Standing standing;
  Expired expired;

  // 0.7.0 passes over these.
  Likeness looks_like = Likeness::kNone;
  ScanMemory memory;

  Subject subject() const {
    if (kind == Kind::kDistributedScan) return target;
    if (kind == Kind::kBeacon && dst.size() > 1) return {kind, src.at(0), {1, port.at(0).low}};
    return kind == Kind::kBeacon ? Subject{kind, dst.at(0), port.at(0)} : Subject{kind, src.at(0)};
  }

  bool operator==(const Finding&) const = default;
};

// Where a listed finding is in its life. revise/lifecycle.h has the steps.
enum class Phase : uint8_t {
  kMatching,  // It meets a rule with all that it counts.
  kHeld,      // A scan that does so no longer.
  kOrdinary,  // A held scan that looks like ordinary traffic, and has a low score.
};

inline Phase phase_of(const Finding& finding) {
  if (finding.looks_like != Likeness::kNone) return Phase::kOrdinary;
  return finding.standing.matched_bin ? Phase::kHeld : Phase::kMatching;
}

inline constexpr uint64_t kNetworkHosts = 256;

// The first of the addresses that differ from a host's in so many bits. By default that is its
// *block*, which is a /24 in IPv4.
constexpr Key network_of(Key host, uint64_t host_bits = 8) {
  return {host.high, host.low >> host_bits << host_bits};
}

}  // namespace tidecp::findings

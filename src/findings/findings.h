#pragma once

// Names the scans and beacons in a model of flows, by the rules in docs/findings.md. They depend on
// the factors alone, so every node finds the same in one version.

#include <array>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/key.h"
#include "flows/schema.h"
#include "tensor/values.h"

namespace tidecp::findings {

// How many labels of each column the rules want to see.
inline constexpr size_t kTopLabels = 256;

struct Loading {
  Key key;
  float value = 0;
};

// Columns have unit norm.
struct Component {
  uint64_t id = 0;
  double weight = 0;
  std::array<std::vector<Loading>, flows::kHour> top;  // Per mode, strongest first.
  std::vector<float> hours;                            // One value for each of Model::hours.
};

struct Model {
  uint64_t bin_seconds = 3600;
  tensor::Values values = tensor::Values::kLog1p;
  std::vector<Key> hours;  // Ascending.
  std::vector<Component> components;
};

enum class Kind : uint8_t { kPortScan, kHostScan, kBeacon };
inline constexpr std::array<std::string_view, 3> kKindNames = {"port_scan", "host_scan", "beacon"};

inline std::string_view name_of(Kind kind) { return kKindNames[static_cast<size_t>(kind)]; }

struct Finding {
  Kind kind = Kind::kPortScan;
  uint64_t component = 0;            // The one that shows it best.
  std::vector<uint64_t> components;  // All that show it.
  double score = 0;                  // From 0 to 1.
  std::string reason;                // It names no host, so it stays true when some are hidden.
  std::vector<Key> src, dst, port;   // Strongest first. A wide mode has only its strongest labels.
  std::vector<Key> hours;            // The active ones, ascending. Never empty.
};

// Best first.
std::vector<Finding> find_all(const Model& model);

}  // namespace tidecp::findings

#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "cluster/ledger/book.h"

namespace tidecp::ledger {

// A producer's sensor is its name up to any colon or tilde.
inline std::string_view sensor_of(std::string_view producer) {
  return producer.substr(0, producer.find_first_of(":~"));
}

struct Sensor {
  std::set<std::string> sites;  // That it has sent for. The empty name stands for rows of none.
  uint64_t entries = 0;
  int64_t last_batch = 0;  // In epoch seconds.

  // Among `sites`, the first stands for any that are not known. The second shows that the empty
  // name does not, as it did below level 9 beyond 64 sites.
  static constexpr const char* kUnknownSites = "?";
  static constexpr const char* kAllNoted = "+";

  // Whether a token that is bound to these sites, which ascend, may use its producers.
  bool is_within(std::span<const std::string> bound) const {
    return !sites.empty() && std::ranges::includes(bound, sites);
  }
};

// Comes before a batch of a sensor for sites that it has not sent for.
struct ClaimSensor {
  std::string sensor;
  std::vector<std::string> sites;
  std::vector<std::string> bound;  // The sites of the batch's token, if it has any.
};

// Dates the batches that were admitted since the last such record.
struct StampSensors {
  int64_t wall_seconds = 0;
};

// The book of who feeds the cluster. It keeps a token that is bound to sites away from the ids and
// cursors of other sites' collectors. See journal/bound-tokens.md.
struct SensorBook {
  static constexpr Section kSection{.name = "sensors", .level = kLevel8};

  static constexpr size_t kMostClaimed = 50'000;  // Half of these are kept for bound tokens.
  static constexpr size_t kMostOfSite = 256;      // That bound tokens may claim.
  static constexpr size_t kMostSitesOfSensor = 4096;
  static constexpr size_t kMostUnclaimed =
      10'000;  // Beyond that, the longest silent are forgotten.

  std::map<std::string, Sensor, std::less<>> sensors;
  std::set<std::string, std::less<>> unstamped;
  uint64_t claimed = 0;  // How many have sites.

  void apply(const Entry& entry, const ClaimSensor& claim);
  void apply(const Entry& entry, const StampSensors& stamp);
  void note_batch(std::string_view producer, uint64_t entries);

  // Whether the record would change anything.
  bool would_take(const State& state, const ClaimSensor& claim) const;

  Flaw flaw(const State& /*state*/) const { return {}; }

 private:
  void forget_silent();
};

}  // namespace tidecp::ledger

#pragma once

// Whether the shares that sources have in one target make up a distributed scan.

#include "findings/rules/distributed.h"

namespace tidecp::findings {

// The sum of some sources' shares.
struct Probes {
  std::vector<Key> sources;               // Ascending.
  std::vector<Key> labels;                // Likewise.
  std::vector<uint64_t> first_bins;       // One for each label.
  std::map<Key, uint64_t> fibres_by_bin;  // Each bin, with the fibres that began in it.
  std::map<Key, uint64_t> most_by_bin;    // The most of those that one source has.
  Sums<uint64_t, Tries> tries;            // By bin.
  uint64_t last_start = 0;                // The first bin of the source that began last.
  uint64_t fibres = 0;
  uint64_t most_of_one = 0;  // The fibres of the source that has most.
  double flows = 0;
  std::vector<Share> shares;  // By source, or none if they have too many fibres.

  static Probes of(std::span<const Share* const> shares);
  void add(const Probes& other);
};

// The first bin of a pass that they have repeated. See repeated_pass().
std::optional<uint64_t> repeated_pass(const Subject& target, const Probes& probes);

// Whether they have as many targets as a scan.
bool is_wide(const Probes& probes);

// A target's sources, in groups that can be left out of its scan. So neither a lone scanner nor the
// target's regular clients hide that. Those of workers add.
struct Squads {
  struct Trait {
    uint64_t size =
        0;  // Zero if a share is too small to be a scan, and one more for each doubling.
    Share::Habit habit = Share::Habit::kSingle;

    friend auto operator<=>(const Trait&, const Trait&) = default;
  };

  Sums<uint64_t, Sums<Trait, Probes>> by_circle;  // See circle_of().

  static Squads of(const Subject& target, std::span<const Share* const> shares);
  void add(const Squads& other) { by_circle.add(other.by_circle); }

  // Each circle is judged by itself, and those that have a scan are added up.
  std::optional<Probes> scan_of(const Subject& target) const;
};

}  // namespace tidecp::findings

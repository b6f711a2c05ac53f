#pragma once

#include <absl/container/flat_hash_map.h>

#include "findings/novelty/target.h"

namespace tidecp::patterns {

// An anchor with fewer births in a period is neither judged nor remembered.
inline constexpr uint32_t kLeastBirths = 3;

// The surprise in nats of so many births: the deviance of a negative binomial. It is zero unless
// they are over twice what was expected.
float burst_surprise(double births, double expected);

// An anchor that may get a sighting.
struct Candidate {
  Anchor anchor;
  float priority = 0;  // The highest claims a fibre.

  // Of a burst.
  float expected = 0;
  float least_surprise = 0;  // Of the births that it has left after the others' claims.

  float surprise = 0;          // Of a burst, or of each of the single fibres.
  float earlier_surprise = 0;  // Of such a fibre's earlier sightings.
  bool is_outlier = false;     // It is far heavier than the rest of any burst, and so claims first.
};

// The share that each port has of all births, of late. Every worker has the same.
class PortShares {
 public:
  static constexpr size_t kBuckets = 4096;

  static size_t bucket_of(uint32_t port) { return (port ^ port >> 12 << 8) % kBuckets; }

  void learn(std::span<const double> births_by_bucket);
  float of(uint32_t port) const { return shares_[bucket_of(port)]; }

 private:
  std::vector<float> shares_ = std::vector<float>(kBuckets);
  int periods_ = 0;
};

// How many births some anchors usually have in a period.
class Rates {
 public:
  // What a period is taken for.
  struct Turn {
    uint32_t tick = 0;
    bool judges = true;
    bool learns = true;
    size_t most_anchors = SIZE_MAX;
  };

  // Returns what was expected: the anchor's own rate, or `prior` if that is more. Adds a candidate
  // if the births surprise. Such a burst is usual only at the same time of the next day.
  float observe(const Anchor& anchor, uint32_t births, float prior, Turn turn,
                std::vector<Candidate>& candidates);

  void forget_idle(uint32_t tick);
  size_t size() const { return by_anchor_.size(); }

  static constexpr size_t kAnchorBytes = 32;  // With a table's spare room.

 private:
  struct Rate {
    float mean = 0;
    float burst = 0;          // The most births of its bursts in the last day,
    uint32_t burst_ages = 0;  // and a bit for each of those, as of
    uint16_t last_tick = 0;
    uint16_t carried = 0;  // The nats of recent periods that were too few by themselves.
  };

  absl::flat_hash_map<uint32_t, Rate> by_anchor_;  // By a part of the digest.
};

}  // namespace tidecp::patterns

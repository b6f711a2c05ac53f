#pragma once

#include <absl/container/flat_hash_map.h>

#include <bit>

#include "findings/novelty/target.h"

namespace tidecp::patterns {

// An anchor with fewer births in a period is neither judged nor remembered.
inline constexpr uint32_t kLeastBirths = 3;

// In nats: the surprise that makes a burst, and from which smaller ones add up over the periods.
// Chance gives many hosts a few new callers, so they do only for a source, and at a host and port
// that has no settled caller.
inline constexpr float kBurstSurprise = 12;
inline constexpr float kLeastOfSource = 5;
inline constexpr float kLeastOfQuietPort = 4;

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

  // Of a burst: about the most that the sums of its labels take while its fibres are claimed.
  double claim_bytes() const;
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

// Some of the fibres to one host and port.
struct Crowd {
  double fibres = 0;
  double sum = 0;  // Of their values,
  double squares = 0;

  void add(double value, double count) {
    *this = {fibres + count, sum + count * value, squares + count * value * value};
  }
};

// How many births some anchors usually have in a period, and how heavy some services' fibres are.
class Rates {
 public:
  // What a period is taken for.
  struct Turn {
    uint32_t tick = 0;
    bool judges = true;
    bool learns = true;
    size_t most_bytes = SIZE_MAX;
    bool is_late = false;  // It has only the late rows.
  };

  // Returns what was expected: the anchor's own rate, or `prior` if that is more. Adds a candidate
  // if the births surprise. Such a burst is usual only at the same time of the next day. A smaller
  // surprise counts towards one if it is at least `least`, and is otherwise learnt as usual.
  float observe(const Anchor& anchor, uint32_t births, float prior, float least, Turn turn,
                std::vector<Candidate>& candidates);

  void prefetch(const Anchor& anchor) const {
    usual_.prefetch(static_cast<uint32_t>(anchor.digest()));
  }

  // Late rows come without the other fibres to their host and port, so those are remembered.
  void note_crowd(Target endpoint, Crowd crowd, Turn turn);
  Crowd crowd_at(Target endpoint) const;

  void forget_idle(uint32_t tick);
  size_t bytes() const {
    return kAnchorBytes * (usual_.size() + 2 * bursts_.size() + 3 * crowds_.size());
  }

 private:
  static constexpr size_t kAnchorBytes = 16;  // With a table's spare room.

  // All that is known of nearly all anchors.
  struct Usual {
    uint32_t mean_bits : 24 = 0;  // The upper ones of a float.
    uint32_t last_tick : 7 = 0;
    uint32_t has_bursts : 1 = 0;

    float mean() const { return std::bit_cast<float>(uint32_t{mean_bits} << 8); }
    uint32_t idle_at(uint32_t tick) const { return (tick - last_tick) % (1 << 7); }
  };
  struct Bursts {
    float most = 0;        // The most births of those in the last day,
    uint32_t ages = 0;     // and a bit for each, as of the last tick.
    uint16_t carried = 0;  // The nats of recent periods that were too few by themselves.
  };

  // Both go by a part of the digest.
  absl::flat_hash_map<uint32_t, Usual> usual_;
  absl::flat_hash_map<uint32_t, Bursts> bursts_;
  absl::flat_hash_map<Target, std::pair<Crowd, uint32_t>> crowds_;  // With their ticks.
};

}  // namespace tidecp::patterns

#pragma once

// A pattern is a sparse rank-one component of what is new. Control records store these structs.

#include <array>
#include <map>

#include "base/shared.h"
#include "findings/patterns/factor.h"

namespace tidecp::patterns {

inline constexpr int kLabelModes = 3;  // Source, destination and port.

// Patterns are judged by *periods*: the fewest bins that make an hour.
constexpr uint64_t period_seconds(uint64_t bin_seconds) {
  return bin_seconds == 0 ? 3600 : (3599 / bin_seconds + 1) * bin_seconds;
}

// What the cells of one sighting have in common. novelty/target.h has the form of `target`.
struct Anchor {
  enum class Kind : uint8_t {
    kSourceHost,
    kSourcePort,
    kHostPort,
    kNetworkPort,
    kSource,
    kHost,
    kFibre,  // Single fibres to a host and port, which recur or are heavy.
  };

  Kind kind{};
  uint64_t source = 0;  // A hash, or zero for any.
  uint64_t target = 0;

  uint64_t digest() const { return hash({source, target}, static_cast<uint64_t>(kind)); }

  friend auto operator<=>(const Anchor&, const Anchor&) = default;
};

// The first and the last period in which an anchor had a burst of new fibres, by their starts.
struct Burst {
  uint64_t first = 0;
  uint64_t last = 0;

  bool operator==(const Burst&) const = default;
};

// What a pattern did in one period.
struct Activity {
  uint64_t weight = 0;
  float surprise = 0;  // In nats.

  bool operator==(const Activity&) const = default;
};

// The marginal sums of some cells.
struct Block {
  static constexpr size_t kMostAnchors = 32;
  static constexpr size_t kMostPeriods = 72;

  std::array<Factor, kLabelModes> factors;
  std::map<uint64_t, Activity> periods;  // The newest, by their starts.
  std::map<Anchor, Burst> anchors;
  uint64_t first_seen = UINT64_MAX;  // When its oldest fibre was new.
  uint64_t cells = 0;                // Those of one fibre in one period count as one.
  uint64_t fibres = 0;
  double flows = 0;

  bool empty() const { return periods.empty(); }
  uint64_t last_seen() const { return periods.rbegin()->first; }
  bool has_burst() const { return anchors.begin()->first.kind != Anchor::Kind::kFibre; }
  uint64_t label_count(int mode) const;
  bool is_sweep(int mode) const;  // It has only a sample, of labels that fill half of their span.

  void add(const Block& other);

  bool operator==(const Block&) const = default;
};

struct Pattern {
  uint64_t id = 0;
  uint64_t site = 0;  // As findings::site_of() gives it for each of its cells.
  Block closed;
  Block open;  // Of the periods that are still filling, which are judged again.

  Block whole() const;
  size_t bytes() const;   // Of memory, roughly.
  bool is_sound() const;  // It has a period, and a label in each mode.

  bool operator==(const Pattern&) const = default;
};

// How far the search for patterns has come.
struct Progress {
  std::map<uint64_t, uint64_t> closed;  // The cells that each period had when it was judged.
  uint64_t known_good = 0;              // A digest of the list that they were judged by.

  uint64_t newest() const { return closed.empty() ? 0 : closed.rbegin()->first; }

  bool operator==(const Progress&) const = default;
};

using Patterns = std::vector<Shared<Pattern>>;

}  // namespace tidecp::patterns

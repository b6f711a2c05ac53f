#pragma once

#include <map>
#include <mutex>
#include <span>

#include "tools/bench/feeder.h"
#include "tools/bench/version.h"

namespace tidecp::bench {

// How fresh the model was for some acknowledged batches.
struct Freshness {
  std::vector<double> seconds;  // For each batch that was seen covered.
  std::vector<Time> due;        // When each of those was due.
  Time last_covered;

  // The worst of the batches that were due in each `step` from `start`, or 0 if there is none.
  std::vector<double> course(Time start, Duration step) const;
};

// Every version that the benchmark's clients read as `latest`, and every broken promise that this
// shows. Thread-safe.
class Record {
 public:
  // `floor` is what newest().version was before the request was sent.
  void saw(const VersionDocument& document, Version floor, const std::string& url, Time when);

  // Version 0 until one is seen.
  VersionDocument newest() const;
  size_t versions_seen() const;

  // From when each batch was due until a version that covers it was read through a node other
  // than the one that acknowledged it, or with `any_node`, through any.
  Freshness freshness(std::span<const Delivery> deliveries, bool any_node) const;

  // Notes a fault unless each batch is covered by the version that its acknowledgement named.
  void check_acknowledgements(std::span<const Delivery> deliveries);

  void note_fault(std::string fault);
  std::vector<std::string> faults() const;  // The first few.

 private:
  struct Sighting {
    Time when;
    std::string url;
  };

  struct Seen {
    VersionDocument document;
    std::vector<Sighting> sightings;  // The first, and the first through another node.
  };

  void check_order(const VersionDocument& earlier, const VersionDocument& later);

  mutable std::recursive_mutex mutex_;
  std::map<Version, Seen> seen_;
  std::vector<std::string> faults_;
};

}  // namespace tidecp::bench

#pragma once

// What is counted about one source. Tiles divide a source's fibres between them, so their counts
// add.

#include <limits>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/key.h"
#include "base/types.h"
#include "findings/rules/likeness.h"
#include "findings/rules/passes.h"

namespace tidecp::findings {

struct SourceCounts;

// Which of a source's fibres to count.
struct Targets {
  // The probes on one port.
  struct Sweep {
    std::set<Key> networks;    // And a key that is no network's for each site that is swept whole.
    bool is_anywhere = false;  // Also the hosts of no site outside these networks.

    // Takes in all hosts that the source reaches at a site, or with 0 at none.
    void add_site(Key source, uint64_t site);
    bool has_site(uint64_t site) const;

    bool operator==(const Sweep&) const = default;
  };

  static constexpr double kAnyFlows = std::numeric_limits<double>::infinity();

  std::map<Key, double> destinations;  // With the most flows that a fibre may have.
  std::map<Key, Sweep> ports;

  bool has_fibre_to(Key host, double flows) const;
  bool has_probe(Key host, Key port) const;
  bool has_all(const SourceCounts& counts) const;  // Of their victims and ports.

  bool empty() const { return destinations.empty() && ports.empty(); }
  void add(const Targets& other);
};

// A source's fibres to one destination, whose labels are then ports, or its probes on one port,
// whose labels are then destinations.
struct Fan {
  // The destinations at one site.
  struct Spread {
    uint64_t hosts = 0;
    double flows = 0;
    Passes passes;
    std::vector<Key> sample;  // The hosts with the least hashes, in that order.
    uint64_t busy = 0;        // Of those, if find_busy() has looked.

    void add_to_sample(Key host);
  };

  uint64_t width = 0;  // Distinct labels.
  uint64_t cells = 0;
  double flows = 0;
  uint64_t reply_ports = 0;  // Labels in the range from which clients take their ports.
  std::map<Key, uint64_t> by_bin;
  std::map<Key, uint64_t> once_by_bin;  // The labels of a single day, by their last bin.
  std::map<Key, uint64_t> by_network;   // Labels by block: all ports, or the targets' hosts.
  std::map<uint64_t, Spread> by_site;   // Of probes.
  Likenesses likenesses;                // Of a held scan's probes.

  void add(const Fan& other);
};

struct SourceCounts {
  using Births = std::map<uint64_t, uint64_t>;  // Fibres, by their first bin.

  std::map<uint64_t, Births> by_site;
  std::map<Key, Fan> by_destination;
  std::map<Key, Fan> by_port;
  std::map<Key, Fan> outgrown_by_port;  // See is_outgrown(). Only if no labels are kept.

  uint64_t fibres_at(uint64_t site) const;
  void add(const SourceCounts& other);
};

// The flows of a fan's busiest fibres, as many as make the narrowest port scan.
struct Busiest {
  std::vector<double> flows;  // Descending.

  void add(double more);
};

// The fibres of some targets that were too heavy to count.
struct HeavyFibres {
  struct Heavy {
    Endpoint fibre;
    uint64_t first_bin = 0;
    bool was_light = false;   // In that bin.
    bool was_absent = false;  // As an older bin shows.
  };

  std::vector<Heavy> all;

  bool is_complete() const { return all.size() <= kPolicy.most_kept_probes; }
  void add(const HeavyFibres& other);
};

// Counts, with all the labels of their fans.
struct Tally {
  SourceCounts counts;
  std::vector<Key> ports;          // Of `by_destination`, ascending.
  std::vector<Key> hosts;          // Of `by_port`, likewise.
  std::map<Key, Busiest> busiest;  // Of `by_destination`.
  std::optional<Key> last_host;    // Set if `hosts` had no room for those up to this one.
  HeavyFibres heavy_to_victims;    // If the targets have several,
  HeavyFibres heavy_on_ports;      // and likewise.

  void add_hosts(const std::vector<Key>& ascending);
  void add(const Tally& other);
};

}  // namespace tidecp::findings

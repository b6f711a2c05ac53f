#pragma once

// A beacon is a destination and port with steady callers. Clients of an ordinary service can be
// steady by chance, so the more others call a destination, the more evidence a caller needs.

#include <map>

#include "findings/packed.h"
#include "findings/rules/pace.h"

namespace tidecp::findings {

// Some fibres to one destination.
struct Calls {
  uint64_t steady = 0;
  uint64_t strangers = 0;  // Those that are not steady.
  uint64_t sure = 0;       // Those that have evidence enough for any destination.
  float most_bits = 0;     // Of a steady one, rounded up.

  static Calls of(const std::optional<Timer>& fibre);
  void add(const Calls& other);

  // The evidence that a caller needs. It is zero if ordinary traffic leaves the destination alone.
  double bar() const;

  // Whether only a sure caller meets that.
  bool is_crowded() const;
};

// Which steady callers of a destination meet the rule.
struct Verdict {
  std::map<uint64_t, double> bars;  // For the circles that may have any.
  bool is_rare = false;             // Among all its callers.

  double bar_of(uint64_t circle) const;
  bool operator==(const Verdict&) const = default;
};

// What is counted about one destination. The counts of workers add.
struct TargetCounts {
  std::map<uint64_t, Calls> by_circle;  // See circle_of().

  void add(const TargetCounts& other);
  Verdict judge() const;
};

// The callers of one destination that meet the rule. Those of workers add.
struct Flocks {
  std::map<Key, std::vector<Timer>> by_port;

  void add(const Flocks& other);
};

// The same for one port.
struct Beacon {
  struct Member {
    Caller caller;
    float score = 0;
    bool is_sure = false;

    // The destination called for so many bits.
    static Member of(Timer timer, double bar);
  };

  // What one of a moving beacon's destinations got. Findings store it.
  struct Address {
    Key host;
    double flows = 0;
    KeySet bins;  // As in Caller.
  };

  Key destination;
  Key port;
  bool is_rare = false;
  std::vector<Member> members;
  std::vector<Key> other_destinations;  // Of one that moves. They ascend from the first.
  std::vector<Address> addresses;       // Of all its destinations, likewise.
};

Finding describe(Beacon beacon, uint64_t bin_seconds);

// Takes these hosts out of a finding, and returns whether it still has a source and a destination.
// The targets of a scan stay: a good host that is scanned is still news.
bool hide(Finding& finding, const Networks& known_good);

// The figures that hide() cannot correct, because the finding has had no room for each host's.
struct Unknowns {
  bool flows = false;
  bool sources = false;
  bool targets = false;  // Of a distributed scan: its hosts, or the ports of its host.
};

Unknowns unknown_without(const Finding& finding, const Networks& known_good);

// Those that its detail has, the strongest first.
std::vector<Caller> callers_of(const Finding& beacon);

// False if hide() would leave it as it is.
bool may_hide(const Packed& finding, const Networks& known_good);

}  // namespace tidecp::findings

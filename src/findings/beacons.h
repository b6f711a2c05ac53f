#pragma once

// A beacon is a destination and port with steady callers. Clients of an ordinary service can be as
// steady, so what tells them apart is whether anyone else calls that destination.

#include <map>
#include <optional>
#include <set>

#include "findings/packed.h"

namespace tidecp::findings {

// Some fibres to one destination.
struct Calls {
  uint64_t steady = 0;
  uint64_t strangers = 0;    // Those that are not steady.
  bool has_lasting = false;  // One is steady enough for a popular destination.

  void add(const Calls& other);

  // Whether ordinary traffic leaves the destination alone.
  bool is_rare() const;
};

// Which steady callers of a destination meet the rule, besides those that last.
struct Verdict {
  std::set<uint64_t> circles;  // Those whose callers all do.
  bool is_rare = false;        // Among all its callers.
};

// What is counted about one destination. The counts of workers add.
struct TargetCounts {
  std::map<uint64_t, Calls> by_circle;  // See circle_of().
  bool passed_over = false;             // By a worker that knows it to be popular.

  void add(const TargetCounts& other);

  // Nothing if no caller meets the rule.
  std::optional<Verdict> judge() const;
};

// The callers of one destination that meet the rule. Those of workers add.
struct Flocks {
  std::map<Key, std::vector<Caller>> by_port;

  void add(const Flocks& other);
};

// The same for one port.
struct Beacon {
  Key destination;
  Key port;
  bool is_rare = false;
  std::vector<Caller> callers;
};

Finding describe(Beacon beacon, uint64_t bin_seconds);

// Takes these hosts out of a finding, and returns whether it still has a source and a destination.
// The targets of a scan stay: a good host that is scanned is still news.
bool hide(Finding& finding, const Networks& known_good);

// False if hide() would leave it as it is.
bool may_hide(const Packed& finding, const Networks& known_good);

}  // namespace tidecp::findings

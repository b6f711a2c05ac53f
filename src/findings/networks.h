#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/key.h"
#include "findings/finding.h"

namespace tidecp::findings {

// A set of hosts, such as those known to be good. An immutable value.
class Networks {
 public:
  // Each is an address or a CIDR network, of IPv4 or IPv6. Throws kInvalid.
  explicit Networks(std::span<const std::string> texts);

  bool empty() const { return networks_.empty(); }
  bool contains(Key host) const { return meets(host, ~uint64_t{0}); }

  // Whether a finding names any of these hosts, or swept a network that has one.
  bool is_named_by(const Finding& finding) const;

 private:
  struct Network {
    Key address;
    Key mask;
  };

  // Whether it has an address that agrees with `address` in the upper half, and under `low_mask`.
  bool meets(Key address, uint64_t low_mask) const;

  std::vector<Network> networks_;
};

// Takes these hosts out of a finding, and returns whether it still has a source and a destination.
// The targets of a scan stay: a good host that is scanned is still news.
bool hide(Finding& finding, const Networks& known_good);

}  // namespace tidecp::findings

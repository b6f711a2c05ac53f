#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/key.h"
#include "findings/findings.h"

namespace tidecp::findings {

// A set of hosts, such as those known to be good. An immutable value.
class Networks {
 public:
  // Each is an address or a CIDR network, of IPv4 or IPv6. Throws kInvalid.
  explicit Networks(std::span<const std::string> texts);

  bool contains(Key host) const;

 private:
  struct Network {
    Key address;
    Key mask;
  };

  std::vector<Network> networks_;
};

// Takes these hosts out of each finding, and drops those left with no source or no destination.
// The targets of a scan stay: a good host that is scanned is still news.
std::vector<Finding> hide(std::vector<Finding> findings, const Networks& known_good);

}  // namespace tidecp::findings

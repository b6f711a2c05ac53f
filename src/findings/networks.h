#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/key.h"
#include "findings/finding.h"

namespace tidecp::findings {

// The hosts of an address or a CIDR network, of IPv4 or IPv6. Throws kInvalid.
KeyRange parse_network(std::string_view text);

// A set of hosts, such as those known to be good. An immutable value.
class Networks {
 public:
  // Each is as for parse_network().
  explicit Networks(std::span<const std::string> texts);

  static Networks of(std::vector<KeyRange> ranges, std::span<const Key> keys = {});

  bool empty() const { return ranges_.empty(); }
  bool contains(Key host) const { return meets({host, host}); }
  bool covers(KeyRange hosts) const;

  // Whether any of these hosts is a source or a destination of a finding, listed or not.
  bool is_named_by(const Finding& finding) const;

  bool operator==(const Networks&) const = default;

 private:
  void assign(std::vector<KeyRange> ranges);
  bool meets(KeyRange hosts) const;

  std::vector<KeyRange> ranges_;  // Ascending, and apart.
};

// Ranges that hold the hosts for which a finding's lists have no room. For a scan without its
// detail they are whole networks.
std::vector<KeyRange> unlisted_hosts(const Finding& finding);

}  // namespace tidecp::findings

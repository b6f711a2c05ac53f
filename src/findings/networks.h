#pragma once

#include <span>
#include <string>
#include <vector>

#include "findings/key_set.h"
#include "flows/sites.h"

namespace tidecp::findings {

// A set of hosts, such as those known to be good. An immutable value.
class Networks {
 public:
  // Each text is as for flows::parse_network(). Throws kInvalid.
  Networks(std::span<const std::string> texts, const flows::Sites& sites);

  static Networks of(std::vector<KeyRange> ranges, std::span<const Key> keys = {});

  [[nodiscard]] Networks with(std::vector<KeyRange> more) const {
    more.insert(more.end(), ranges_.begin(), ranges_.end());
    return of(std::move(more));
  }

  absl::uint128 size() const;
  bool empty() const { return ranges_.empty(); }
  const std::vector<KeyRange>& ranges() const { return ranges_; }
  bool contains(Key host) const { return meets({host, host}); }
  bool meets(KeyRange hosts) const;

  // The parts of these ranges that lie outside the set.
  std::vector<KeyRange> left_of(std::span<const KeyRange> ranges) const;

  bool operator==(const Networks&) const = default;

 private:
  Networks() = default;
  void assign(std::vector<KeyRange> ranges);

  std::vector<KeyRange> ranges_;  // Ascending, and apart.
};

}  // namespace tidecp::findings

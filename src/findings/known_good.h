#pragma once

// What analysts have declared harmless, in keys. An entry excuses its hosts as sources, and as a
// beacon's destination. A peer or a port narrows it to those fibres. A scan of such a host stays.
// An entry of some sites excuses no fibre that has another site's host at either end.

#include "findings/finding.h"
#include "findings/networks.h"
#include "findings/range_index.h"

namespace tidecp::networks {
class Table;
}

namespace tidecp::findings {

// An immutable value, which any thread may read.
class KnownGood {
 public:
  static constexpr KeyRange kAny{{}, {~uint64_t{0}, ~uint64_t{0}}};

  struct Rule {
    flows::Network hosts;
    std::optional<flows::Network> peers;  // Unset for any.
    KeyRange ports = kAny;
    std::vector<std::string> sites;  // Ascending, or none if it holds for all.

    bool operator==(const Rule&) const = default;
  };

  KnownGood() = default;
  explicit KnownGood(Networks hosts) : hosts_(std::move(hosts)) {}

  // Only rules with sites need the table of networks. Without it, any host that has no @SITE may be
  // another site's.
  using Table = std::shared_ptr<const networks::Table>;
  KnownGood(std::span<const Rule> rules, const flows::Sites& sites, Table table = nullptr);

  static bool needs_table(std::span<const Rule> rules);

  // The hosts that are good with any peer and on any port.
  const Networks& hosts() const { return hosts_; }

  // Whether a narrowed entry excuses this fibre of its host, which is then no evidence of an
  // attack.
  bool covers(Key source, Key destination, Key port) const;

  // False if covers() is false for every fibre of this source.
  bool has_scopes(Key source) const;

  // Whether any entry, for either end, excuses this caller of a beacon.
  bool excuses_call(Key source, Key destination, Key port) const;

  // Whether a narrowed entry excuses some of what a finding lists.
  bool touches(const Finding& finding) const;

  bool operator==(const KnownGood& other) const {
    return hosts_ == other.hosts_ && narrowed_ == other.narrowed_ && table_ == other.table_;
  }

 private:
  using Places = std::vector<size_t>;

  std::vector<KeyRange> peers_of(const Rule& rule) const;
  bool may_be_of_other_site(Key host, const Rule& rule) const;

  flows::Sites sites_;
  Table table_;
  std::map<std::string, std::vector<KeyRange>> table_hosts_;  // Of the sites that are whole peers.
  Networks hosts_ = Networks::of({});
  std::vector<Rule> narrowed_;

  // The narrowed rules that have the same hosts form a group, which has their places by their
  // peers. `by_host_` has the places of the groups. Both take keys from Sites::in_order(), so a
  // rule's size does not grow with its site's subnets.
  std::vector<RangeIndex<Places>> groups_;
  RangeIndex<Places> by_host_;
};

}  // namespace tidecp::findings

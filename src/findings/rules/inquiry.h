#pragma once

// Judges whether old cells show the same activity as a finding.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <bitset>
#include <map>

#include "findings/finding.h"
#include "findings/networks.h"
#include "sealed/search.h"

namespace tidecp::findings {

// A few old cells may be ordinary use of a host that was only later attacked. So they must have
// nearly all targets of a scan, or keep the pace of a beacon.
class Inquiry {
 public:
  Inquiry(Finding finding, tensor::Times period);

  std::span<const Key> sources() const;
  const Networks& hosts() const { return hosts_; }

  // Takes a cell of one of the sources.
  void add(const tensor::Entries& cells, size_t i);

  std::optional<uint64_t> seen_before() const;

 private:
  bool has_targets() const;
  bool has_blocks() const;
  bool keeps_pace() const;

  Finding finding_;
  tensor::Times period_;
  Networks hosts_;
  Networks ports_;
  uint64_t first_ = UINT64_MAX;

  // Of a scan. Its *pivots* are the victims of a scan of ports, or the ports of a scan of hosts.
  absl::flat_hash_set<Key> labels_;
  absl::flat_hash_map<Key, absl::flat_hash_set<Key>> first_labels_by_pivot_;
  absl::flat_hash_map<Key, std::bitset<kNetworkHosts>> labels_by_block_;  // The dense ones.
  std::map<Key, std::map<uint32_t, bool>> is_seen_;  // By port, and a sampled host's hash.

  std::map<Key, std::map<uint64_t, double>> flows_by_source_and_bin_;  // Of a beacon.
};

}  // namespace tidecp::findings

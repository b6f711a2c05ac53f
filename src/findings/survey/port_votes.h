#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "findings/policy.h"
#include "findings/rules/pace.h"

namespace tidecp::findings {

// Counts one source's light fibres by site and port, to tell where it may scan scattered hosts.
class PortVotes {
 public:
  struct Outcome {
    std::vector<std::pair<uint64_t, Key>> leaders;  // Votes and families of ports, descending.
    double margin = 0;  // The votes that those lack to be most of what the source does there.
  };

  void add(uint64_t site, Key port, const Fibre& fibre) {
    ++votes_[{site, is_light(fibre) ? Policy::family_of(port).low : kNoPort}];
  }
  void add(const PortVotes& other);
  void clear() { votes_.clear(); }

  std::map<uint64_t, Outcome> by_site() const;

 private:
  static constexpr uint64_t kNoPort = UINT64_MAX;

  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint64_t> votes_;
};

}  // namespace tidecp::findings

#pragma once

#include <absl/container/inlined_vector.h>

#include "base/key.h"
#include "base/wire.h"

namespace tidecp::findings {

// The fibres that a source's share in a target would need, and that it can have.
struct Lead {
  double least = 0;
  uint64_t most = 0;
};

// Finds the keys that have a share of all votes, in 1/share counters. It is the summary of Misra
// and Gries, so those of parts add up.
class Leaders {
 public:
  void add(Key key, uint64_t votes, double share);
  void add(const Leaders& other, double share);

  // Takes votes of which no key has more than `most`. That must be under the share of them.
  void add_spread(uint64_t votes, uint64_t most) {
    all_ += votes;
    slack_ += most;
  }

  uint64_t votes() const { return all_; }

  // Those that may have the share, and `least` votes.
  std::vector<std::pair<Key, Lead>> leads(double share, uint64_t least) const;

  void write(wire::Writer& writer) const;
  static Leaders read(wire::Reader& reader);

 private:
  uint64_t all_ = 0;
  uint64_t slack_ = 0;  // No key has more votes than this beyond its count.
  absl::InlinedVector<std::pair<Key, uint64_t>, 1> counts_;
};

}  // namespace tidecp::findings

#pragma once

#include <list>

#include "engine/attempt/site.h"

namespace tidecp::node {

// A bundle of pinned rows is the number of its format and then some workers' shares.
inline constexpr uint32_t kPinFormat = 1;
using PinnedShares = std::map<NodeId, factors::Rows>;
inline constexpr size_t kPinSegmentBytes = 2 << 20;

// Reads back the rows and findings that a Keeper has stored. The Holder falls back on it. Use it
// under the node's lock. It lives as long as the node, and borrows the site.
class PinReader {
 public:
  // A limit of 0 means none.
  PinReader(const engine::Site& site, uint64_t memory_limit_bytes);

  // Both are for a version that has stored findings, and the first has a cache. They may wait, and
  // throw as a read of rows does.
  Shared<findings::Book> findings_of(Version version);
  ledger::FindingExcerpt read_findings(Version version) const;

 private:
  struct Cached {
    Version version;
    size_t bytes;
    Shared<findings::Book> book;
  };

  factors::Rows read(const versions::Holding& share) const;
  bool fits(const versions::Holding& share) const;
  void scan(const versions::Holding& share, versions::Vault::Take take) const;
  fragments::Receipt find_bundle(Version version, NodeId owner) const;
  Bytes read_segment(Version version, const fragments::Receipt& receipt, size_t segment) const;
  Bytes read_bundle(Version version, NodeId owner) const;

  const engine::Site& site_;
  Env& env_;
  const ledger::State& state_;

  const uint64_t memory_limit_bytes_;
  const uint64_t cache_bytes_;  // For the findings that it has read back.
  std::list<Cached> books_;     // The last to be used comes first.
  std::optional<Error> failure_;
  Time failed_at_;
  bool is_reading_findings_ = false;
  const std::unique_ptr<Signal> read_findings_ = env_.make_signal();
};

}  // namespace tidecp::node

#pragma once

#include "versions/asker.h"
#include "versions/flights.h"
#include "versions/reader.h"

namespace tidecp::versions {

// Merges the strongest labels of all shares, once for each version and query however many readers
// ask. Beyond three nodes one worker merges for all nodes, from groups of about sqrt(N). Under the
// node's lock.
class TopCache {
 public:
  using Tops = std::shared_ptr<const std::vector<Top>>;

  TopCache(net::Rpc& rpc, Asker& asker);
  TopCache(const TopCache&) = delete;

  // A Top for each component that the query names, at least as deep as it asks.
  Tops get(const Location& location, TopQuery query);

 private:
  // Whose labels an answer covers: those of a group, by its number, or one of these.
  static constexpr uint32_t kAll = -1;
  static constexpr uint32_t kAllByMerger = -2;
  using Name = std::tuple<Version, uint64_t, TopQuery, uint32_t>;

  // Gets the encoded answers of some of the parts that are being merged.
  using Read = absl::FunctionRef<std::vector<Bytes>(std::span<const size_t> parts, TopQuery)>;

  Bytes serve(const Location& location, TopQuery query);
  std::vector<Top> ask_merger(const Location& location, TopQuery query);
  std::vector<Top> merge_groups(const Location& location, TopQuery query);
  std::vector<Top> merge_shares(const Location& location, std::span<const NodeId> owners,
                                TopQuery query);
  std::vector<Top> merge(size_t parts, TopQuery query, Read read);

  Asker& asker_;
  std::pair<Version, TopQuery> first_asked_;  // Of the version that was read last.
  Flights<Name, std::vector<Top>> flights_;
};

}  // namespace tidecp::versions

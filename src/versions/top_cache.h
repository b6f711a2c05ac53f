#pragma once

#include <deque>

#include "versions/asker.h"
#include "versions/reader.h"

namespace tidecp::versions {

// Merges the strongest labels of all shares, once for each version and query however many readers
// ask. On a large cluster one worker merges for all nodes. Under the node's lock.
class TopCache {
 public:
  using Tops = std::shared_ptr<const std::vector<Top>>;

  TopCache(net::Rpc& rpc, Asker& asker);
  TopCache(const TopCache&) = delete;

  // A Top for each component that the query names, at least as deep as it asks.
  Tops get(const Location& location, TopQuery query);

 private:
  using Name = std::tuple<Version, uint64_t, TopQuery, bool>;

  struct Flight {
    std::unique_ptr<Signal> landed;
    Tops tops;
    std::optional<Error> error;
  };

  Tops once(const Location& location, TopQuery query, bool delegate);
  void remember(const Name& name, const std::vector<Top>& tops);
  std::vector<Top> merge(const Location& location, TopQuery query);
  std::vector<Top> have_merged(const Location& location, TopQuery query);

  Asker& asker_;
  std::map<Name, std::shared_ptr<Flight>> flights_;
  std::deque<std::pair<Name, size_t>> landed_;  // With their bytes, oldest first.
  size_t bytes_ = 0;
};

}  // namespace tidecp::versions

#pragma once

// The sets of hosts that sites, tags and directions stand for.

#include <list>
#include <mutex>

#include "findings/networks.h"
#include "networks/table.h"

namespace tidecp::serve {

using HostSet = std::shared_ptr<const findings::Networks>;
using Names = std::vector<std::string>;  // Ascending, and each once.

// Making a set walks the whole table, and consoles ask for the same ones every few seconds. It
// keeps the latest, in about as much memory as the table takes. Requests for one set wait for one
// of them to make it, and no other request waits for that. Thread-safe.
class HostSetCache {
 public:
  HostSet get(const Shared<networks::Table>& table, const flows::Sites& sites,
              const std::string& name, absl::FunctionRef<findings::Networks()> make);

  // A set of tagged hosts may be as large as the table, so one is made at a time.
  std::mutex& tag_mutex() { return tag_mutex_; }

 private:
  struct Entry {
    std::weak_ptr<const networks::Table> table;
    size_t site_numbers = 0;
    std::string name;
    size_t bytes = 0;  // Zero until the set is made. It goes by the cache's mutex,
    HostSet set;       // and this by its own.
    std::mutex mutex;
  };

  std::shared_ptr<Entry> entry_for(const Shared<networks::Table>& table, const flows::Sites& sites,
                                   const std::string& name);
  void trim(size_t most_bytes);

  std::mutex mutex_;
  std::mutex tag_mutex_;
  std::list<std::shared_ptr<Entry>> entries_;  // The last used first.
};

// The sets by one table and one numbering of the sites. It borrows the cache.
class HostSets {
 public:
  HostSets(HostSetCache& cache, Shared<networks::Table> table, flows::Sites sites)
      : cache_(cache), table_(std::move(table)), sites_(std::move(sites)) {}

  HostSet of_sites(const Names& names) const;
  HostSet of_any_site() const;

  // A token that is bound to sites gets only the hosts whose names it sees, and other sites' rows
  // do not count.
  HostSet tagged(const Names& tags, const Names& bound) const;

  // The hosts that belong to a site or are private, or else all others.
  HostSet side(bool is_inside) const;

 private:
  HostSetCache& cache_;
  Shared<networks::Table> table_;
  flows::Sites sites_;
};

inline constexpr flows::KeyRange kAllKeys{{}, {UINT64_MAX, UINT64_MAX}};
inline constexpr flows::KeyRange kSitedKeys{{flows::kSiteMark << 32, 0},
                                            {flows::kSiteMark << 32 | UINT32_MAX, UINT64_MAX}};

}  // namespace tidecp::serve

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
// keeps the latest, in about as much memory as the table takes. Thread-safe.
class HostSetCache {
 public:
  HostSet get(const Shared<networks::Table>& table, const flows::Sites& sites,
              const std::string& name, absl::FunctionRef<findings::Networks()> make);

 private:
  struct Kept {
    std::weak_ptr<const networks::Table> table;
    size_t site_numbers = 0;
    std::string name;
    HostSet set;
  };

  std::mutex mutex_;
  std::list<Kept> kept_;  // The last used first.
};

// The sets by one table and one numbering of the sites. It borrows the cache.
class HostSets {
 public:
  HostSets(HostSetCache& cache, Shared<networks::Table> table, flows::Sites sites)
      : cache_(cache), table_(std::move(table)), sites_(std::move(sites)) {}

  HostSet of_sites(const Names& names) const;
  HostSet of_other_sites(const Names& names) const;

  // For a token that is bound to sites, the rows and hosts of other sites do not count.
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

#pragma once

#include "cluster/ledger/object_book.h"

namespace tidecp::ledger {

// A table of networks, which is an object of compressed CSV (networks/csv.h).
struct StoredNetworks {
  fragments::Extent extent;
  uint64_t checksum = 0;
  uint64_t memory_bytes = 0;  // That it takes once a node has read it.

  bool operator==(const StoredNetworks&) const = default;
};

// It has no effect if the object has been freed meanwhile.
struct ReplaceNetworks {
  std::optional<StoredNetworks> table;  // None for an empty one.
};

// The book of where the table of networks is. See journal/networks.md.
struct NetworkBook {
  static constexpr Section kSection{.name = "networks", .level = kLevel8};

  std::optional<StoredNetworks> table;

  void apply(const Entry& entry, const ReplaceNetworks& replace);

  uint64_t checksum() const { return table ? table->checksum : 0; }

  void name_objects(ObjectNames& names) const {
    if (table) names.insert(table->extent.object);
  }

  Flaw flaw(const State& /*state*/) const { return {}; }
};

}  // namespace tidecp::ledger

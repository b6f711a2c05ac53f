#pragma once

#include <map>
#include <ranges>
#include <span>

#include "cluster/ledger/book.h"
#include "fragments/receipt.h"

namespace tidecp::ledger {

// One object with the rows of the workers after those of the bundle before, up to `last_owner`.
struct Bundle {
  static constexpr NodeId kFindings = kMaxNodes;  // A last bundle may hold the findings instead.

  NodeId last_owner = 0;
  fragments::Receipt receipt;
  fragments::NodeSet doubted;  // Holders that have lost other fragments, and may have rot here.

  bool has_findings() const { return last_owner == kFindings; }

  // The receipt without those.
  fragments::Receipt trusted() const {
    fragments::Receipt rest = receipt;
    for (const NodeId node : doubted.list()) rest.holders.erase(node);
    return rest;
  }
};

// A version's rows are in the fragment store until it expires. It replaces an earlier copy.
struct Keep {
  Version version = 0;
  std::vector<Bundle> bundles;
};

// By version. Each of those is retained.
using Kept = std::map<Version, std::vector<Bundle>>;

// The book of the versions whose rows are in the fragment store.
struct KeptBook {
  static constexpr Section kSection{"kept"};

  Kept versions;

  // The last objects to have gone with a pin, which may have been too brief for a node to see.
  std::vector<fragments::ObjectId> freed;

  void apply(const Entry& entry, const Keep& keep);

  // Gives up the copy of a version that stays readable without it.
  void free(Version version);

  // `lost` ascends. They are the objects that `node` lacks since its boot at that index.
  void mark_lost(NodeId node, uint64_t booted_at, std::span<const fragments::ObjectId> lost);
  void remove_holder(NodeId node);

  auto bundles() const { return versions | std::views::values | std::views::join; }

  // Whether a version's findings are there too, so that their book can do without them.
  bool has_findings(Version version) const;

  Flaw flaw(const State& state) const;
};

}  // namespace tidecp::ledger

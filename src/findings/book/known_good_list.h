#pragma once

// The known-good list as analysts write and read it. Control records store its entries.

#include <optional>

#include "findings/book/bound_sites.h"
#include "findings/known_good.h"

namespace tidecp::findings {

struct PortRange {
  uint16_t first = 0;
  uint16_t last = UINT16_MAX;

  friend auto operator<=>(const PortRange&, const PortRange&) = default;
};

struct KnownGoodEntry {
  // Two entries with one scope are the same entry, however their networks were written.
  using Scope = std::tuple<flows::Network, std::optional<flows::Network>, PortRange>;

  std::string host;  // An address or a network, as for flows::parse_network().
  std::string peer;  // The other end, written likewise, or empty for any.
  PortRange ports;
  std::string reason;
  std::optional<uint64_t> until;  // It ends then, in epoch seconds.
  std::string author;
  uint64_t time = 0;  // When it was added, or zero if that is not known.

  // Ascending. If there are any, it excuses no traffic of another site's hosts. An entry has them
  // from protocol 8 on, and one without is stored as before.
  std::vector<std::string> sites;

  Scope scope() const;  // Throws kInvalid.
  bool is_narrowed() const { return !peer.empty() || ports != PortRange(); }
  bool has_ended(uint64_t now) const { return until && *until <= now; }

  void write(wire::Writer& writer) const;
  static KnownGoodEntry read(wire::Reader& reader);
};

using KnownGoodList = std::vector<KnownGoodEntry>;

struct KnownGoodChange {
  // Each replaces the entry of its scope. With no reason it keeps the old one, unless that was
  // given for other sites.
  KnownGoodList add;
  KnownGoodList remove;  // Only their scopes matter.
  uint64_t now = 0;
  BoundSites bound;

  bool empty() const { return add.empty() && remove.empty(); }
};

// The list after a change, in the order of its scopes. Entries that have ended make room, the first
// to end first. Gives nothing if it would still have more than `most`, or if a bound token has
// added some, and its sites would have more than their share of that.
std::optional<KnownGoodList> changed(const KnownGoodList& list, const KnownGoodChange& change,
                                     size_t most);

// The rules of the entries that have not ended.
std::vector<KnownGood::Rule> rules_of(const KnownGoodList& list, uint64_t now);

}  // namespace tidecp::findings

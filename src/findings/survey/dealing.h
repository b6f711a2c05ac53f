#pragma once

// What would be too much for the root to sum of the shared sources is dealt out among all members,
// and each sums a part. However many sources there are, they share the same few exchanges.

#include "findings/survey/source_counter.h"

namespace tidecp::findings {

// A shared source, as one member sees it.
struct Dealt {
  Key source;
  const Part* part = nullptr;  // Both are null if the member has none of it.
  const Nomination* nomination = nullptr;
};

// Collective, with the same sources on all members. Each member gets all fibres to some blocks, and
// returns for each source the wide aims among those, ascending. `fibres` are those of all parts.
std::vector<std::vector<Aim>> wide_aims(Team& team, const FibreReader& reader,
                                        std::span<const Dealt> sources,
                                        std::span<const FibresBySite> fibres);

// What the members find, of whom each has got all that a source has on some ports.
struct DealtPorts {
  std::map<Key, Outline> notable;  // On the root. They have only ports.
  ByHost<Addresses> addresses;     // This member's.
};

// Likewise collective.
DealtPorts deal_ports(Team& team, std::span<const Dealt> sources);

}  // namespace tidecp::findings

#pragma once

#include "findings/rules/counts.h"
#include "findings/survey/fibre_reader.h"

namespace tidecp::findings {

// Collective. Sets `busy` wherever other callers may excuse the probes in this member's
// tallies, which are by source. A host is *busy* if many call it on the probed port, on whichever
// workers their cells lie. A monitor polls hosts that serve other ports, so on its ports any
// counts.
void find_busy(Team& team, const FibreReader& reader, std::map<Key, Tally>& tallies);

}  // namespace tidecp::findings

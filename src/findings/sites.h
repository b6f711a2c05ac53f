#pragma once

// How the findings keep sites apart. A private address belongs to one site, and any other to none.

#include "findings/finding.h"
#include "flows/sites.h"

namespace tidecp::findings {

using flows::site_of;

// The site that a fibre was seen at, as far as its ends tell.
inline uint64_t site_of(Key source, Key destination) {
  return site_of(source) != 0 ? site_of(source) : site_of(destination);
}

// The callers of a destination are compared within circles. Those of a public one form a circle for
// each site, so that one site's traffic says nothing of another's. Other callers are of circle 0.
inline uint64_t circle_of(Key source, Key destination) {
  return site_of(destination) == 0 ? site_of(source) : 0;
}

// A finding that spans sites takes the room of the one that it lists first.
inline uint64_t site_of(const Finding& finding) {
  return site_of(finding.src.at(0), finding.dst.at(0));
}

}  // namespace tidecp::findings

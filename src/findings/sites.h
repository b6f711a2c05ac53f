#pragma once

// How the findings keep sites apart. A private address belongs to one site, and any other to none.

#include "findings/finding.h"
#include "flows/sites.h"
#include "tensor/labels/labels.h"

namespace tidecp::findings {

using flows::site_of;

// The site that a fibre was seen at, as far as its ends tell. A source's scans are judged at each
// site by itself, and so are its fibres that have none.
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

// Whether any of some hosts belongs to a site. If none does, no address needs to be looked up.
class SiteWatch {
 public:
  // The cost follows the labels that are new since the last call.
  void update(const tensor::Labels& hosts) {
    if (!hosts.agrees_with(known_)) *this = {};
    for (; !has_any_ && seen_ < hosts.size(); ++seen_) has_any_ = site_of(hosts[seen_]) != 0;
    known_ = hosts;
  }

  bool has_any() const { return has_any_; }

 private:
  tensor::Labels known_;
  size_t seen_ = 0;
  bool has_any_ = false;
};

}  // namespace tidecp::findings

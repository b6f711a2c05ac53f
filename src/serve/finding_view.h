#pragma once

// What a caller sees of a finding. Every reply that shows a finding, filters by one or reads its
// cells takes it from here. journal/bound-views.md has the reasons.

#include "findings/book/triage.h"
#include "findings/revise/growth.h"
#include "findings/rules/beacons.h"
#include "serve/site_scope.h"

namespace tidecp::serve {

struct FindingView {
  // The modes whose labels are not all known, and whose counts are left out.
  struct Uncounted {
    bool sources = false;
    bool destinations = false;
    bool ports = false;
  };

  findings::Finding finding;
  findings::Subject case_key;  // That of the stored finding, whose subject may be another.
  findings::Unknowns unknown;
  bool is_shared = false;  // It has, or has had, traffic that the caller may not see.
  bool is_part = false;    // It has such traffic now, so it was built from the rest.
  Uncounted uncounted;
};

// A caller with no scope sees the whole finding, and so does one that may see all of its traffic.
// Any other gets a finding that is built from its own hosts, and from the hosts of no site that
// those had traffic with. The `hidden` hosts are then treated as known good. Gives nothing if no
// own host is sure to be in it, or if it is all hidden.
std::optional<FindingView> view_of(const findings::Packed& finding, const SiteScope* scope,
                                   const findings::Networks& hidden = findings::Networks::of({}));

// For the end of a finding of which the caller sees nothing any more.
FindingView view_of_id(const findings::Packed& finding);

// The labels that a part has, and that an earlier view lacked. That is null if there was none.
findings::Growth growth_of_part(const FindingView* before, const FindingView& part);

// A finding that spans the cells of a part, for a query to keep to.
findings::Packed span_of_part(const findings::Packed& finding, FindingView part);

}  // namespace tidecp::serve

#pragma once

// A source's shares in distributed scans are found in two steps. Its outline gives *leads*: the
// targets in which it may have one. Its fibres to those are then read again.

#include "findings/rules/distributed.h"
#include "findings/survey/fibre_reader.h"
#include "findings/survey/leaders.h"

namespace tidecp::findings {

using Leads = std::map<Subject, Lead>;

// Those of a source's leads on which its shares in these targets depend. The targets ascend.
Leads leads_for(std::span<const Subject> targets, const Leads& leads);

// A source's probes of one target, before they are judged. Those of bundles add up.
struct Probing {
  Share share;
  Passes passes;
  double flows = 0;  // See flows_as_probe().

  void add(const Probing& other);
};
using Probings = Sums<Subject, Probing>;

// Adds what a bundle has sent to its source's leads.
void follow(const Leads& leads, const Bundle& bundle, const Terms& terms, Probings& probings);

// This worker's part of what some sources have sent to their leads.
ByHost<Probings> follow(const std::map<Key, Leads>& leads, const FibreReader& reader);

// The shares of one source, given all that it has sent to its leads.
Shares shares_among(Key source, const Leads& leads, const Probings& probings);

}  // namespace tidecp::findings

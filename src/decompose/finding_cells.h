#pragma once

#include "decompose/members.h"
#include "findings/packed.h"
#include "findings/rules/counts.h"
#include "query/policy.h"
#include "query/query.h"

namespace tidecp::decompose {

// A finding's cells lie in the box of its sources, destinations and ports, from its first bin to
// its last. A scan counts only some fibres there.
struct FindingCells {
  struct Rule {
    std::optional<findings::Targets> targets;
    bool is_of_probes = false;

    // The targets no longer say anything of these.
    findings::Networks expired_hosts = findings::Networks::of({});
    findings::Networks expired_ports = findings::Networks::of({});
  };

  std::vector<query::Box> boxes;
  std::vector<uint64_t> ids;       // One for each box.
  std::vector<uint64_t> left_out;  // The findings that there was no room for, the best first.
  std::vector<Rule> rules;         // One for each box.

  bool counts(uint32_t box, const Fibre& fibre) const;
};

// Takes the findings that were seen in those times, the best first, while the policy has room.
FindingCells cells_of(std::vector<const findings::Packed*> findings, tensor::Times times,
                      Key window_start, const query::Policy& policy);

}  // namespace tidecp::decompose

#pragma once

// The findings to which a query or a decomposition keeps.

#include <set>

#include "serve/access.h"
#include "serve/body.h"
#include "serve/services.h"
#include "tensor/columns/times.h"

namespace tidecp::serve {

// The field `findings`: nothing if it is false, and otherwise the ids that it lists, if any.
std::optional<std::set<uint64_t>> wanted_findings(const Body& body, const flows::Schema& schema);

// With no ids, those that the view lists, and the expired ones if the times reach into the history.
// A bound caller has only what it sees of them. Throws kNotFound.
std::vector<findings::Packed> findings_of(const Services& services, const Caller& caller,
                                          const View& view, std::set<uint64_t> ids,
                                          tensor::Times times);

}  // namespace tidecp::serve

#pragma once

#include "serve/access.h"
#include "serve/services.h"

namespace tidecp::serve {

// The rules of findings judge all public hosts together. So where other sites have public hosts, a
// bound collector's rows between two hosts of no site are *strays*, which are stored as unsure
// (journal/bound-views.md). This gives their places in a batch that is not yet at its sites.
std::vector<uint32_t> stray_rows(const Services& services, const Caller& caller,
                                 const tensor::Entries& entries);

}  // namespace tidecp::serve

#pragma once

// What `tidecp restore` and `tidecp promote` do with a trial. See journal/trials.md.

#include "tools/client/probe.h"

namespace tidecp::client {

// These credentials, with the id of the trial at those URLs if there is one and they name no
// cluster yet. Throws kConflict if there are several.
Credentials naming_trial(const std::vector<std::string>& urls, Credentials credentials);

// Returns false if the cluster is no trial. Unless `is_forced`, it throws kConflict while a node of
// the original answers, at its URL in the backup or the copied folders, or at one of `urls`.
bool promote(const std::vector<std::string>& urls, const Credentials& credentials, bool is_forced);

}  // namespace tidecp::client

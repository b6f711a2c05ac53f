#pragma once

#include "tools/client/cluster.h"
#include "tools/ingest/send/plan.h"

namespace tidecp::cli {

// Sites cannot share a sensor, so a token that is bound to some sends under `log.SITE` in place of
// `log`. But a log is the same whoever sends it. So for a plan that has the usual sensor, this
// chooses the one for new logs, and lists the others under which its logs may have begun. `topic`
// is empty for logs. Throws kInvalid if the token may not go on with them.
void choose_sensors(client::Cluster& cluster, std::string_view topic, Duration patience,
                    ingest::Plan& plan);

}  // namespace tidecp::cli

#pragma once

// Whether a record goes on with a connection, or begins another between the same two ports.

#include "tools/parsers/past.h"

namespace tidecp::parsers {

// The time from the end of the earlier of the two to the start of the later. It is negative if
// they overlap.
int64_t gap_between(const Connection& connection, const Sighting& record);

// `record` has the direction of the connection's client.
bool continues(const Connection& connection, const Sighting& record);

// Makes `record` the connection's last.
void extend(Connection& connection, const Sighting& record);

}  // namespace tidecp::parsers

#pragma once

// Whether a record goes on with a connection, or begins another between the same two ports.

#include <optional>

#include "tools/parsers/connection.h"

namespace tidecp::parsers {

// Whether the record may have been ended by an active timeout: it is long, and not for one or two
// packets in a long window.
bool seems_cut(const Sighting& record);

// The time from the end of the earlier of the two to the start of the later. It is negative if
// they overlap.
int64_t gap_between(const Connection& connection, const Sighting& record);

// How long the flow of `record` may pause after a record that was cut when it had lasted so long.
int64_t max_cut_gap(const Sighting& record, int64_t lasted);

// `record` has the direction of the connection's client.
bool continues(const Connection& connection, const Sighting& record);

// Whether a record's TCP flags show that its connection had begun before. A bare ACK may be a
// keep-alive, or the probe of a scanner.
enum class Midway : uint8_t { kNo, kPerhaps, kYes };
Midway midway_of(const Sighting& record);

// For a record in the client's direction that does not surely go on with the connection.
bool may_go_on(const Connection& connection, const Sighting& record);

// If only its times could tie the record to an earlier one, the earliest end of that one.
std::optional<int64_t> earliest_forerunner(const Sighting& record);

// Whether the record is one of any number that its connection has, and shows no beginning.
bool is_any_packet(const Sighting& record);

// Whether another router may have reported the same flow.
bool may_be_copy(const Sighting& record);

// Makes `record` the connection's last.
void extend(Connection& connection, const Sighting& record);

}  // namespace tidecp::parsers

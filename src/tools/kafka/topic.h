#pragma once

// What the cursors of all of a topic's partitions say about each of them. The calls ask both the
// cluster and the brokers, and throw kUnavailable if they can be repeated.

#include "tools/kafka/run.h"
#include "tools/kafka/trail.h"

namespace tidecp::kafka {

// The name that the producers of a topic's partitions begin with.
std::string feed_name(std::string_view sensor, std::string_view topic);

std::map<int32_t, Cursor> stored_cursors(const Source& source, const Run& run);

// For a partition that has no cursor. It must be whole if it was added to a topic that was being
// read. Otherwise what the brokers have deleted so far is no gap.
Cursor first_cursor(const Source& source, const Run& run, Client& client, int32_t partition);

// Reports each partition from `partitions` on that was read, and then takes its cursor back.
void meet_lost_partitions(const Source& source, const Run& run, int32_t partitions,
                          const Trail::OnGap& on_gap);

}  // namespace tidecp::kafka

#pragma once

// The bytes of control records and snapshots. Each starts with the number of its format.
// docs/formats.md lists them.

#include <functional>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {

// These write the format that every node of a cluster at that level reads. The first throws
// kUnavailable for a kind of record that the level lacks.
Bytes encode_record(const Record& record, uint32_t level);
Bytes encode_snapshot(const State& state);

// The same in two steps. This one reads the state, and leaves most of the work for the cursors to
// the function that it returns, which needs neither the state nor its lock.
std::function<Bytes()> begin_snapshot(const State& state, size_t expected_bytes);

// These read the format of any release, and throw kCorrupt.
Record decode_record(BytesView bytes);
State decode_snapshot(BytesView bytes);

}  // namespace tidecp::ledger

#pragma once

// Between today's records and books, and those of format 5.

#include "cluster/ledger/formats/format5_structs.h"
#include "cluster/ledger/state.h"

namespace tidecp::ledger {

Record from_format5(const format5::Record& old);
State from_format5(const format5::Snapshot& old);

// These leave out the fields and books that format 5 lacks, so nothing may depend on those below
// level 6. There is no record for a kind that it lacks.
std::optional<format5::Record> to_format5(const Record& record);
format5::Snapshot to_format5(const State& state);

}  // namespace tidecp::ledger

#pragma once

#include "tools/ingest/logs/log.h"

namespace tidecp::ingest {

// Tells `log`, which has the records above these, if they lie in another log that was sent. `file`
// is null for a pipe. With `is_piece`, the records above are known to be of such a log too. Returns
// whether it has told.
//
// Flows of two different seconds do not come again by chance. Those of one second may, so they
// count only if all that lies around them fits a piece.
bool find_piece(Records records, bool is_piece, Log& log, const LogFile* file, Run& run);

// The same above the log's cursor, where a log may begin that was sent further, as from its tail.
void find_sequel(Records records, Log& log, Run& run);

// Whether the records begin below the start of a log that was sent, and run into a landmark of it.
bool leads_into_log(Records records, const Scope& scope, Run& run);

}  // namespace tidecp::ingest

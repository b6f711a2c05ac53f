#pragma once

#include "tools/ingest/send/catalog.h"
#include "tools/ingest/send/plan.h"
#include "tools/ingest/series/log_file.h"

namespace tidecp::ingest {

// A --year is that of a log's first date, and rotation may have put the next year into another
// file. This settles the `dates` of each file that has got its first row, before that is sent. The
// files must have been glanced at.
void carry_years(std::vector<LogFile*> files, const Plan& plan, Catalog& catalog);

}  // namespace tidecp::ingest

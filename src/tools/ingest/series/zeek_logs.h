#pragma once

// Which of the files in a folder of Zeek's are passed over. Only a file with such a name is read.

#include "tools/ingest/series/log_file.h"

namespace tidecp::ingest {

// Whether it is a log of Zeek's that holds no connections.
bool is_other_zeek_log(const LogFile& file, const parsers::Options& options);

// Whether it is Zeek's log of long connections.
bool is_long_connections(const LogFile& file, const parsers::Options& options);

}  // namespace tidecp::ingest

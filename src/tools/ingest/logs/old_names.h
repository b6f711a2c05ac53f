#pragma once

// The names by which release 0.5.0 and earlier ones knew a log. Clusters hold them, so their
// formulas cannot change. The records must have kept their rows.

#include "tools/ingest/read/record.h"

namespace tidecp::ingest {

// That of a log whose first entry is the record's flow.
uint64_t old_name(const Record& record, const parsers::Options& options);

// What a name became if the entry's line had no ending.
inline uint64_t unended(uint64_t name) { return mix(name); }

// That of a log whose first entry is the record, which is now left out. It is 0 if there is none.
uint64_t name_if_kept(const Record& record, std::string_view header,
                      const parsers::Options& options);

// Those that the record may have had as a first entry: when it was not left out, under other flags,
// as an earlier release read it, or with its line cut short.
std::vector<uint64_t> other_names(const Record& record, std::string_view header,
                                  const parsers::Options& options);

}  // namespace tidecp::ingest

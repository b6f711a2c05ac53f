#pragma once

// Which files go on from which. The times of their rows decide. Names matter only among files that
// several devices wrote side by side, and whose rows do not name the device.

#include "tools/ingest/series/log_file.h"

namespace tidecp::ingest {

// A record may wait this long in its exporter, and so lie among later ones.
inline constexpr int64_t kMaxDisorder = 60 * parsers::kSecond;

// Files of which each is the start of those before it.
using Copies = std::vector<const LogFile*>;

// Logs that are to be read with one memory of connections, in order of time.
using Chain = std::vector<Copies>;

// Each file must have an opening and a span.
std::vector<Chain> chains_of(std::span<const LogFile* const> files);

bool has_concurrent_logs(const Chain& chain);

// Passes over those of `earlier` that may have `next` joined to them.
const LogFile& longest_before(const Copies& earlier, const Copies& next);

// A log's times, as in a Span.
struct Times {
  int64_t first = 0;
  int64_t last = 0;
};

// Whether two logs were written side by side, and not one after the other.
bool are_concurrent(Times one, Times other);

}  // namespace tidecp::ingest

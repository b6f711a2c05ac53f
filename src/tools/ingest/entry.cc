#include "tools/ingest/entry.h"

#include "base/bytes.h"
#include "tensor/entries.h"

namespace tidecp::ingest {

// Clusters hold names that earlier releases made, so their formula cannot change. It leaves out the
// line's last field, which may have been cut short at an earlier run.
Entry entry_of(const Row& row, std::string_view line, int modes) {
  uint64_t cell = 0;
  for (int mode = 0; mode < modes; ++mode) cell += tensor::digest_term(mode, row.cell[mode]);
  return {.cell = row.cell,
          .count = row.count,
          .digest = tensor::cell_digest(cell, row.count),
          .name = checksum(line.substr(0, line.find_last_of("\t,;| ")), cell + row.seconds),
          .seconds = row.seconds};
}

}  // namespace tidecp::ingest

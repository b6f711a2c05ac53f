#pragma once

// A finding as the book's snapshot has it. Revisions share their blobs, so one that has come before
// may be given by its number alone. Without a table, a finding stands by itself.

#include <absl/container/flat_hash_map.h>

#include "findings/packed.h"

namespace tidecp::findings {

using WrittenBlobs = absl::flat_hash_map<const void*, size_t>;

struct ReadBlobs {
  std::vector<BytesView> all;  // In the snapshot.
  std::vector<Blob> shared;    // The first of them.
  bool shares_more = true;
};

void write_finding(wire::Writer& writer, const Packed& finding, WrittenBlobs* earlier = nullptr);
Packed read_finding(wire::Reader& reader, ReadBlobs* earlier = nullptr);

}  // namespace tidecp::findings

#pragma once

// A finding as the book's snapshot has it. A blob that has come before
// may be given by its number alone. Without a table, a finding stands by itself.

#include <absl/container/flat_hash_map.h>

#include "findings/packed.h"

namespace tidecp::findings {

// It borrows the blobs that are written while it shares more.
struct WrittenBlobs {
  absl::flat_hash_map<BytesView, size_t> numbers;
  bool shares_more = true;
};

struct ReadBlobs {
  std::vector<BytesView> all;  // In the snapshot.
  std::vector<Blob> shared;    // The first of them.
  bool shares_more = true;
};

void write_finding(wire::Writer& writer, const Packed& finding, WrittenBlobs* earlier = nullptr);
Packed read_finding(wire::Reader& reader, ReadBlobs* earlier = nullptr);

}  // namespace tidecp::findings

#pragma once

// A pack's index tells which of its files may have a label, so that a query for a few hosts opens
// only those. Each file has a Bloom filter of so many blocks, of which a label sets bits in one. A
// *row* has that block of every file, and then a checksum. So a label costs one small read, however
// many files there are. This is a stored format, and journal/history-index.md has the reasons.

#include "base/team.h"
#include "sealed/reader.h"
#include "sealed/search.h"

namespace tidecp::history {

struct LabelIndex {
  uint64_t rows = 0;  // Zero if the pack has no index.
  uint64_t salt = 0;  // Of the checksums.
  // The rows lie in even slices, one from each writer. These count from the end of the contents.
  std::vector<uint64_t> slices;

  // For files with so many labels_to_index() in all.
  static uint64_t rows_for(uint64_t labels, size_t files);
  static uint64_t row_bytes(size_t files);

  uint64_t first_row(size_t slice) const;
};

uint64_t labels_to_index(const sealed::Reader& file);

Bytes make_filter(const sealed::Reader& file, uint64_t rows);

// Collective. Returns this member's slice of the index of all members' files, in the order of their
// seats. `filters` are those of its own files. The slices of `index` need have no places yet.
Bytes make_slice(Team& team, const LabelIndex& index, std::vector<Bytes> filters);

// For each of so many files, whether it may have cells that pass the filter. `body` is the pack
// from the end of its contents. A damaged row rules no file out.
std::vector<bool> files_to_search(const LabelIndex& index, size_t files, File& body,
                                  const sealed::Filter& filter);

}  // namespace tidecp::history

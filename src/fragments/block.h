#pragma once

// The format of the store's files. A file is a run of blocks, each written by one group commit:
//
//     index size (4 bytes) | index checksum (8 bytes) | version, list of entries | fragments
//
// So a restart reads the indexes and skips the fragments.

#include <span>
#include <vector>

#include "env/env.h"
#include "fragments/receipt.h"

namespace tidecp::fragments {

struct FragmentId {
  ObjectId object;
  uint32_t segment = 0;

  friend auto operator<=>(const FragmentId&, const FragmentId&) = default;
};

struct Record {
  FragmentId id;
  Era era = 0;
  Bytes fragment;
};

struct BlockEntry {
  FragmentId id;
  Era era = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;
};

struct BlockIndex {
  std::vector<BlockEntry> entries;
  uint64_t begin = 0;  // Where in the file the fragments lie, side by side.
  uint64_t end = 0;
};

// The bytes to write at `offset`, and their index.
std::pair<Bytes, BlockIndex> make_block(std::vector<Record> records, uint64_t offset);

// Nothing if the block at `offset` is torn or damaged. Throws kInvalid for an unknown version.
std::optional<BlockIndex> read_block_index(File& file, uint64_t offset, uint64_t file_bytes);

}  // namespace tidecp::fragments

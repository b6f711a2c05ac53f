#pragma once

// A sealed file holds the cells of some tiles and times. It never changes, and any node can read
// it.
//
//     pages | for each mode: its keys, then its index | directory | trailer
//
// Everything before the directory is a *part*, which is read and checked by itself. The directory
// has the checksum of each part, and the trailer has that of the directory. So an Identity vouches
// for every byte, and a reader checks only the bytes that it uses.
//
// The directory is a list of *sections*, each with a kind, a version and a length. A reader skips a
// kind that it does not know, and refuses a version that it does not know. So a new section that
// old readers must not skip comes with a new version of the summary.
//
// The format is frozen, and tests/released has samples. journal/sealed-files.md has the reasons.

#include <vector>

#include "base/key.h"
#include "env/env.h"
#include "tensor/files/cell_file.h"

namespace tidecp::sealed {

// Names the contents of one file. A manifest commits it, and a local copy is opened against it.
struct Identity {
  uint64_t bytes = 0;
  uint64_t checksum = 0;  // Of the directory.

  bool operator==(const Identity&) const = default;
};

struct Part {
  uint64_t offset = 0;
  uint32_t bytes = 0;
  uint64_t checksum = 0;

  uint64_t end() const { return offset + bytes; }

  // Throws kCorrupt unless `found` are this part's bytes. `what` names the part in the error.
  void expect(BytesView found, std::string_view what) const;
};

using Totals = tensor::Totals;
using Summary = tensor::CellFile::Summary;

// Pages ascend by position. Two share a position only if its cells do not fit in one.
struct PageEntry {
  Part part;
  Range range;  // From the least position of its cells to the greatest.
  Totals totals;
};

inline constexpr size_t kMostPageCells = size_t{1} << 16;

// Pages name a label by its *number*, which means something only in that file and mode. Each part
// of a mode's keys has this many numbers, and the last may have fewer.
inline constexpr size_t kPartKeys = 512;

struct KeysEntry {
  Part part;
  Key least;
  Key greatest;
};

// One part of a mode's index, which lists the pages of the labels from the previous part's
// `end_number` to before its own.
struct IndexEntry {
  Part part;
  uint32_t end_number = 0;
};

struct Mode {
  uint32_t labels = 0;
  std::vector<KeysEntry> keys;
  std::vector<IndexEntry> index;
};

struct Directory {
  Summary summary;
  std::vector<PageEntry> pages;
  std::vector<Mode> modes;
};

// Writes the directory and the trailer at `offset`, and ends the file there.
Identity write_directory(File& file, uint64_t offset, const Directory& directory);

// What the file says of itself, for one that no manifest names. Throws kCorrupt.
Identity identify(File& file);

// Throws kCorrupt if the file is damaged, is not the expected one, or is of an unknown version.
Directory read_directory(File& file, Identity expected);

}  // namespace tidecp::sealed

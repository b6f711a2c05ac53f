#pragma once

#include "engine/files/file_source.h"
#include "engine/files/policy.h"

namespace tidecp::engine {

// Some cells of a sealed file, named so that any node can attach them.
struct FilePart {
  ledger::SealedFile file;
  ledger::StripeNumber through = 0;
  ledger::Region region;
};

// Puts the catalog's sealed files under one worker's cells. It borrows the source and the policy.
// Use it without the node's lock.
class SavedFiles {
 public:
  SavedFiles(FileSource& source, const FilePolicy& policy, NodeId self)
      : source_(source), policy_(policy), self_(self) {}

  // Gives the store what a sealed checkpoint holds of the region. It has no cells of those times.
  void attach(const ledger::Saved& saved, const ledger::Region& region,
              tensor::CellStore& store) const;

  // Makes the store use the checkpoints' files, in place of cells in memory and of files that they
  // have replaced. Its cells stay the same. It has had all the stripes that the checkpoints hold,
  // and has kept the times of `window`. Returns whether anything was swapped.
  bool swap_in(std::span<const ledger::Saved> checkpoints, tensor::Times window,
               tensor::CellStore& store) const;

  // Whether tiles that move to `heir` have enough of their files that it should use those too.
  // Otherwise their sealed cells had better be sent.
  bool are_worth_naming(std::span<const tensor::Tile* const> tiles, NodeId heir) const;

  std::vector<FilePart> parts_of(const tensor::Tile& tile) const;

  // Takes on the parts of such tiles, before their other cells.
  void attach(std::vector<FilePart> parts, tensor::CellStore& store) const;

 private:
  bool pays(const ledger::SealedFile& file, NodeId user, uint64_t cells) const {
    return file.writer == user || cells >= policy_.least_cells_per_label * file.labels;
  }
  bool should_swap_in(const FilePart& part, const tensor::CellStore& store) const;

  FileSource& source_;
  const FilePolicy& policy_;
  const NodeId self_;
};

// What it costs a store that its cells of these times are not in one file: the pieces that it has
// in memory, and the labels of all files but the largest.
std::pair<uint64_t, uint64_t> scatter_of(const tensor::CellStore& store, tensor::Times times);

}  // namespace tidecp::engine

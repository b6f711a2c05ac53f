#pragma once

#include "cluster/ledger/catalog.h"
#include "sealed/reader.h"
#include "tensor/store/cell_store.h"

namespace tidecp::engine {

// How a worker gets at the sealed files under its cells. Call it without the node's lock. Any call
// may wait for other nodes, and throws kUnavailable if too few answer.
class FileSource {
 public:
  virtual ~FileSource() = default;

  // All who hold a file share one reader, and its object stays in the cluster while they do.
  virtual std::shared_ptr<const sealed::Reader> open(const ledger::SealedFile& file) = 0;

  // The same for a file that will be copied here. Its keys come now, so that they travel only once.
  virtual std::shared_ptr<const sealed::Reader> open_to_keep(const ledger::SealedFile& file) {
    return open(file);
  }

  // What another node needs to open the extent's file.
  virtual ledger::SealedFile name_of(const tensor::Extent& extent) const = 0;
};

inline const sealed::Reader& reader_of(const tensor::Extent& extent) {
  return static_cast<const sealed::Reader&>(*extent.file());
}

inline uint64_t count_labels(const sealed::Reader& reader) {
  uint64_t labels = 0;
  for (const sealed::Mode& mode : reader.directory().modes) labels += mode.labels;
  return labels;
}

}  // namespace tidecp::engine

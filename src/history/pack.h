#pragma once

// A pack is one coded object:
//
//     contents | models | sealed file | slice of the index | sealed file | slice of the index | ...
//
// No two of its files have the same cell. The ledger has the checksum of the contents, which have
// that of the models and each file's identity.

#include "cluster/ledger/history_view.h"
#include "history/kept_model.h"
#include "history/label_index.h"

namespace tidecp::history {

using CellsByTime = std::map<Key, int64_t>;

struct Contents {
  static constexpr uint32_t kFormat = 2;  // Format 1 has no index, and is written without one.

  struct Entry {
    uint64_t offset = 0;  // From the end of the contents.
    sealed::Identity identity;
  };

  CellsByTime cells;
  sealed::Part models;  // A list of KeptModel. Its offset is 0.
  std::vector<Entry> files;
  LabelIndex index;

  Bytes encode() const;
  static Contents decode(BytesView bytes);
};

// Gives a part of an object, as objects::Store::open() does.
using OpenExtent = absl::FunctionRef<std::shared_ptr<File>(fragments::Extent)>;

// These may wait for other nodes. They throw kCorrupt, or what the opened files throw.
Contents read_contents(OpenExtent open, const ledger::Pack& pack);
std::shared_ptr<const sealed::Reader> open_file(OpenExtent open, const ledger::Pack& pack,
                                                const Contents::Entry& file);

// Those that the index does not rule out for the filter.
std::vector<Contents::Entry> files_for(OpenExtent open, const ledger::Pack& pack,
                                       const Contents& contents, const sealed::Filter& filter);

// Each has only its bins of the pack's times, and some of those.
std::vector<KeptModel> read_models(OpenExtent open, const ledger::Pack& pack,
                                   const Contents& contents);

// Leaves the models only their bins of those times, and the components that have a part in them.
std::vector<KeptModel> models_within(std::vector<KeptModel> models, tensor::Times times);

}  // namespace tidecp::history

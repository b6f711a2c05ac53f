#pragma once

#include "base/wire.h"
#include "tensor/cells/cells.h"
#include "tensor/labels/renumbering.h"

namespace tidecp::tensor {

// The keys that several encoded tiles name. Tiles name much the same destinations, and their own
// lists would be nearly half of their bytes. With this, each only says which of these keys it has.
class SharedKeys {
 public:
  // Those that the runs name. `labels` are by mode.
  SharedKeys(std::span<const RunPointer> runs, std::vector<Labels> labels,
             std::span<const ExtentPointer> extents = {});
  explicit SharedKeys(const Cells& cells)
      : SharedKeys(cells.unsealed_runs(), cells.labels(), cells.extents()) {}

  // A list that shares nothing, so that each tile has its own.
  SharedKeys() = default;

  // A source lies in one tile, so the first mode has nothing to share.
  static bool cover(const SharedKeys* keys, size_t mode) {
    return keys != nullptr && !keys->keys_.empty() && mode > 0;
  }

  // Says which keys some of those runs name, given their ascending indexes in `labels`. It is not
  // for keys that were read.
  void write_subset(wire::Writer& writer, int mode, std::span<const Index> named) const;
  Labels read_subset(wire::Reader& reader, int mode) const;

  void write(wire::Writer& writer) const;
  static SharedKeys read(wire::Reader& reader);

 private:
  std::vector<std::vector<Key>> keys_;
  std::vector<Renumbering> places_;  // From an index in `labels` to its place in `keys_`.
};

}  // namespace tidecp::tensor

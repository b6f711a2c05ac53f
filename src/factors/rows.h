#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/key.h"
#include "base/wire_stream.h"
#include "factors/packing.h"
#include "factors/strong.h"
#include "factors/table.h"

namespace tidecp::factors {

class Layer;
struct Block;
using Stack = std::vector<std::shared_ptr<const Layer>>;  // Newest first. None is empty.

// One node's factor rows, of every mode, by key. An immutable value: a copy is a cheap snapshot,
// and any thread may read one. A row of zeros is still a row.
//
// Each mode is a short stack of shared layers, in which a newer row hides an older one.
class Rows {
 public:
  Rows() = default;
  Rows(int modes, size_t width);

  int modes() const { return static_cast<int>(stacks_.size()); }
  size_t width() const { return width_; }
  bool same_shape(const Rows& other) const {
    return modes() == other.modes() && width_ == other.width_;
  }
  bool empty() const;
  size_t count(int mode) const;  // Walks the mode.
  size_t bytes() const;          // Layers shared with other snapshots count in full.

  // The same as count() for a small mode. Of a large one it walks a sample, and errs by about 1%.
  size_t rough_count(int mode) const;

  // Makes `out` a keys.size() x width() matrix of those keys' rows, with zeros for unknown keys.
  void gather(int mode, std::span<const Key> keys, tensor::Matrix& out) const;

  // Calls found(i, row) for each key that is wanted(i) and known, on all threads. A packed row
  // lasts as long as this value or a copy does.
  void locate(int mode, std::span<const Key> keys, absl::FunctionRef<bool(size_t)> wanted,
              absl::FunctionRef<void(size_t, const Word*)> found) const;

  // Makes on all threads the index that the next lookup would make, perhaps on one.
  void make_index(int mode) const;

  const Stack& layers(int mode) const { return stacks_.at(mode); }  // For a Scan.
  size_t records(int mode) const;  // An upper bound on count(), which takes no walk.

  std::optional<std::vector<float>> find(int mode, Key key) const;
  bool contains(int mode, Key key) const;

  // In order of position.
  Table all(int mode) const;
  std::vector<Key> keys(int mode) const;

  // The first `limit` rows after the key `after`, in order of key.
  Table page(int mode, std::optional<Key> after, size_t limit) const;
  Bytes encoded_page(int mode, std::optional<Key> after, size_t limit) const;  // It unpacks no row.

  // The `k` labels of largest magnitude, strongest first. Zeros are never listed.
  std::vector<Strong> top(int mode, size_t component, size_t k) const;

  // Overwrites or adds rows, at an amortised cost that follows their number. `values` is width()
  // wide. If a key repeats, its last row wins. Row i is left out unless wanted(i).
  [[nodiscard]] Rows with(
      int mode, std::span<const Key> keys, const tensor::Matrix& values,
      absl::FunctionRef<bool(size_t)> wanted = [](size_t) { return true; }) const;

  // The same from rows in their packed form. A null one is left out.
  [[nodiscard]] Rows with_packed(int mode, std::span<const Key> keys,
                                 std::span<const Word* const> rows) const;

  // The same from records that are in the order of a layer.
  [[nodiscard]] Rows with(int mode, std::vector<Block> blocks) const;

  // The union, in which the rows of `newer` win. Both have the same shape, or one has no modes.
  [[nodiscard]] Rows with(const Rows& newer) const;

  // The rows whose row_position lies in any of `ranges`.
  [[nodiscard]] Rows within(std::span<const Range> ranges) const;

  [[nodiscard]] Rows without(int mode) const;  // Drops all rows of that mode.

  // Drops the rows of `mode` whose keys are below `first`. Walks that mode.
  [[nodiscard]] Rows without_before(int mode, Key first) const;

  // About `limit_bytes` of rows from the front of `range`, and the last position that they cover.
  std::pair<Rows, Position> front(Range range, size_t limit_bytes) const;

  // What turns `base` into these rows: drop the modes that are `replaced`, then add `rows`. Layers
  // that both share are not read, so after a round the cost follows the batch.
  struct Patch;
  Patch patch_from(const Rows& base) const;
  [[nodiscard]] Rows patched(const Patch& patch) const;

  // How many records lie in layers that `base` lacks, which bounds the size of that patch.
  size_t records_beyond(const Rows& base) const;

  // Deals the rows out by position: part `part_at(position)` gets each.
  std::vector<Rows> split(size_t parts, absl::FunctionRef<size_t(Position)> part_at) const;

  // Equal rows give equal bytes, however they are layered.
  void write(wire::Writer& writer) const;
  static Rows read(wire::Reader& reader);

  // The same a megabyte at a time. The pieces share no row, and the first has only the shape.
  static void read_in_pieces(wire::Stream& stream, absl::FunctionRef<void(const Rows&)> take);

 private:
  void push(int mode, std::shared_ptr<const Layer> layer);
  void push(int mode, std::vector<Block> blocks);

  size_t width_ = 0;
  std::vector<Stack> stacks_;
};

struct Rows::Patch {
  uint32_t replaced = 0;  // A bit for each mode.
  Rows rows;
};

}  // namespace tidecp::factors

#pragma once

#include "tensor/cells/cells.h"
#include "tensor/columns/loops.h"
#include "tensor/files/extent.h"

namespace tidecp::tensor {

// Adjacent blocks of a run, or adjacent pages of an extent: the unit in which threads share out
// cells. It borrows the run or the extent.
struct Stretch {
  static constexpr size_t kMostBlocks = 32;
  static constexpr size_t kMostPages = 8;

  const Run* run;  // Null if there is an extent.
  size_t first;
  size_t last;  // Not included.
  const Extent* extent = nullptr;
  bool is_numbered = false;  // It is read by Extent::read_numbered().

  size_t pieces() const;  // At most.

  // Calls visitor(run, first, last) for each series of blocks. The run lasts only for the call.
  void read(absl::FunctionRef<void(const Run&, size_t, size_t)> visitor) const;

  // Calls visitor(run, block) for each block.
  template <class Visitor>
  void for_each_block(Visitor visitor) const {
    read([&](const Run& held, size_t block, size_t end) {
      for (; block < end; ++block) visitor(held, block);
    });
  }
};

// Tells which pages may name some sources, by their positions. Any thread may use it.
class PageFinder {
 public:
  PageFinder() = default;

  // `keys` are the extents' labels in mode 0. Null stands for all sources.
  PageFinder(const Extents& extents, const Labels& keys, const LabelSet* sources);

  std::vector<uint32_t> pages_of(const Extent& extent) const;

 private:
  std::optional<Buffer<Position>> slices_;  // Where each starts, ascending. None allows all pages.
};

std::vector<Stretch> stretches_of(std::span<const RunPointer> runs);
std::vector<Stretch> stretches_of(const Extents& extents, const PageFinder& finder = {});
std::vector<Stretch> stretches_of(const Cells& cells);

size_t count_pieces(std::span<const Stretch> stretches);

// Calls visitor(run, i) for about every `step`th piece, on this thread.
void for_each_sampled(const Cells& cells, size_t step,
                      absl::FunctionRef<void(const Run&, size_t)> visitor);

}  // namespace tidecp::tensor

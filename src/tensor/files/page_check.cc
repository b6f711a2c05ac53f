#include "tensor/files/page_check.h"

#include "tensor/columns/loops.h"
#include "tensor/labels/dictionary.h"

namespace tidecp::tensor {
namespace {

[[noreturn]] void refuse() {
  throw Error(Code::kCorrupt, "a page of a sealed file has cells out of its range");
}

}  // namespace

void expect_bound(std::span<const Index> indexes) {
  if (std::ranges::count(indexes, Dictionary::kAbsent) > 0) refuse();
}

void check_page(const Run& page, Range range, const Binding& binding, bool is_own) {
  const Run indexed(page, binding);
  std::array<Index, kBlockCells> room;
  for (size_t block = 0; block < page.blocks(); ++block) {
    const std::span indexes = slice(room, 0, page.block_size(block));
    for (int mode = 0; is_own && mode < page.kind().modes; ++mode) {
      if (!binding.has_absent(mode)) continue;
      indexed.decode(block, mode, room);
      expect_bound(indexes);
    }
    indexed.decode(block, 0, room);
    for_each_streak(indexes, [&](size_t first, size_t /*end*/) {
      if (indexes[first] == Dictionary::kAbsent) return;
      const Range source = slice_of(binding.labels()[0][indexes[first]]);
      if (source.last < range.first || range.last < source.first) refuse();
    });
  }
}

}  // namespace tidecp::tensor

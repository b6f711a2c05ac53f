#include "tensor/label_set.h"

namespace tidecp::tensor {
namespace {

// A block that spans more labels than this is quicker to read than to rule out.
constexpr Index kMostSpan = 1024;

}  // namespace

size_t LabelSet::next_block(const Run& run, size_t block, size_t end) const {
  for (; block < end; ++block) {
    const auto [first, last] = run.span_of(block);
    if (last - first > kMostSpan) return block;
    for (Index word = first / 32; word <= last / 32; ++word) {
      uint32_t bits = words[word];
      if (word == first / 32) bits &= ~0U << first % 32;
      if (word == last / 32) bits &= ~0U >> (31 - last % 32);
      if (bits != 0) return block;
    }
  }
  return end;
}

}  // namespace tidecp::tensor

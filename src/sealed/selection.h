#pragma once

#include "flows/key_ranges.h"
#include "sealed/reader.h"
#include "tensor/cells/condition.h"

namespace tidecp::sealed {

// A file's keys, of which it reads each part when it is first needed. It borrows the reader, and is
// for one thread.
class LazyKeys {
 public:
  explicit LazyKeys(const Reader& reader) : reader_(reader) {}

  Key operator()(int mode, uint32_t number);

  // Reads what it lacks of these keys in one go.
  void read_ahead(int mode, std::span<const uint32_t> numbers);

 private:
  std::vector<Key>& part_of(int mode, uint32_t number);

  const Reader& reader_;
  std::array<std::vector<std::vector<Key>>, kMaxModes> parts_;
};

// The numbers that a file gives to those of its keys that are in a set, ascending.
std::vector<uint32_t> numbers_in(const Reader& reader, int mode, const flows::KeyRanges& wanted);

// Finds the cells of a file that lie in some ranges, and whose keys are in some sets. It is
// immutable, so threads may share out its pages. It borrows the reader, and throws as that does.
class Selection {
 public:
  using KeySets = std::array<const flows::KeyRanges*, kMaxModes>;  // Null allows any key.

  // The ranges ascend, and do not overlap. It reads keys and indexes, and no page.
  Selection(const Reader& reader, std::span<const Range> ranges, const KeySets& keys);

  // The pages that may have such a cell, ascending.
  std::span<const uint32_t> pages() const { return pages_; }

  // Returns the cells of a page's block that pass. If there are any, `out` has the block's numbers
  // in the `wanted` modes.
  tensor::Marks choose(const Page& page, size_t block, std::span<const uint8_t> wanted,
                       LazyKeys& keys, tensor::Block& out) const;

 private:
  void require(int mode, const flows::KeyRanges& wanted);
  bool covers(Range positions) const;

  const Reader& reader_;
  std::vector<Range> ranges_;  // Neighbours are joined.
  std::vector<uint32_t> pages_;
  std::vector<tensor::Condition> conditions_;  // The strictest first.
};

}  // namespace tidecp::sealed

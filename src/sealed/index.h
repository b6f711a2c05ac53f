#pragma once

// A mode's index lists, for each label, the pages that name it. A part of it is two series of
// patched columns: how many pages each label has, and then how many are skipped before each page.

#include <span>

#include "base/wire.h"
#include "sealed/directory.h"

namespace tidecp::sealed {

// Gathers one mode's index while the pages are written, in about two bytes for each page of a
// label.
class IndexBuilder {
 public:
  explicit IndexBuilder(size_t labels) : lists_(labels) {}

  // Pages come in order. A number may come more than once.
  void add(uint32_t page, std::span<const uint32_t> numbers);

  // Ends a part once it lists `part_pages`, and passes it to `store`. Call it once.
  std::vector<IndexEntry> finish(size_t part_pages, absl::FunctionRef<Part(BytesView)> store);

 private:
  struct List {
    wire::Writer skips;
    uint32_t next_page = 0;
  };

  std::vector<List> lists_;
};

// One part of an index, decoded.
class PageLists {
 public:
  // Throws kCorrupt unless the bytes list so many labels, and only pages below `pages`.
  PageLists(BytesView bytes, size_t labels, size_t pages);

  // They ascend. `label` counts from the part's first.
  std::span<const uint32_t> of(size_t label) const {
    return std::span(pages_).subspan(starts_[label], starts_[label + 1] - starts_[label]);
  }

 private:
  std::vector<size_t> starts_{0};
  std::vector<uint32_t> pages_;
};

}  // namespace tidecp::sealed

#pragma once

// A mode's index lists, for each label, the pages that name it. A part of it is two series of
// patched columns: how many pages each label has, and then how many are skipped before each page.

#include <span>

#include "base/wire.h"
#include "sealed/directory.h"

namespace tidecp::sealed {

// Makes one mode's index in passes over the pages. A pass takes about two bytes for each page of a
// label, and leaves the labels that would take it past its budget to the next.
class IndexBuilder {
 public:
  using Store = absl::FunctionRef<Part(BytesView)>;

  // A part ends once it lists `part_pages`.
  IndexBuilder(size_t labels, size_t part_pages, size_t budget_bytes);

  bool needs_pass() const { return listed_ < labels_; }

  // Pages come in order. A number may come more than once.
  void add(uint32_t page, std::span<const uint32_t> numbers);

  // Passes the parts that are now complete to `store`, and appends their entries.
  void end_pass(Store store, std::vector<IndexEntry>& entries);

  size_t gathered_bytes() const { return gathered_bytes_; }

 private:
  static constexpr uint32_t kBucketLabels = 512;
  static constexpr uint32_t kLongStep = 127;

  // That a page names a label. A step of kLongStep only moves on, and names none.
  struct Mention {
    uint16_t label : 9;  // Within its bucket.
    uint16_t step : 7;   // From the page of the bucket's last mention.
  };

  // Adjacent labels share a list, since appending to one for each would miss the cache.
  struct Bucket {
    std::vector<Mention> mentions;
    uint32_t page = 0;

    // Calls the visitor with the pages of each of its labels in turn.
    void for_each_label(size_t labels,
                        absl::FunctionRef<void(std::span<const uint32_t>)> visitor) const;
  };

  const size_t labels_;
  const size_t part_pages_;
  const size_t budget_bytes_;
  std::vector<uint64_t> in_page_;  // A bit for each label, which is set only within add().
  std::vector<Bucket> buckets_;
  uint32_t listed_ = 0;  // The pass gathers the labels from this one
  size_t end_bucket_;    // to before this bucket.
  size_t gathered_bytes_ = 0;
  std::vector<uint32_t> fresh_;  // Room for a page's distinct numbers.
  std::vector<uint32_t> sizes_;  // The two series of the part that is not complete yet.
  std::vector<uint32_t> skips_;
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

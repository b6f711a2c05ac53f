#pragma once

#include <atomic>
#include <map>

#include "tensor/files/binding.h"
#include "tensor/runs/run.h"

namespace tidecp::tensor {

class Extent;
class RunSorter;
using ExtentPointer = std::shared_ptr<const Extent>;
using Extents = std::vector<ExtentPointer>;

// The cells of a file that lie in a range of positions and in some times, with the indexes of a
// binding. They stay in the file, so a method that gives cells throws what a read of it throws.
// It is immutable, never empty, and any thread may use it.
class Extent {
 public:
  // Null if the file has no such cell. It reads the pages that the range's ends cut, or all in the
  // range if the file also has other times.
  static ExtentPointer of(const BindingPointer& binding, Range range, Times times);

  // The same for those of an extent's cells that lie in the range and the times.
  static ExtentPointer part_of(const ExtentPointer& extent, Range range, Times times = {});

  // The same cells under another binding of the file.
  ExtentPointer rebound(BindingPointer binding) const;

  const Binding& binding() const { return *binding_; }
  const BindingPointer& binding_pointer() const { return binding_; }
  const std::shared_ptr<const CellFile>& file() const { return binding_->file(); }
  Stamp stamp() const { return binding_->stamp(); }
  Run::Kind kind() const;
  Range range() const { return range_; }
  Times times() const { return times_; }

  Totals totals() const { return totals_; }
  int64_t nonzeros() const { return static_cast<int64_t>(totals_.nonzeros); }
  uint64_t digest() const { return totals_.digest; }
  double energy() const { return totals_.energy; }
  size_t bytes() const;  // Of memory, without the binding's.

  // If there are several times, the first call reads every cell.
  std::map<Key, int64_t> nonzeros_by_time() const;

  // The pages that may have cells of both this extent and the range, ascending.
  std::vector<uint32_t> pages(Range within = {}) const;

  // Whether every cell of one of those pages is known to be this extent's.
  bool has_all_of(size_t page) const { return has_all_times_ && !edges_.contains(page); }

  // Calls the visitor with this extent's cells in each of these ascending pages that has any. The
  // run lasts only for the call, and need not be sorted.
  using RunVisitor = absl::FunctionRef<void(const Run&)>;
  void read(std::span<const uint32_t> pages, RunVisitor visitor) const;

  // The same with the file's numbers in place of indexes, which is three times as fast. The runs
  // are sorted.
  void read_numbered(std::span<const uint32_t> pages, RunVisitor visitor) const;

  // The cells in a range, as sorted runs in memory that share no cell.
  Runs load(Range within = {}) const;

  // Adds the cells of one source. It decodes only the blocks that may have some.
  void load_source(Key source, RunSorter& sorter) const;

  // Sets the old count of each of these ascending rows of a sorted table, if this extent has it.
  void look_up(std::span<const uint32_t> rows, Table& table) const;

 private:
  Extent(BindingPointer binding, Range range, Times times, bool has_all_times);

  // Calls visitor(number, page) with whole pages, in the file's numbers.
  void read_pages(std::span<const uint32_t> pages,
                  absl::FunctionRef<void(size_t, const Run&)> visitor) const;

  // Those cells of such a page's block that lie in this extent's times and in `range`.
  Marks cells_within(const Run& page, size_t block, Range range) const;

  // This extent's cells of a page. Null if there are none.
  RunPointer trimmed(const Run& page) const;
  void read_edges();

  const BindingPointer binding_;
  const Range range_;
  const Times times_;
  const bool has_all_times_;  // Of the file.
  Totals totals_;

  // The cells of the pages that the range's ends cut, since trimming costs as much as six passes.
  std::map<size_t, RunPointer> edges_;

  // For each of pages(): whether it has passed check_page(). Its checksum then vouches for that.
  size_t first_page_ = 0;
  mutable std::vector<std::atomic<bool>> is_checked_;

  mutable std::mutex mutex_;  // Guards the tally. It is not held during a read.
  mutable std::map<Key, int64_t> nonzeros_by_time_;
};

size_t count_cells(std::span<const ExtentPointer> extents);

// The extents of each binding, in the order in which they come.
std::vector<Extents> by_binding(std::span<const ExtentPointer> extents);

// The same extents, in their order, with `labels`. renumber(mode, indexes) replaces each old index
// by the new one or by Dictionary::kAbsent, and leaves that as it is. Calls come from all threads.
Extents rebind(std::span<const ExtentPointer> extents, const std::vector<Labels>& labels,
               absl::FunctionRef<void(int mode, std::span<Index> indexes)> renumber);

}  // namespace tidecp::tensor

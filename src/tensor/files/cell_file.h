#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "base/types.h"
#include "tensor/columns/times.h"
#include "tensor/columns/values.h"

namespace tidecp::tensor {

// Sums over some cells. Files store this and CellFile::Summary, so neither may change.
struct Totals {
  uint64_t nonzeros = 0;
  uint64_t digest = 0;
  double energy = 0;

  void operator+=(const Totals& other) {
    *this = {nonzeros + other.nonzeros, digest + other.digest, energy + other.energy};
  }
};

// An immutable file of cells, as a store sees it. src/sealed has the format.
//
// Its *pages* ascend by position, and two share a position only if they hold no other. They name a
// label by its *number*, which means something only in that file and mode, and some cell names each
// number. Any thread may use the file. A read gives the right bytes, or throws an Error.
class CellFile {
 public:
  // The file has every nonzero of the tensor that lies in `tiles` and `times`.
  struct Summary {
    uint8_t modes = 0;
    Values values{};
    Atom atom{};
    Times times;
    std::vector<Range> tiles;  // They ascend, and do not overlap.
  };

  virtual ~CellFile() = default;

  // These six read nothing.
  virtual uint64_t checksum() const = 0;  // It tells this file's contents from any other's.
  virtual const Summary& summary() const = 0;
  virtual size_t page_count() const = 0;
  virtual Range page_range(size_t page) const = 0;
  virtual Totals page_totals(size_t page) const = 0;
  virtual size_t label_count(int mode) const = 0;

  // The numbers of the pages that may have cells in the range, ascending. It reads nothing either.
  virtual std::vector<uint32_t> pages_meeting(Range range) const = 0;

  // Calls the visitor, from all threads, with the keys of some consecutive numbers from `first` on.
  // The calls cover every number, or at least the `wanted` ones, which ascend.
  using KeysVisitor = absl::FunctionRef<void(size_t first, std::span<const Key> keys)>;
  virtual void visit_keys(int mode, std::optional<std::span<const uint32_t>> wanted,
                          KeysVisitor visitor) const = 0;

  // Calls the visitor with the blocks of each of these ascending pages. They are laid out as a
  // Run's are, and kPackingSlack readable bytes follow them.
  using BlocksVisitor = absl::FunctionRef<void(size_t page, BytesView blocks)>;
  virtual void read_blocks(std::span<const uint32_t> pages, BlocksVisitor visitor) const = 0;

  // A hint that these ascending pages will soon be read.
  virtual void read_ahead(std::span<const uint32_t> pages) const = 0;
};

}  // namespace tidecp::tensor

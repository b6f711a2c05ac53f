#pragma once

#include <absl/functional/function_ref.h>

#include "query/memory.h"
#include "query/rows.h"

namespace tidecp::query {

// Some adjacent rows of a result, still encoded.
struct Page {
  static constexpr uint64_t kUncounted = UINT64_MAX;  // Only its first rows were kept.

  uint64_t total = 0;  // The rows of the whole result.
  uint64_t first = 0;
  uint64_t end = 0;
  uint64_t chunk_rows = 1;
  std::vector<Bytes> chunks;  // The first and the last may have other rows too.

  // Visits its rows in one chunk, or in all.
  using Visit = absl::FunctionRef<void(std::span<const Key>, const Total&)>;
  void for_each(size_t chunk, Visit visit) const;
  void for_each(Visit visit) const {
    for (size_t chunk = 0; chunk < chunks.size(); ++chunk) for_each(chunk, visit);
  }
};

// All rows that a query found, in encoded chunks of one length. Immutable.
class Result {
 public:
  Result(std::vector<Bytes> chunks, size_t chunk_rows, size_t rows, Memory& memory);

  size_t size() const { return rows_; }
  Page page(uint64_t first, uint64_t most) const;

 private:
  std::vector<Bytes> chunks_;
  size_t chunk_rows_;
  size_t rows_;
  Memory::Lease lease_;
};

}  // namespace tidecp::query

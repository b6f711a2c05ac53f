#pragma once

#include <memory>
#include <span>

#include "sealed/index.h"
#include "sealed/page.h"

namespace tidecp::sealed {

// An open sealed file. It keeps only the directory in memory, and checks a part whenever it reads
// it. So any call may throw kCorrupt, with the cause, or what the file throws. It is immutable, and
// any thread that may read the file may use it.
class Reader {
 public:
  Reader(std::shared_ptr<File> file, Identity expected)
      : file_(std::move(file)), directory_(read_directory(*file_, expected)) {}

  const Directory& directory() const { return directory_; }
  const Summary& summary() const { return directory_.summary; }
  size_t bytes() const;  // Of memory.

  // The numbers of the pages that may have cells in the range, ascending.
  std::vector<uint32_t> pages_meeting(Range range) const;

  // Calls the visitor with each of these ascending pages, for as long as it returns true. It reads
  // neighbours together.
  void read_pages(std::span<const uint32_t> numbers,
                  absl::FunctionRef<bool(const Page&)> visitor) const;

  // The keys of one part of a mode, or of all, by number.
  std::vector<Key> read_keys(int mode, size_t part) const;
  std::vector<Key> read_keys(int mode) const;

  // Calls the visitor with the pages of each of these labels, whose numbers ascend, for as long as
  // it returns true.
  using ListVisitor = absl::FunctionRef<bool(uint32_t number, std::span<const uint32_t> pages)>;
  void read_index(int mode, std::span<const uint32_t> numbers, ListVisitor visitor) const;

 private:
  Bytes read(const Part& part, std::string_view what) const;

  const std::shared_ptr<File> file_;
  const Directory directory_;
};

}  // namespace tidecp::sealed

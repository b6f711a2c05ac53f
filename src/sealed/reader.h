#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>

#include "sealed/index.h"
#include "sealed/page.h"

namespace tidecp::sealed {

// An open sealed file. It keeps only the directory in memory, and checks a part whenever it reads
// it. So any call may throw kCorrupt, with the cause, or what the file throws. It is immutable, and
// any thread that may read the file may use it.
class Reader final : public tensor::CellFile {
 public:
  // Gives the same bytes from another copy, after the file's own have failed for this cause. What
  // it gives is checked too. Calls come from any thread.
  using Reread = std::function<Bytes(const Error& cause, uint64_t offset, size_t size)>;

  Reader(std::shared_ptr<File> file, Identity expected, Reread reread = {});

  const std::shared_ptr<File>& file() const { return file_; }
  Identity identity() const { return identity_; }
  const Directory& directory() const { return directory_; }
  uint64_t checksum() const override { return identity_.checksum; }
  const Summary& summary() const override { return directory_.summary; }
  size_t page_count() const override { return directory_.pages.size(); }
  Range page_range(size_t page) const override { return directory_.pages[page].range; }
  Totals page_totals(size_t page) const override { return directory_.pages[page].totals; }
  size_t label_count(int mode) const override { return directory_.modes[mode].labels; }
  std::vector<uint32_t> pages_meeting(Range range) const override;
  size_t bytes() const;  // Of memory.

  // Calls the visitor with each of these ascending pages, for as long as it returns true. It reads
  // neighbours together.
  void read_pages(std::span<const uint32_t> numbers,
                  absl::FunctionRef<bool(const Page&)> visitor) const;

  void read_blocks(std::span<const uint32_t> numbers, BlocksVisitor visitor) const override;
  void read_ahead(std::span<const uint32_t> numbers) const override;

  // The keys of one part of a mode, or of all, by number.
  std::vector<Key> read_keys(int mode, size_t part) const;
  std::vector<Key> read_keys(int mode) const;
  void visit_keys(int mode, std::optional<std::span<const uint32_t>> wanted,
                  KeysVisitor visitor) const override;

  // Calls the visitor with the pages of each of these labels, whose numbers ascend, for as long as
  // it returns true.
  using ListVisitor = absl::FunctionRef<bool(uint32_t number, std::span<const uint32_t> pages)>;
  void read_index(int mode, std::span<const uint32_t> numbers, ListVisitor visitor) const;

 private:
  Bytes read(const Part& part, std::string_view what) const;

  // Calls visitor(number, bytes) with checked pages, for as long as it returns true.
  void read_checked(std::span<const uint32_t> numbers,
                    absl::FunctionRef<bool(size_t, BytesView)> visitor) const;

  // The part from the other copy. Throws `cause` if there is none.
  Bytes reread(const Part& part, std::string_view what, const Error& cause) const;

  const std::shared_ptr<File> file_;
  const Identity identity_;
  const Reread reread_;
  const Directory directory_;

  // By page: whether its cells were found to be valid. Its checksum then vouches for that.
  mutable std::vector<std::atomic<bool>> is_valid_;
};

}  // namespace tidecp::sealed

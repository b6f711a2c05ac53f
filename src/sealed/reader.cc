#include "sealed/reader.h"

#include <numeric>

#include "tensor/entries.h"

namespace tidecp::sealed {
namespace {

// What is read at once should still be in the processor's cache when it is decoded.
constexpr size_t kMostReadBytes = size_t{128} << 10;

template <class Item>
size_t bytes_of(const std::vector<Item>& items) {
  return items.capacity() * sizeof(Item);
}

// A reread may wait, which a simulated task must not do while it handles an exception.
std::optional<Error> failure_of(absl::FunctionRef<void()> read) {
  try {
    read();
    return std::nullopt;
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt && error.code() != Code::kIo) throw;
    return error;
  }
}

// Calls visit(first, end) for each series of the pages that one read should fetch, for as long as
// it returns true.
void for_each_read(const Directory& directory, std::span<const uint32_t> numbers, size_t most_bytes,
                   absl::FunctionRef<bool(size_t, size_t)> visit) {
  const auto part = [&](size_t i) -> const Part& { return directory.pages[numbers[i]].part; };
  for (size_t first = 0, end = 0; first < numbers.size(); first = end) {
    for (end = first + 1; end < numbers.size(); ++end) {
      if (part(end).offset != part(end - 1).end() ||
          part(end).end() - part(first).offset > most_bytes)
        break;
    }
    if (!visit(first, end)) return;
  }
}

}  // namespace

Reader::Reader(std::shared_ptr<File> file, Identity expected, Reread reread)
    : file_(std::move(file)),
      identity_(expected),
      reread_(std::move(reread)),
      directory_(read_directory(*file_, expected)),
      is_valid_(directory_.pages.size()) {}

size_t Reader::bytes() const {
  size_t sum = sizeof *this + bytes_of(summary().tiles) + bytes_of(directory_.pages);
  for (const Mode& mode : directory_.modes) sum += bytes_of(mode.keys) + bytes_of(mode.index);
  return sum;
}

std::vector<uint32_t> Reader::pages_meeting(Range range) const {
  const std::vector<PageEntry>& pages = directory_.pages;
  const auto first = std::ranges::partition_point(
      pages, [&](const PageEntry& page) { return page.range.last < range.first; });
  const auto end = std::partition_point(
      first, pages.end(), [&](const PageEntry& page) { return page.range.first <= range.last; });
  std::vector<uint32_t> numbers(end - first);
  std::iota(numbers.begin(), numbers.end(), first - pages.begin());
  return numbers;
}

void Reader::read_checked(std::span<const uint32_t> numbers,
                          absl::FunctionRef<bool(size_t, BytesView)> visitor) const {
  const auto part = [&](size_t i) -> const Part& { return directory_.pages[numbers[i]].part; };
  for_each_read(directory_, numbers, kMostReadBytes, [&](size_t first, size_t end) {
    // Whatever follows in the file serves as slack, which saves a copy.
    const size_t wanted = part(end - 1).end() - part(first).offset + tensor::kPackingSlack;
    Bytes bytes;
    const auto failure = failure_of([&] { bytes = file_->read(part(first).offset, wanted); });
    const size_t found = bytes.size();
    bytes.resize(wanted);
    BytesView rest(bytes.data(), found);
    for (size_t i = first; i < end; ++i) {
      BytesView own = rest.substr(0, part(i).bytes);
      rest.remove_prefix(own.size());
      Bytes other;
      if (const auto cause = failure ? failure : failure_of([&] { part(i).expect(own, "page"); })) {
        other = reread(part(i), "page", *cause) + Bytes(tensor::kPackingSlack, '\0');
        own = {other.data(), part(i).bytes};
      }
      if (!visitor(numbers[i], own)) return false;
    }
    return true;
  });
}

void Reader::read_pages(std::span<const uint32_t> numbers,
                        absl::FunctionRef<bool(const Page&)> visitor) const {
  Page page(directory_);
  read_checked(numbers, [&](size_t number, BytesView bytes) {
    page.open(number, bytes);
    return visitor(page);
  });
}

void Reader::read_blocks(std::span<const uint32_t> numbers, BlocksVisitor visitor) const {
  read_checked(numbers, [&](size_t number, BytesView bytes) {
    if (!is_valid_[number].load(std::memory_order_relaxed)) {
      Page page(directory_);
      page.open(number, bytes);
      page.check_cells();
      is_valid_[number].store(true, std::memory_order_relaxed);
    }
    visitor(number, bytes);
    return true;
  });
}

void Reader::read_ahead(std::span<const uint32_t> numbers) const {
  for_each_read(directory_, numbers, ~size_t{0}, [&](size_t first, size_t end) {
    const uint64_t offset = directory_.pages[numbers[first]].part.offset;
    file_->read_ahead(offset, directory_.pages[numbers[end - 1]].part.end() - offset);
    return true;
  });
}

Bytes Reader::read(const Part& part, std::string_view what) const {
  Bytes bytes;
  const auto cause =
      failure_of([&] { part.expect(bytes = file_->read(part.offset, part.bytes), what); });
  return cause ? reread(part, what, *cause) : bytes;
}

Bytes Reader::reread(const Part& part, std::string_view what, const Error& cause) const {
  if (!reread_) throw Error(cause);
  Bytes bytes = reread_(cause, part.offset, part.bytes);
  part.expect(bytes, what);
  return bytes;
}

std::vector<Key> Reader::read_keys(int mode, size_t part) const {
  const Mode& labels = directory_.modes[mode];
  const Bytes bytes = read(labels.keys[part].part, "list of keys");
  wire::Reader reader(bytes);
  std::vector<Key> keys = tensor::read_keys(reader);
  if (keys.size() != std::min(kPartKeys, labels.labels - part * kPartKeys) ||
      !reader.rest().empty()) {
    throw Error(Code::kCorrupt, "a sealed file has a list of keys of the wrong length");
  }
  return keys;
}

std::vector<Key> Reader::read_keys(int mode) const {
  std::vector<Key> keys;
  for (size_t part = 0; part < directory_.modes[mode].keys.size(); ++part) {
    const std::vector<Key> some = read_keys(mode, part);
    keys.insert(keys.end(), some.begin(), some.end());
  }
  return keys;
}

void Reader::read_index(int mode, std::span<const uint32_t> numbers, ListVisitor visitor) const {
  const std::vector<IndexEntry>& index = directory_.modes[mode].index;
  for (size_t i = 0; i < numbers.size();) {
    const auto entry = std::ranges::upper_bound(index, numbers[i], {}, &IndexEntry::end_number);
    check(entry != index.end(), "the number is that of a label");
    const uint32_t first = entry == index.begin() ? 0 : entry[-1].end_number;
    const PageLists lists(read(entry->part, "index"), entry->end_number - first,
                          directory_.pages.size());
    for (; i < numbers.size() && numbers[i] < entry->end_number; ++i) {
      if (!visitor(numbers[i], lists.of(numbers[i] - first))) return;
    }
  }
}

}  // namespace tidecp::sealed

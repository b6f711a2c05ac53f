#include "sealed/reader.h"

#include <numeric>

#include "tensor/columns/loops.h"
#include "tensor/entries/entries.h"

namespace tidecp::sealed {
namespace {

// What is read at once should still be in the processor's cache when it is decoded.
constexpr size_t kMostReadBytes = size_t{128} << 10;
constexpr size_t kPagesAtOnce = 32;
constexpr size_t kKeyPartsAtOnce = 256;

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

// Neighbouring pages are fetched by one read. Whatever follows them in the file serves as slack,
// which saves a copy.
std::vector<ByteRange> reads_of(const Directory& directory, std::span<const uint32_t> numbers) {
  std::vector<ByteRange> reads;
  uint64_t end = 0;
  for (const uint32_t number : numbers) {
    const Part& part = directory.pages[number].part;
    if (reads.empty() || part.offset != end || part.end() - reads.back().offset > kMostReadBytes) {
      reads.push_back({part.offset, tensor::kPackingSlack});
    }
    reads.back().size += part.bytes;
    end = part.end();
  }
  return reads;
}

// The parts that have the keys of the wanted numbers, in short series that lie end to end.
std::vector<std::vector<uint32_t>> series_of_parts(
    const Mode& mode, std::optional<std::span<const uint32_t>> wanted) {
  std::vector<bool> is_wanted(mode.keys.size(), !wanted);
  for (const uint32_t number : wanted.value_or(std::span<const uint32_t>())) {
    is_wanted[number / kPartKeys] = true;
  }
  std::vector<std::vector<uint32_t>> series;
  for (uint32_t part = 0; part < is_wanted.size(); ++part) {
    if (!is_wanted[part]) continue;
    if (part % kKeyPartsAtOnce == 0 || !is_wanted[part - 1]) series.emplace_back();
    series.back().push_back(part);
  }
  return series;
}

constexpr std::string_view kKeysName = "list of keys";

std::vector<Key> decode_keys(BytesView bytes, const Mode& mode, size_t part) {
  wire::Reader reader(bytes);
  std::vector<Key> keys = tensor::read_keys(reader);
  if (keys.size() != std::min(kPartKeys, mode.labels - part * kPartKeys) ||
      !reader.rest().empty()) {
    throw Error(Code::kCorrupt, "a sealed file has a list of keys of the wrong length");
  }
  return keys;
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
  for (size_t first = 0; first < numbers.size(); first += kPagesAtOnce) {
    const std::span some = tensor::slice(numbers, first, kPagesAtOnce);
    const std::vector<ByteRange> reads = reads_of(directory_, some);
    if (first == 0 && reads.size() > 1) read_ahead(some);
    read_ahead(tensor::slice(numbers, first + some.size(), kPagesAtOnce));
    std::vector<Bytes> found(reads.size());
    const auto failure = failure_of([&] { found = file_->read_many(reads); });
    size_t at = 0;
    for (const uint32_t number : some) {
      const Part& part = directory_.pages[number].part;
      at += at + 1 < reads.size() && reads[at + 1].offset <= part.offset;
      const Bytes& bytes = found[at];
      const size_t start = std::min<size_t>(part.offset - reads[at].offset, bytes.size());
      BytesView own = BytesView(bytes).substr(start, part.bytes);
      const auto cause = failure ? failure : failure_of([&] { part.expect(own, "page"); });
      Bytes padded;
      if (cause || start + part.bytes + tensor::kPackingSlack > bytes.size()) {
        padded = (cause ? reread(part, "page", *cause) : Bytes(own)) +
                 Bytes(tensor::kPackingSlack, '\0');
        own = {padded.data(), part.bytes};
      }
      if (!visitor(number, own)) return;
    }
  }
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
  for (const ByteRange& read : reads_of(directory_, numbers))
    file_->read_ahead(read.offset, read.size);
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
  return decode_keys(read(labels.keys[part].part, kKeysName), labels, part);
}

std::vector<Key> Reader::read_keys(int mode) const {
  std::vector<std::vector<Key>> by_part(directory_.modes[mode].keys.size());
  visit_keys(mode, std::nullopt, [&](size_t first, std::span<const Key> some) {
    by_part[first / kPartKeys].assign(some.begin(), some.end());
  });
  std::vector<Key> keys;
  for (const std::vector<Key>& some : by_part) keys.insert(keys.end(), some.begin(), some.end());
  return keys;
}

// A read may be a trip over the network, so one takes all the parts.
void Reader::visit_keys(int mode, std::optional<std::span<const uint32_t>> wanted,
                        KeysVisitor visitor) const {
  const Mode& labels = directory_.modes[mode];
  const std::vector<std::vector<uint32_t>> series = series_of_parts(labels, wanted);
  std::vector<ByteRange> reads(series.size());
  std::ranges::transform(series, reads.begin(), [&](const std::vector<uint32_t>& parts) {
    const uint64_t start = labels.keys[parts.front()].part.offset;
    return ByteRange{start, labels.keys[parts.back()].part.end() - start};
  });
  std::vector<Bytes> found(reads.size());
  const auto failure = failure_of([&] { found = file_->read_many(reads); });
  parallel_for_locking(series.size(), [&](size_t i, int /*slot*/) {
    const Bytes all = std::move(found[i]);
    for (const uint32_t number : series[i]) {
      const Part& part = labels.keys[number].part;
      Bytes bytes = all.substr(std::min(part.offset - reads[i].offset, all.size()), part.bytes);
      const auto cause = failure ? failure : failure_of([&] { part.expect(bytes, kKeysName); });
      if (cause) bytes = reread(part, kKeysName, *cause);
      visitor(number * kPartKeys, decode_keys(bytes, labels, number));
    }
  });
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

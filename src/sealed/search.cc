#include "sealed/search.h"

#include "tensor/block_kernels.h"
#include "tensor/label_set.h"

namespace tidecp::sealed {
namespace {

using flows::KeyRange;
using tensor::Block;
using tensor::LabelSet;
using tensor::Marks;

// Some ranges of keys, which may overlap.
class KeyRanges {
 public:
  explicit KeyRanges(std::vector<KeyRange> ranges) : ranges_(std::move(ranges)) {
    std::erase_if(ranges_, [](const KeyRange& range) { return range.last < range.first; });
    if (!std::ranges::is_sorted(ranges_, {}, &KeyRange::first)) {
      std::ranges::sort(ranges_, {}, &KeyRange::first);
    }
    for (size_t i = 1; i < ranges_.size(); ++i) {
      ranges_[i].last = std::max(ranges_[i].last, ranges_[i - 1].last);
    }
  }

  // The few ranges that meet the keys from `least` to `greatest`.
  std::span<const KeyRange> meeting(Key least, Key greatest) const {
    const auto first = std::ranges::lower_bound(ranges_, least, {}, &KeyRange::last);
    return {first, std::ranges::upper_bound(first, ranges_.end(), greatest, {}, &KeyRange::first)};
  }

  static bool contain(std::span<const KeyRange> ranges, Key key) {
    const auto found = std::ranges::lower_bound(ranges, key, {}, &KeyRange::last);
    return found != ranges.end() && found->first <= key;
  }

 private:
  std::vector<KeyRange> ranges_;  // Both their ends ascend.
};

// The keys of one mode, of which it reads each part when it is first needed.
class LazyKeys {
 public:
  LazyKeys(const Reader& reader, int mode)
      : reader_(reader), mode_(mode), parts_(reader.directory().modes[mode].keys.size()) {}

  Key operator[](uint32_t number) { return part(number / kPartKeys)[number % kPartKeys]; }

  // Ascending.
  std::vector<uint32_t> numbers_in(const KeyRanges& wanted) {
    const std::vector<KeysEntry>& entries = reader_.directory().modes[mode_].keys;
    std::vector<uint32_t> numbers;
    for (size_t i = 0; i < entries.size(); ++i) {
      const auto ranges = wanted.meeting(entries[i].least, entries[i].greatest);
      if (ranges.empty()) continue;
      for (uint32_t number = i * kPartKeys; const Key key : part(i)) {
        if (KeyRanges::contain(ranges, key)) numbers.push_back(number);
        ++number;
      }
    }
    return numbers;
  }

 private:
  const std::vector<Key>& part(size_t i) {
    if (parts_[i].empty()) parts_[i] = reader_.read_keys(mode_, i);
    return parts_[i];
  }

  const Reader& reader_;
  int mode_;
  std::vector<std::vector<Key>> parts_;
};

// Finds the cells of a file that pass a filter. It borrows the reader.
class Selection {
 public:
  Selection(const Reader& reader, const Filter& filter)
      : reader_(reader), range_(filter.range), pages_(reader.pages_meeting(filter.range)) {
    for (int mode = 0; mode < reader.summary().modes; ++mode) {
      keys_.emplace_back(reader, mode);
      if (filter.keys[mode] && !pages_.empty()) require(mode, KeyRanges(*filter.keys[mode]));
    }
  }

  // The pages that may have such a cell.
  std::span<const uint32_t> pages() const { return pages_; }

  // Returns the cells of a page's block that pass. If there are any, `out` has all of its numbers.
  Marks choose(const Page& page, size_t block, Block& out);

  Key key(const Block& block, int mode, size_t i) { return keys_[mode][block.index[mode][i]]; }

 private:
  struct Condition {
    int mode;
    LabelSet numbers;
  };

  void require(int mode, const KeyRanges& wanted);
  bool is_in_range(const Block& block, size_t i);

  const Reader& reader_;
  const Range range_;
  std::vector<uint32_t> pages_;
  std::vector<LazyKeys> keys_;  // By mode.
  std::vector<Condition> conditions_;
};

void Selection::require(int mode, const KeyRanges& wanted) {
  const Directory& directory = reader_.directory();
  const std::vector<uint32_t> numbers = keys_[mode].numbers_in(wanted);
  if (numbers.size() == directory.modes[mode].labels) return;
  conditions_.push_back({mode, LabelSet::of(directory.modes[mode].labels, numbers)});

  // The commonest labels come first, so a long list soon names every page, and the rest go unread.
  std::vector<uint8_t> is_unlisted(directory.pages.size());
  for (const uint32_t page : pages_) is_unlisted[page] = 1;
  size_t unlisted = pages_.size();
  reader_.read_index(mode, numbers, [&](uint32_t /*number*/, std::span<const uint32_t> pages) {
    for (const uint32_t page : pages) unlisted -= std::exchange(is_unlisted[page], 0);
    return unlisted > 0;
  });
  std::erase_if(pages_, [&](uint32_t page) { return is_unlisted[page] != 0; });
}

// The source decides unless the range cuts its slice, so the other keys are seldom read.
bool Selection::is_in_range(const Block& block, size_t i) {
  const Range slice = slice_of(key(block, 0, i));
  if (slice.last < range_.first || range_.last < slice.first) return false;
  const Summary& summary = reader_.summary();
  const auto key_in = [&](int mode) { return key(block, mode, i); };
  return overlap(slice, range_) == slice ||
         range_.contains(cell_position(summary.modes, summary.atom, key_in));
}

Marks Selection::choose(const Page& page, size_t block, Block& out) {
  Marks passed = Marks::first(page.block_size(block));
  for (const auto& [mode, numbers] : conditions_) {
    page.decode_numbers(block, mode, out);
    passed &= tensor::cells_in(out, mode, numbers.words.data());
    if (passed.empty()) return passed;
  }
  page.decode_numbers(block, out);
  if (overlap(page.entry().range, range_) == page.entry().range) return passed;
  Marks inside;
  passed.for_each(
      [&](size_t i) { inside.words[i / 64] |= uint64_t{is_in_range(out, i)} << i % 64; });
  return inside;
}

}  // namespace

void scan(const Reader& reader, const Filter& filter,
          absl::FunctionRef<void(const Block&)> visitor) {
  Selection selection(reader, filter);
  Block block{};
  reader.read_pages(selection.pages(), [&](const Page& page) {
    for (size_t number = 0; number < page.blocks(); ++number) {
      const Marks passed = selection.choose(page, number, block);
      if (passed.empty()) continue;
      page.decode_values(number, block);
      if (passed.count() < block.size) tensor::sift_block(block, reader.summary().modes, passed);
      visitor(block);
    }
    return true;
  });
}

void search(const Reader& reader, const Filter& filter,
            absl::FunctionRef<bool(const tensor::Entries&)> visitor) {
  Selection selection(reader, filter);
  Block block{};
  BlockCounts counts;
  tensor::Entries found(reader.summary().modes);
  reader.read_pages(selection.pages(), [&](const Page& page) {
    for (std::vector<Key>& column : found.keys) column.clear();
    found.counts.clear();
    for (size_t number = 0; number < page.blocks(); ++number) {
      const Marks passed = selection.choose(page, number, block);
      if (passed.empty()) continue;
      page.decode_counts(number, counts);
      passed.for_each([&](size_t i) {
        for (int mode = 0; mode < found.modes(); ++mode) {
          found.keys[mode].push_back(selection.key(block, mode, i));
        }
        found.counts.push_back(counts[i]);
      });
    }
    return found.empty() || visitor(found);
  });
}

Totals totals_in(const Reader& reader, Range range) {
  Totals totals;
  for (const uint32_t number : reader.pages_meeting(range)) {
    const PageEntry& page = reader.directory().pages[number];
    const Range shared = overlap(page.range, range);
    if (shared == page.range) {
      totals += page.totals;
      continue;
    }
    // Pages that share a position hold no other, so this finds only cells of this page.
    search(reader, {shared}, [&](const tensor::Entries& cells) {
      totals += {cells.size(), cells.digest()};
      for (const double count : cells.counts) {
        totals.energy += std::pow(tensor::value_of(reader.summary().values, count), 2);
      }
      return true;
    });
  }
  return totals;
}

}  // namespace tidecp::sealed

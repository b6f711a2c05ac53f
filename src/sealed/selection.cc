#include "sealed/selection.h"

namespace tidecp::sealed {

using flows::KeyRanges;
using tensor::Marks;

std::vector<Key>& LazyKeys::part_of(int mode, uint32_t number) {
  if (parts_[mode].empty()) parts_[mode].resize(reader_.directory().modes[mode].keys.size());
  return parts_[mode][number / kPartKeys];
}

void LazyKeys::read_ahead(int mode, std::span<const uint32_t> numbers) {
  std::vector<uint32_t> lacking;
  std::ranges::copy_if(numbers, std::back_inserter(lacking),
                       [&](uint32_t number) { return part_of(mode, number).empty(); });
  if (lacking.empty()) return;
  reader_.visit_keys(mode, lacking, [&](size_t first, std::span<const Key> keys) {
    part_of(mode, first).assign(keys.begin(), keys.end());
  });
}

Key LazyKeys::operator()(int mode, uint32_t number) {
  std::vector<Key>& part = part_of(mode, number);
  if (part.empty()) part = reader_.read_keys(mode, number / kPartKeys);
  return part[number % kPartKeys];
}

Selection::Selection(const Reader& reader, std::span<const Range> ranges, const KeySets& keys)
    : reader_(reader) {
  for (const Range range : ranges) {
    if (ranges_.empty() || ranges_.back().last + 1 != range.first) ranges_.push_back(range);
    ranges_.back().last = range.last;
  }
  for (const Range range : ranges_) {
    for (const uint32_t page : reader.pages_meeting(range)) {
      if (pages_.empty() || pages_.back() < page) pages_.push_back(page);
    }
  }
  for (int mode = 0; mode < reader.summary().modes && !pages_.empty(); ++mode) {
    if (keys[mode] != nullptr) require(mode, *keys[mode]);
  }
  std::ranges::sort(conditions_, {}, &tensor::Condition::share);
}

std::vector<uint32_t> numbers_in(const Reader& reader, int mode, const KeyRanges& wanted) {
  const Mode& labels = reader.directory().modes[mode];
  std::vector<uint32_t> numbers;
  for (size_t part = 0; part < labels.keys.size(); ++part) {
    const auto& [place, least, greatest] = labels.keys[part];
    const auto ranges = wanted.meeting(least, greatest);
    if (ranges.empty()) continue;
    const bool takes_all = ranges[0].contains(least) && ranges[0].contains(greatest);
    const std::vector<Key> keys = takes_all ? std::vector<Key>() : reader.read_keys(mode, part);
    for (size_t i = 0; takes_all && i < std::min(kPartKeys, labels.labels - part * kPartKeys);
         ++i) {
      numbers.push_back(part * kPartKeys + i);
    }
    // Keys ascend except where a tier ends, so the range to compare with seldom has to go back.
    auto range = ranges.begin();
    for (size_t i = 0; i < keys.size(); ++i) {
      if (i > 0 && keys[i] < keys[i - 1]) range = ranges.begin();
      while (range != ranges.end() && range->last < keys[i]) ++range;
      if (range != ranges.end() && range->first <= keys[i]) numbers.push_back(part * kPartKeys + i);
    }
  }
  return numbers;
}

void Selection::require(int mode, const KeyRanges& wanted) {
  const size_t labels = reader_.directory().modes[mode].labels;
  const std::vector<uint32_t> numbers = numbers_in(reader_, mode, wanted);
  if (numbers.size() == labels) return;
  conditions_.emplace_back(mode, tensor::LabelSet::of(labels, numbers), labels);

  // So many labels would name nearly every page, and their lists cost as much to read as the pages.
  // The commonest come first, so fewer also soon name most pages, and the other lists go unread.
  constexpr size_t kLabelsPerPage = 4;
  constexpr size_t kFewPagesOneIn = 8;
  if (mode > 0 && numbers.size() > kLabelsPerPage * reader_.page_count()) return;
  std::vector<uint8_t> is_unlisted(reader_.page_count());
  for (const uint32_t page : pages_) is_unlisted[page] = 1;
  size_t unlisted = pages_.size();
  bool is_whole = true;
  reader_.read_index(mode, numbers, [&](uint32_t /*number*/, std::span<const uint32_t> pages) {
    for (const uint32_t page : pages) unlisted -= std::exchange(is_unlisted[page], 0);
    is_whole = unlisted * kFewPagesOneIn > pages_.size();
    return is_whole;
  });
  if (!is_whole) return;
  std::erase_if(pages_, [&](uint32_t page) { return is_unlisted[page] != 0; });
}

bool Selection::covers(Range positions) const {
  const auto found = std::ranges::lower_bound(ranges_, positions.last, {}, &Range::last);
  return found != ranges_.end() && found->first <= positions.first;
}

Marks Selection::choose(const Page& page, size_t block, std::span<const uint8_t> wanted,
                        LazyKeys& keys, tensor::Block& out) const {
  out.size = page.block_size(block);
  const Marks passed = tensor::choose(conditions_, wanted, out,
                                      [&](int mode) { page.decode_numbers(block, mode, out); });
  if (passed.empty() || covers(page.entry().range)) return passed;
  page.decode_numbers(block, out);
  const Summary& summary = reader_.summary();
  std::vector<uint32_t> sources;
  passed.for_each([&](size_t i) { sources.push_back(out.index[0][i]); });
  keys.read_ahead(0, sources);
  Marks inside;
  passed.for_each([&](size_t i) {
    // The source decides unless a range cuts its slice, so the other keys are seldom read.
    const auto key_in = [&](int mode) { return keys(mode, out.index[mode][i]); };
    Range place = slice_of(key_in(0));
    const auto next = std::ranges::lower_bound(ranges_, place.first, {}, &Range::last);
    if (next != ranges_.end() && next->first <= place.last && !covers(place)) {
      place.first = place.last = cell_position(summary.modes, summary.atom, key_in);
    }
    inside.words[i / 64] |= uint64_t{covers(place)} << i % 64;
  });
  return inside;
}

}  // namespace tidecp::sealed

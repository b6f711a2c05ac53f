#include "tensor/entries.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace tidecp::tensor {

void Entries::reserve(size_t entries) {
  for (auto& column : keys) column.reserve(entries);
  counts.reserve(entries);
}

void Entries::append(const Entries& more) {
  if (keys.empty()) keys.resize(more.keys.size());
  if (more.empty()) return;
  check(more.modes() == modes(), "appended entries have the same modes");
  for (int mode = 0; mode < modes(); ++mode) {
    keys[mode].insert(keys[mode].end(), more.keys[mode].begin(), more.keys[mode].end());
  }
  counts.insert(counts.end(), more.counts.begin(), more.counts.end());
}

Entries Entries::at(std::span<const uint32_t> places) const {
  const auto gather = [&]<class T>(const std::vector<T>& column) {
    const auto items = std::views::transform(places, [&](uint32_t place) { return column[place]; });
    return std::vector<T>(items.begin(), items.end());
  };
  Entries some;
  for (const std::vector<Key>& column : keys) some.keys.push_back(gather(column));
  some.counts = gather(counts);
  return some;
}

void Entries::keep_times(Key first, Key last) {
  const auto is_kept = [&](Key time) { return first <= time && time <= last; };
  if (empty()) return;
  const std::vector<Key>& times = keys.back();
  if (std::ranges::all_of(times, is_kept)) return;
  std::vector<uint32_t> places;
  for (size_t i = 0; i < size(); ++i) {
    if (is_kept(times[i])) places.push_back(i);
  }
  *this = at(places);
}

std::vector<Entries> Entries::scatter(size_t parts,
                                      absl::FunctionRef<size_t(Position)> part_of) const {
  // The hashes come first, in a loop of their own, so that several are under way at once.
  std::vector<Position> part(size());
  for (size_t i = 0; i < size(); ++i) part[i] = position(i);
  std::vector<uint32_t> ends(parts + 2);
  for (Position& it : part) {
    it = std::min(part_of(it), parts);
    ++ends[it + 1];
  }
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  std::vector<uint32_t> places(size());
  for (size_t i = 0; i < size(); ++i) places[ends[part[i]]++] = i;

  std::vector<Entries> dealt;
  dealt.reserve(parts);
  for (size_t p = 0, first = 0; p < parts; first = ends[p++]) {
    dealt.push_back(at(std::span(places).subspan(first, ends[p] - first)));
  }
  return dealt;
}

uint64_t Entries::digest() const {
  uint64_t sum = 0;
  for (size_t i = 0; i < size(); ++i) {
    uint64_t name = 0;
    for (size_t mode = 0; mode < keys.size(); ++mode) name += digest_term(mode, keys[mode][i]);
    sum += cell_digest(name, counts[i]);
  }
  return sum;
}

}  // namespace tidecp::tensor

#include "tensor/entries.h"

#include <algorithm>

#include "tensor/hashing.h"
#include "tensor/loops.h"
#include "tensor/table.h"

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

void Entries::keep_times(Key first, Key last) {
  if (empty()) return;
  const auto is_lost = [&](Key time) { return time < first || last < time; };
  const std::vector<Key>& times = keys.back();
  const size_t start = std::ranges::find_if(times, is_lost) - times.begin();
  const auto drop_lost = [&](auto& column) {
    size_t kept = start;
    for (size_t i = start; i < column.size(); ++i) {
      if (!is_lost(times[i])) column[kept++] = column[i];
    }
    column.resize(kept);
  };
  drop_lost(counts);
  std::ranges::for_each(keys, drop_lost);  // The times go last.
}

std::vector<Entries> Entries::scatter(size_t parts, Atom atom,
                                      absl::FunctionRef<size_t(Position)> part_of) const {
  std::vector<Entries> dealt(parts, Entries(modes()));
  // A stretch's columns stay in the processor's cache while each part takes its own from them.
  const size_t at_once = std::max<size_t>(4096, 64 * parts);
  Buffer<Position> positions;
  Buffer<uint32_t> numbers;
  for (size_t first = 0; first < size(); first += at_once) {
    positions.resize(std::min(at_once, size() - first));
    numbers.resize(positions.size());
    hash_positions(keys, atom, first, positions);
    for (size_t i = 0; i < numbers.size(); ++i) numbers[i] = std::min(part_of(positions[i]), parts);
    const Groups groups(numbers, parts + 1);
    for (size_t part = 0; part < parts; ++part) {
      const std::span<const uint32_t> places = groups[part];
      if (places.empty()) continue;
      Entries& to = dealt[part];
      if (first == 0) to.reserve(places.size() * size() / positions.size() * 9 / 8);
      const auto take = [&](const auto& column, auto& out) {
        out.resize(out.size() + places.size());
        gather(&column[first], places, &out[out.size() - places.size()]);
      };
      for (int mode = 0; mode < modes(); ++mode) take(keys[mode], to.keys[mode]);
      take(counts, to.counts);
    }
  }
  return dealt;
}

uint64_t Entries::digest() const {
  static constexpr std::array<double, 512> kZeros{};
  uint64_t sum = 0;
  for (size_t first = 0; first < size(); first += kZeros.size()) {
    std::array<uint64_t, kZeros.size()> names{};
    for (int mode = 0; mode < modes(); ++mode) {
      add_hashes(slice(keys[mode], first, names.size()), mode, names.data());
    }
    sum += digest_changes(slice(names, 0, size() - first), kZeros.data(), &counts[first]);
  }
  return sum;
}

}  // namespace tidecp::tensor

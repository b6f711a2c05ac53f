#include "tensor/entries/entries.h"

#include <algorithm>

#include "tensor/columns/hashing.h"
#include "tensor/columns/loops.h"
#include "tensor/entries/packed_entries.h"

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
  std::vector<Entries> dealt;
  for (const PackedEntries& part : PackedEntries(*this).scatter(parts, atom, part_of)) {
    dealt.push_back(part.empty() ? Entries(modes()) : part.unpacked());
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

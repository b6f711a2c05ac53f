#include "tensor/entries.h"

#include <algorithm>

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

std::vector<Entries> Entries::scatter(size_t parts,
                                      absl::FunctionRef<size_t(Position)> part_of) const {
  std::vector<uint32_t> part(size());
  std::vector<size_t> sizes(parts + 1);
  for (size_t i = 0; i < size(); ++i) {
    part[i] = std::min(part_of(position(i)), parts);
    ++sizes[part[i]];
  }
  std::vector<Entries> dealt(parts, Entries(modes()));
  for (size_t p = 0; p < parts; ++p) dealt[p].reserve(sizes[p]);
  for (size_t i = 0; i < size(); ++i) {
    if (part[i] == parts) continue;
    Entries& to = dealt[part[i]];
    for (int mode = 0; mode < modes(); ++mode) to.keys[mode].push_back(keys[mode][i]);
    to.counts.push_back(counts[i]);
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

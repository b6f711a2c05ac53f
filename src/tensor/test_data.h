#pragma once

// Random entries, and the trivial model that the tests compare with.

#include <map>
#include <random>

#include "base/parallel.h"
#include "tensor/entries/entries.h"

namespace tidecp::tensor {

using Counts = std::map<std::vector<Key>, double>;

// Low labels are much the most frequent, so that cells repeat and some slices are heavy. The last
// mode has few labels.
inline Entries random_entries(std::mt19937_64& random, int modes, size_t size, size_t labels) {
  Entries entries(modes);
  std::vector<Key> cell(modes);
  for (size_t i = 0; i < size; ++i) {
    for (int mode = 0; mode < modes; ++mode) {
      const double range = mode == modes - 1 ? std::min<size_t>(labels, 12) : labels;
      const auto label = static_cast<uint64_t>(std::pow(range + 1, random() % 4096 / 4096.0));
      cell[mode] = mode < 2 && label % 5 == 0 ? Key{mix(label), label} : Key{0, label};
    }
    entries.append(cell, random() % 50 == 0 ? random() % 100'000 + 1 : random() % 4 + 1);
  }
  return entries;
}

inline void add_counts(Counts& counts, const Entries& entries) {
  std::vector<Key> cell(entries.modes());
  for (size_t i = 0; i < entries.size(); ++i) {
    for (int mode = 0; mode < entries.modes(); ++mode) cell[mode] = entries.keys[mode][i];
    counts[cell] += entries.counts[i];
    if (counts[cell] == 0) counts.erase(cell);
  }
}

inline Counts counts_of(const Entries& entries) {
  Counts counts;
  add_counts(counts, entries);
  return counts;
}

inline Entries entries_of(const Counts& counts, int modes) {
  Entries entries(modes);
  for (const auto& [cell, count] : counts) entries.append(cell, count);
  return entries;
}

// Calls decode() on many damaged copies of `bytes`, and returns how many it refused as corrupt.
template <class Decode>
int refusals_of_damage(const Bytes& bytes, Decode decode) {
  std::mt19937_64 random(1);
  int refusals = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    Bytes damaged = bytes;
    damaged[random() % (trial % 2 == 0 ? damaged.size() : 24)] = static_cast<char>(random());
    if (trial % 10 == 0) damaged.resize(random() % damaged.size());
    try {
      decode(damaged);
    } catch (const Error& error) {
      refusals += error.code() == Code::kCorrupt;
    }
  }
  return refusals;
}

inline const bool kTestsUseThreads = (set_thread_count(3), true);

}  // namespace tidecp::tensor

#include "intake/refused_cells.h"

#include <algorithm>

namespace tidecp::intake {
namespace {

// After a gap, every bin counts until the history has crossed it. These take 4 MB at most.
constexpr size_t kMostBins = 2048;
constexpr size_t kMostHashes = 256;
constexpr double kSureShare = 0.8;  // Of an estimate: it is three standard errors below.

}  // namespace

void RefusedCells::add(const tensor::Entries& entries) {
  for (size_t i = 0; i < entries.size(); ++i) {
    uint64_t cell = 0;
    for (const std::vector<Key>& keys : entries.keys) cell = hash(keys[i], cell);
    if (entries.counts[i] != 0) add(entries.keys.back()[i], cell);
  }
}

void RefusedCells::add(const RefusedCells& other) {
  for (const auto& [time, least] : other.hashes) {
    for (const uint64_t hash : least) add(time, hash);
  }
}

void RefusedCells::add(Key time, uint64_t hash) {
  std::vector<uint64_t>& least = hashes[time];
  const bool is_full = least.size() == kMostHashes;
  if ((is_full && hash > least.back()) || std::ranges::binary_search(least, hash)) return;
  if (is_full) least.pop_back();
  least.insert(std::ranges::lower_bound(least, hash), hash);
  if (hashes.size() > kMostBins) hashes.erase(std::prev(hashes.end()));
}

// The k-th least of n uniform hashes lies at about k / n of their range.
std::map<Key, int64_t> RefusedCells::by_time() const {
  std::map<Key, int64_t> cells;
  for (const auto& [time, least] : hashes) {
    const double estimate = kSureShare * kMostHashes * 0x1p64 / least.back();
    cells[time] =
        least.size() < kMostHashes ? least.size() : std::max<double>(estimate, kMostHashes);
  }
  return cells;
}

}  // namespace tidecp::intake

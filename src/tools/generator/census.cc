#include "tools/generator/census.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>

#include "base/parallel.h"
#include "flows/schema.h"

namespace tidecp::generator {
namespace {

constexpr uint64_t kMostSampledEntries = 50'000'000;
constexpr uint64_t kMostHours = 63;
constexpr uint64_t kAsDestination = uint64_t{1} << kMostHours;

// What one thread has seen.
struct Seen {
  absl::flat_hash_map<Key, uint64_t> hosts;  // A bit for each hour as a source.
  absl::flat_hash_map<uint64_t, Key> cells;  // The source of each sampled cell, by the cell's hash.
  absl::flat_hash_set<uint64_t> ports;
  uint64_t late = 0;

  void read(const Stream& stream, uint64_t number, uint64_t one_in) {
    const Spec& spec = stream.spec();
    const tensor::Entries batch = stream.batch(number);
    const uint64_t open_hour = stream.entries_before(number) * spec.hours / spec.entries;
    for (size_t i = 0; i < batch.size(); ++i) {
      const uint64_t hour = (batch.keys[flows::kHour][i].low - kStartSeconds) / 3600;
      hosts[batch.keys[flows::kSrc][i]] |= uint64_t{1} << hour;
      hosts[batch.keys[flows::kDst][i]] |= kAsDestination;
      ports.insert(batch.keys[flows::kPort][i].low);
      late += hour < open_hour ? 1 : 0;
      uint64_t cell = 0;
      for (const auto& keys : batch.keys) cell = hash(keys[i], cell);
      if (cell % one_in == 0) cells.emplace(cell, batch.keys[flows::kSrc][i]);
    }
  }

  void absorb(Seen other) {
    for (const auto& [host, bits] : other.hosts) hosts[host] |= bits;
    cells.merge(other.cells);
    ports.merge(other.ports);
    late += other.late;
  }
};

double heavy_share(const Seen& seen) {
  absl::flat_hash_map<Key, uint64_t> by_source;
  for (const auto& [cell, source] : seen.cells) ++by_source[source];
  std::vector<uint64_t> sizes(3);
  for (const auto& [source, size] : by_source) sizes.push_back(size);
  std::ranges::partial_sort(sizes, sizes.begin() + 3, std::greater());
  return std::accumulate(sizes.begin(), sizes.begin() + 3, 0.0) / seen.cells.size();
}

}  // namespace

Census take_census(const Stream& stream) {
  const Spec& spec = stream.spec();
  check(spec.hours <= kMostHours, "a census has a bit for each hour");
  const uint64_t one_in = (spec.entries + kMostSampledEntries - 1) / kMostSampledEntries;
  std::vector<Seen> parts(thread_count());
  parallel_for(stream.batches(),
               [&](size_t number, int slot) { parts[slot].read(stream, number, one_in); });
  Seen& seen = parts.front();
  for (size_t slot = 1; slot < parts.size(); ++slot) seen.absorb(std::move(parts[slot]));

  Census census{.nonzeros = seen.cells.size() * one_in,
                .hosts = seen.hosts.size(),
                .ports = seen.ports.size()};
  census.repeat_share = 1 - static_cast<double>(census.nonzeros) / spec.entries;
  census.late_share = static_cast<double>(seen.late) / spec.entries;
  census.heavy_share = heavy_share(seen);

  std::vector<double> sources(spec.hours);
  std::vector<double> newcomers(spec.hours);
  for (const auto& [host, bits] : seen.hosts) {
    census.ipv6_share += flows::is_ipv4(host) ? 0 : 1.0 / census.hosts;
    for (uint64_t hour = 0; hour < spec.hours; ++hour) sources[hour] += bits >> hour & 1;
    if (bits != kAsDestination) ++newcomers[std::countr_zero(bits)];
  }
  for (uint64_t hour = 1; hour < spec.hours; ++hour) {
    census.least_new_share = std::min(census.least_new_share, newcomers[hour] / sources[hour]);
    census.most_new_share = std::max(census.most_new_share, newcomers[hour] / sources[hour]);
  }
  return census;
}

}  // namespace tidecp::generator

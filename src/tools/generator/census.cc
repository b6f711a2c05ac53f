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

struct Cell {
  Key src;
  Key dst;
  uint64_t port;
};

// What one thread has seen.
struct Seen {
  absl::flat_hash_map<Key, uint64_t> hosts;   // A bit for each hour as a source.
  absl::flat_hash_map<uint64_t, Cell> cells;  // The sampled ones, by their hashes.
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
      if (cell % one_in == 0) {
        cells.emplace(cell, Cell{batch.keys[flows::kSrc][i], batch.keys[flows::kDst][i],
                                 batch.keys[flows::kPort][i].low});
      }
    }
  }

  void absorb(Seen other) {
    for (const auto& [host, bits] : other.hosts) hosts[host] |= bits;
    cells.merge(other.cells);
    ports.merge(other.ports);
    late += other.late;
  }
};

// The share of the cells that have one of the `top` commonest hosts in this role.
double top_share(const Seen& seen, Key Cell::* role, int top) {
  absl::flat_hash_map<Key, uint64_t> by_host;
  for (const auto& [name, cell] : seen.cells) ++by_host[cell.*role];
  std::vector<uint64_t> sizes(top);
  for (const auto& [host, size] : by_host) sizes.push_back(size);
  std::ranges::partial_sort(sizes, sizes.begin() + top, std::greater());
  return std::accumulate(sizes.begin(), sizes.begin() + top, 0.0) / seen.cells.size();
}

double adjacent_share(const Seen& seen) {
  double hosts = 0;
  double adjacent = 0;
  for (const auto& [host, bits] : seen.hosts) {
    if (!flows::is_ipv4(host) || bits == kAsDestination) continue;
    ++hosts;
    adjacent += seen.hosts.contains(Key{host.high, host.low + 1}) ? 1 : 0;
  }
  return adjacent / hosts;
}

double same_port_share(const Seen& seen) {
  absl::flat_hash_map<Key, std::pair<uint64_t, uint64_t>> firsts;  // A port, and the cells so far.
  double pairs = 0;
  double same = 0;
  for (const auto& [name, cell] : seen.cells) {
    auto& [port, cells] = firsts.try_emplace(cell.dst, cell.port, 0).first->second;
    if (++cells != 2) continue;
    ++pairs;
    same += port == cell.port ? 1 : 0;
  }
  return same / pairs;
}

double mixing(const Stream& stream) {
  const Spec& spec = stream.spec();
  const uint64_t first = stream.batches_holding(first_entry_of(spec, bin_count(spec) - 1));
  const uint64_t batches = stream.batches() - first;
  const uint64_t tenth = divide_up(batches, 10);
  absl::flat_hash_set<uint64_t> early;
  absl::flat_hash_set<uint64_t> random;
  Dice dice(0);
  for (uint64_t number = 0; number < batches; ++number) {
    const tensor::Entries batch = stream.batch(first + number);
    for (size_t i = 0; i < batch.size(); ++i) {
      const uint64_t pair = hash(batch.keys[flows::kSrc][i], batch.keys[flows::kPort][i].low);
      if (number < tenth) early.insert(pair);
      if (dice.below(batches) < tenth) random.insert(pair);
    }
  }
  return static_cast<double>(early.size()) / random.size();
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
  census.heavy_share = top_share(seen, &Cell::src, 3);
  census.hot_share = top_share(seen, &Cell::dst, 1);
  census.adjacent_share = adjacent_share(seen);
  census.same_port_share = same_port_share(seen);
  census.mixing = mixing(stream);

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

#include "findings/quick/tripwire.h"

#include "findings/finding.h"
#include "findings/policy.h"
#include "findings/sites.h"
#include "flows/schema.h"
#include "flows/unsure.h"
#include "tensor/run.h"

namespace tidecp::findings {
namespace {

// The counters take a byte for this many stored cells, and then remember about a bin.
constexpr size_t kCellsPerCounter = 8;

// A scattered scan is wide, so a sample of its cells shows it. Those of busy hosts say nothing.
constexpr uint64_t kSampleOneIn = 8;
constexpr uint64_t kWebSampleOneIn = 64;
constexpr uint8_t kSampledTrip = 10;

// Only its upper half is well mixed.
constexpr uint64_t spot_of(uint64_t seed, uint64_t index) {
  return (seed ^ index) * 0x9e3779b97f4a7c15;
}

}  // namespace

// Returns whether the spot has had many cells. It has to fill two counters in turn, since other
// spots also meet a real scan's full counter, and a large source would then be counted for nothing.
bool Tripwire::counts_up(uint64_t spot) {
  return fans_.add(spot) >= kPolicy.trip_count / 2 &&
         fans_.add(mix(spot)) >= kPolicy.trip_count / 2;
}

// Counts a sampled cell. A source that has filled its counter, even before that was halved, cannot
// be compared with its port.
bool Tripwire::is_scattering(uint64_t source, Key port, bool may_be_scanned) {
  const uint8_t of_source = samples_.add(source);
  if (!may_be_scanned) return false;
  const uint8_t of_port = samples_.add(mix(source + Policy::family_of(port).low + 1));
  return of_port >= kSampledTrip && of_source < 127 &&
         of_port >= kPolicy.scattered_source_share * of_source;
}

// Each step is a loop of its own, so that its cache misses overlap.
void Tripwire::watch(std::span<const tensor::Piece> pieces, std::span<const tensor::Labels> labels,
                     absl::flat_hash_set<Key>& tripped) {
  using flows::kDst, flows::kHour, flows::kPort, flows::kSrc;
  std::array<const tensor::Piece*, tensor::kBlockCells> fresh;
  const bool knows_busy = busy_.knows(labels[kDst]);
  const bool has_sites = busy_.has_sites() || crowds_.has_sites();
  size_t size = 0;
  for (const tensor::Piece& piece : pieces) {
    fresh[size] = &piece;
    size += int{piece.before == 0} & int{!flows::is_unsure(labels[kPort][piece.cell[kPort]])};
  }
  std::array<uint64_t, tensor::kBlockCells> spots;
  for (size_t i = 0; i < size; ++i) {
    const tensor::Tuple& cell = fresh[i]->cell;
    spots[i] = spot_of(mix(uint64_t{cell[kHour]} << 32 | cell[kSrc]), cell[kDst]);
    fans_.prefetch(spots[i]);
  }
  for (size_t i = 0; i < size; ++i) {
    const tensor::Tuple& cell = fresh[i]->cell;
    bool trips = counts_up(spots[i]);
    if (crowds_.contains(cell[kDst])) {
      const uint64_t seed = uint64_t{cell[kPort]} << 32 | cell[kSrc];
      trips |= counts_up(hash(network_of(labels[kDst][cell[kDst]]), seed));
    }
    if ((spots[i] >> 24) % kSampleOneIn == 0) {
      const Key source = has_sites ? labels[kSrc][cell[kSrc]] : Key();
      const Key host = has_sites ? labels[kDst][cell[kDst]] : Key();
      if (!(knows_busy && busy_.contains(cell[kDst], circle_of(source, host)))) {
        const uint64_t caller = mix(~(site_of(source, host) << 32 | cell[kSrc]));
        const Key port = labels[kPort][cell[kPort]];
        trips |= is_scattering(caller, port, !kPolicy.is_everyday(port));
        if ((spots[i] >> 24) % kWebSampleOneIn == 0)
          trips |= is_scattering(mix(caller), port, Policy::is_web(port));
      }
    }
    if (trips) tripped.insert(labels[kSrc][cell[kSrc]]);
  }
}

std::vector<Key> Tripwire::watch(const tensor::Cells& changes, const tensor::CellStore& store,
                                 const Terms& terms) {
  const auto stored_cells = static_cast<size_t>(store.nonzeros());
  const size_t counters = std::min(stored_cells / kCellsPerCounter, terms.bytes_of_one_use());
  fans_.reserve(counters);
  samples_.reserve(counters / 4);
  busy_.update(store, changes, terms);
  if (!changes.empty()) {
    crowds_.update(changes.labels(flows::kDst));
    repeats_.prepare(changes.labels(flows::kDst), counters);
  }
  absl::flat_hash_set<Key> tripped;
  tensor::Run::Pieces buffer;
  for (const tensor::RunPointer& run : changes.runs()) {
    for (size_t block = 0; block < run->blocks(); ++block) {
      const std::span pieces = run->decode(block, buffer);
      watch(pieces, changes.labels(), tripped);
      repeats_.watch(pieces, changes.labels());
    }
  }
  crowds_.update(store.labels()[flows::kDst]);
  std::vector<Key> sources(tripped.begin(), tripped.end());
  std::erase_if(sources, [&](Key source) { return ignored_.contains(source); });
  std::ranges::sort(sources);
  return sources;
}

}  // namespace tidecp::findings

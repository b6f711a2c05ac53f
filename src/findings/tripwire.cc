#include "findings/tripwire.h"

#include <bit>

#include "findings/finding.h"
#include "findings/policy.h"
#include "flows/schema.h"
#include "tensor/run.h"

namespace tidecp::findings {
namespace {

// The counters take a byte for this many stored cells, and then remember about half a bin.
constexpr size_t kCellsPerCounter = 16;
constexpr size_t kLeastCounters = size_t{1} << 16;

// A scattered scan is wide, so a sample of its cells shows it.
constexpr uint64_t kSampleOneIn = kPolicy.scattered_hosts / kPolicy.trip_count;

// Where one new cell is counted.
struct Spots {
  Key source;
  uint64_t destination;  // With the source, and in the bin.
  uint64_t network;      // With the source and the port.
  uint64_t port;         // With the source. Zero unless the cell is in the sample.
};

}  // namespace

uint8_t Tripwire::bump(uint64_t spot) {
  ++bumps_;
  uint8_t& count = counter(spot);
  return count += count < 255;
}

void Tripwire::watch(std::span<const tensor::Piece> pieces, std::span<const tensor::Labels> labels,
                     absl::flat_hash_set<Key>& tripped) {
  std::array<Spots, tensor::kBlockCells> all;
  size_t size = 0;
  for (const tensor::Piece& piece : pieces) labels[flows::kDst].prefetch(piece.cell[flows::kDst]);
  for (const tensor::Piece& piece : pieces) {
    const auto key = [&](int mode) { return labels[mode][piece.cell[mode]]; };
    if (piece.before != 0 || ignored_.contains(key(flows::kSrc))) continue;
    const uint64_t source = hash(key(flows::kSrc));
    const uint64_t port = source + key(flows::kPort).low + 1;
    Spots& spots = all[size++];
    spots = {key(flows::kSrc), hash(key(flows::kDst), source - key(flows::kHour).low),
             hash(network_of(key(flows::kDst)), port)};
    if ((spots.destination >> 48) % kSampleOneIn == 0) {
      spots.port = kPolicy.is_everyday(key(flows::kPort)) ? source : mix(port);
    }
    __builtin_prefetch(&counter(spots.destination));
    __builtin_prefetch(&counter(spots.network));
  }
  for (const Spots& spots : std::span(all).first(size)) {
    bool trips = std::max(bump(spots.destination), bump(spots.network)) >= kPolicy.trip_count;
    if (spots.port != 0) {
      const uint64_t source = hash(spots.source);
      const uint8_t of_source = bump(source);
      const uint8_t of_port = spots.port == source ? 0 : bump(spots.port);
      trips |= of_port >= kPolicy.trip_count && of_source < 255 &&
               of_port >= kPolicy.scattered_source_share * of_source;
    }
    if (trips) tripped.insert(spots.source);
  }
}

std::vector<Key> Tripwire::watch(const tensor::Cells& changes, size_t stored_cells) {
  // Doubling the table copies it, since a spot's lower bits stay the same.
  counters_.resize(std::max(counters_.size(), kLeastCounters));
  while (counters_.size() < stored_cells / kCellsPerCounter) {
    const size_t half = counters_.size();
    counters_.resize(2 * half);
    std::copy_n(counters_.data(), half, counters_.data() + half);
    bumps_ *= 2;
  }
  absl::flat_hash_set<Key> tripped;
  tensor::Run::Pieces buffer;
  for (const tensor::RunPointer& run : changes.runs()) {
    for (size_t block = 0; block < run->blocks(); ++block) {
      watch(run->decode(block, buffer), changes.labels(), tripped);
      if (bumps_ < 2 * counters_.size()) continue;
      for (uint8_t& count : counters_) count /= 2;
      bumps_ = 0;
    }
  }
  std::vector<Key> sources(tripped.begin(), tripped.end());
  std::ranges::sort(sources);
  return sources;
}

}  // namespace tidecp::findings

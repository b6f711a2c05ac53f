#include "findings/quick/tripwire.h"

#include "base/parallel.h"
#include "findings/finding.h"
#include "findings/policy.h"
#include "findings/runs.h"
#include "findings/sites.h"
#include "flows/schema.h"
#include "flows/unsure.h"
#include "tensor/cells/stretch.h"
#include "tensor/runs/run.h"

namespace tidecp::findings {
namespace {

// The counters take a byte for this many stored cells, and then remember about a bin.
constexpr size_t kCellsPerCounter = 8;

// A scattered scan is wide, so a sample of its cells shows it. Those of busy hosts say nothing.
constexpr uint64_t kSampleOneIn = 8;
constexpr uint64_t kWebSampleOneIn = 64;
constexpr uint8_t kSampledTrip = 10;

constexpr size_t kBlocksAtOnce = 2;
constexpr size_t kRowsAtOnce = kBlocksAtOnce * tensor::kBlockCells;
constexpr size_t kMostPiecesOfWave = 1 << 19;

// Only its upper half is well mixed.
constexpr uint64_t spot_of(uint64_t seed, uint64_t index) {
  return (seed ^ index) * 0x9e3779b97f4a7c15;
}

}  // namespace

using flows::kDst, flows::kHour, flows::kPort, flows::kSrc;

// What one thread has found, and has added to the sketches.
struct alignas(64) Tripwire::Notes {
  tensor::Table cells{flows::kFlowModes};
  absl::flat_hash_set<tensor::Index> tripped;
  std::vector<tensor::Index> repeated;
  size_t fans = 0;
  size_t samples = 0;
};

// Returns whether the spot has had many cells. It has to fill two counters in turn, since other
// spots also meet a real scan's full counter, and a large source would then be counted for nothing.
bool Tripwire::counts_up(uint64_t spot, Notes& notes) {
  return fans_.add(spot, notes.fans) >= kPolicy.trip_count / 2 &&
         fans_.add(mix(spot), notes.fans) >= kPolicy.trip_count / 2;
}

// Counts a sampled cell. A source that has filled its counter, even before that was halved, cannot
// be compared with its port.
bool Tripwire::is_scattering(uint64_t source, Key port, bool may_be_scanned, Notes& notes) {
  const uint8_t of_source = samples_.add(source, notes.samples);
  if (!may_be_scanned) return false;
  const uint8_t of_port =
      samples_.add(mix(source + Policy::family_of(port).low + 1), notes.samples);
  return of_port >= kSampledTrip && of_source < 127 &&
         of_port >= kPolicy.scattered_source_share * of_source;
}

bool Tripwire::scatters(const tensor::Tuple& cell, uint64_t spot,
                        std::span<const tensor::Labels> labels, Notes& notes) {
  const bool has_sites = busy().has_sites() || busy().has_sited_hosts();
  const Key source = has_sites ? labels[kSrc][cell[kSrc]] : Key();
  const Key host = has_sites ? labels[kDst][cell[kDst]] : Key();
  if (busy().knows(labels[kDst]) && busy().contains(cell[kDst], circle_of(source, host)))
    return false;
  const uint64_t caller = mix(~(site_of(source, host) << 32 | cell[kSrc]));
  const Key port = labels[kPort][cell[kPort]];
  const bool trips = is_scattering(caller, port, !kPolicy.is_everyday(port), notes);
  if ((spot >> 24) % kWebSampleOneIn != 0) return trips;
  return is_scattering(mix(caller), port, Policy::is_web(port), notes) || trips;
}

// The rows are of new cells. Each step is a loop of its own, so that its cache misses overlap, and
// so that chance decides few branches.
void Tripwire::watch_fans(const tensor::Table& cells, std::span<const uint32_t> rows,
                          std::span<const tensor::Labels> labels, Notes& notes) {
  const auto& index = cells.index;
  std::array<uint64_t, kRowsAtOnce> spots;
  std::array<uint32_t, kRowsAtOnce> crowded;
  std::array<uint32_t, kRowsAtOnce> sampled;
  size_t crowded_count = 0;
  size_t sampled_count = 0;
  for (uint32_t i = 0; i < rows.size(); ++i) {
    const uint32_t row = rows[i];
    spots[i] = spot_of(mix(uint64_t{index[kHour][row]} << 32 | index[kSrc][row]), index[kDst][row]);
    fans_.prefetch(spots[i]);
    crowded[crowded_count] = row;
    crowded_count += int{crowds_.contains(index[kDst][row])};
    sampled[sampled_count] = i;
    sampled_count += int{(spots[i] >> 24) % kSampleOneIn == 0};
  }
  for (const uint32_t i : std::span(sampled).first(sampled_count)) {
    if (scatters(cells.cell(rows[i]), spots[i], labels, notes))
      notes.tripped.insert(index[kSrc][rows[i]]);
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    if (counts_up(spots[i], notes)) notes.tripped.insert(index[kSrc][rows[i]]);
  }
  for (const uint32_t row : std::span(crowded).first(crowded_count)) {
    const uint64_t seed = uint64_t{index[kPort][row]} << 32 | index[kSrc][row];
    if (counts_up(hash(network_of(labels[kDst][index[kDst][row]]), seed), notes))
      notes.tripped.insert(index[kSrc][row]);
  }
}

void Tripwire::watch(const tensor::Table& cells, std::span<const tensor::Labels> labels,
                     Notes& notes) {
  std::array<uint32_t, kRowsAtOnce> fresh;
  size_t size = 0;
  for (uint32_t row = 0; row < cells.size(); ++row) {
    fresh[size] = row;
    size += int{cells.before[row] == 0} &
            int{!flows::is_unsure(labels[kPort][cells.index[kPort][row]])};
  }
  watch_fans(cells, std::span(fresh).first(size), labels, notes);
  repeats_.watch(cells, labels, notes.repeated);
}

std::vector<Key> Tripwire::watch(const tensor::Cells& changes, const tensor::CellStore& store,
                                 const Terms& terms) {
  const auto stored_cells = static_cast<size_t>(store.nonzeros());
  const size_t counters = std::min(stored_cells / kCellsPerCounter, terms.bytes_of_one_use());
  fans_.reserve(counters);
  samples_.reserve(counters / 4);
  busy_.update(store, changes, terms);
  if (changes.empty()) return {};
  crowds_.update(changes.labels(kDst));
  repeats_.prepare(changes.labels(kDst), counters);

  // The threads go in waves, between which the sketches may be halved.
  std::vector<Notes> by_slot(thread_count());
  std::vector<tensor::Stretch> wave;
  const auto run_wave = [&] {
    parallel_for(wave.size(), [&](size_t i, int slot) {
      const tensor::Stretch& it = wave[i];
      Notes& notes = by_slot[slot];
      for (size_t block = it.first; block < it.last; block += kBlocksAtOnce) {
        notes.cells.resize(0);
        it.run->append_blocks(block, std::min<size_t>(block + kBlocksAtOnce, it.last), notes.cells);
        watch(notes.cells, changes.labels(), notes);
      }
    });
    wave.clear();
    for (Notes& it : by_slot) {
      fans_.age(std::exchange(it.fans, 0));
      samples_.age(std::exchange(it.samples, 0));
      repeats_.note(std::exchange(it.repeated, {}));
    }
  };
  size_t pieces = 0;
  for (const tensor::Stretch& it : tensor::stretches_of(changes.runs())) {
    wave.push_back(it);
    pieces += (it.last - it.first) * tensor::kBlockCells;
    if (pieces < std::min(fans_.size() / 4, kMostPiecesOfWave)) continue;
    run_wave();
    pieces = 0;
  }
  run_wave();

  std::vector<Key> sources;
  for (const Notes& notes : by_slot) {
    for (const tensor::Index it : notes.tripped) sources.push_back(changes.labels(kSrc)[it]);
  }
  std::erase_if(sources, [&](Key source) { return ignored_.contains(source); });
  make_distinct(sources);
  return sources;
}

}  // namespace tidecp::findings

#include "findings/survey/busy_hosts.h"

#include <atomic>
#include <bit>

#include "base/parallel.h"
#include "findings/policy.h"
#include "flows/schema.h"
#include "flows/unsure.h"
#include "tensor/columns/table.h"
#include "tensor/runs/run.h"

namespace tidecp::findings {
namespace {

using flows::kDst;
using flows::kHour;
using flows::kPort;
using flows::kSrc;

using Marks = BusyHosts::Marks;

constexpr size_t kRowsAtOnce = 4 * tensor::kBlockCells;
constexpr uint16_t kTopRank = 4095;

// Marks keep the counts of the port with the highest rank. Clients are likeliest on everyday ones.
uint16_t rank_of(Key port) {
  const auto& usual = kPolicy.everyday_ports;
  const auto place = static_cast<size_t>(usual.end() - std::ranges::find(usual, port.low));
  return place > 0 ? kTopRank - place : mix(port.low) % (kTopRank - usual.size());
}

Marks load(Marks& marks) { return std::atomic_ref(marks).load(std::memory_order_relaxed); }

// Returns the sum.
Marks add_to(Marks& marks, Marks more) {
  for (Marks before = load(marks);;) {
    const Marks sum = before | more;
    if (std::bit_cast<uint32_t>(sum) == std::bit_cast<uint32_t>(before) ||
        std::atomic_ref(marks).compare_exchange_weak(before, sum, std::memory_order_relaxed))
      return sum;
  }
}

bool has_many(uint8_t bits) { return std::popcount(bits) >= kPolicy.callers_of_busy_host; }
static_assert(kPolicy.callers_of_busy_host > kPolicy.most_fibres_of_address);

// Only a heavy cell outranks the highest port, and that has every count.
bool are_busy_for_good(Marks marks) {
  return (int{marks.rank + 1 >= kTopRank} & int{has_many(marks.callers)} &
          int{has_many(marks.looks)} & int{std::popcount<unsigned>(marks.counts) > 1}) != 0;
}

}  // namespace

Marks Marks::of(Key caller, Key port, double flows) {
  const auto bit = [](uint64_t number) { return static_cast<uint8_t>(1 << number % 8); };
  const uint8_t own = bit(hash(caller));
  if (flows > kPolicy.most_flows_per_cell) return {own, own, kTopRank, 0b1111};
  const auto count = static_cast<uint64_t>(flows);
  return {own, bit(mix(port.low) + count), rank_of(port), bit(count % 4)};
}

Marks Marks::operator|(Marks other) const {
  Marks sum{static_cast<uint8_t>(callers | other.callers),
            static_cast<uint8_t>(looks | other.looks), std::max(rank, other.rank)};
  sum.counts = (rank == sum.rank ? counts : 0) | (other.rank == sum.rank ? other.counts : 0);
  return sum;
}

bool Marks::are_busy() const {
  const int kinds = std::popcount<unsigned>(counts);
  const bool is_everyday = rank + kPolicy.everyday_ports.size() >= kTopRank && rank < kTopRank;
  return has_many(callers) && ((has_many(looks) && kinds > 1) || (is_everyday && kinds > 2));
}

size_t BusyHosts::circles_for(const tensor::CellStore& store, const Terms& terms) {
  sources_.update(store.labels()[kSrc]);
  destinations_.update(store.labels()[kDst]);
  if (!sources_.has_any()) return 0;
  const size_t wanted =
      std::min<size_t>(store.nonzeros(), terms.bytes_of_one_use() / sizeof(Marks));
  return std::bit_floor(wanted + (1 << 17));
}

void BusyHosts::Generation::resize(size_t hosts, size_t circles) {
  by_host.resize(hosts, Marks());
  settled.words.resize(hosts / 32 + 1);
  by_circle.resize(circles, Marks());
}

void BusyHosts::Generation::mark(tensor::Index destination, Marks marks) {
  if (are_busy_for_good(add_to(by_host[destination], marks)) && by_circle.empty()) {
    std::atomic_ref(settled.words[destination / 32])
        .fetch_or(1U << destination % 32, std::memory_order_relaxed);
  }
}

void BusyHosts::start(const tensor::CellStore& store, const Terms& terms) {
  *this = {};
  known_ = store.labels()[kDst];
  known_good_ = terms.known_good.hosts();
  stored_ = store.nonzeros();
  circles_ = circles_for(store, terms);
  generations_.resize(1);
  if (const std::map<Key, int64_t> bins = store.nonzeros_by_time(); !bins.empty())
    oldest_bin_ = bins.begin()->first.low;
  span_seconds_ = (terms.retained_bins + 1) / 2 * terms.bin_seconds;
  if (oldest_bin_ && span_seconds_ > 0) generations_.push_back({*oldest_bin_ + span_seconds_});
  for (Generation& it : generations_) it.resize(known_.size(), circles_);
}

// Returns false if too little would be left. Expired clients must hide no scan, so a generation
// goes early.
bool BusyHosts::age(const tensor::CellStore& store, const Terms& terms) {
  const std::map<Key, int64_t> bins = store.nonzeros_by_time();
  if (bins.empty() || !oldest_bin_) return false;
  const uint64_t oldest = bins.begin()->first.low;
  if (oldest <= *oldest_bin_) {
    oldest_bin_ = std::max(oldest, generations_.front().first_bin);
    return true;
  }
  const uint64_t young = generations_.back().first_bin;
  int64_t left = 0;
  for (const auto [bin, cells] : bins) left += bin.low >= young ? cells : 0;
  if (generations_.size() == 1 || oldest > young) return false;
  if (store.nonzeros() <= terms.most_reread_cells || left < store.nonzeros() / 4) return false;
  generations_.erase(generations_.begin());
  generations_.push_back({young + span_seconds_});
  oldest_bin_ = young;
  return true;
}

void BusyHosts::renumber(const tensor::CellStore& store) {
  const std::vector<tensor::Index> indexes = store.indexes_of(kDst, known_.to_vector());
  known_ = store.labels()[kDst];
  for (Generation& generation : generations_) {
    const tensor::Buffer<Marks> old = std::exchange(generation.by_host, {});
    generation.settled = {};
    generation.resize(known_.size(), circles_);
    for (size_t i = 0; i < old.size(); ++i) {
      if (indexes[i] < known_.size()) generation.mark(indexes[i], old[i]);
    }
  }
}

// Takes the indexes that the store now has. Returns false if its cells have to be counted anew.
bool BusyHosts::follow(const tensor::CellStore& store, const Terms& terms) {
  if (terms.known_good.hosts() != known_good_ || circles_for(store, terms) > circles_ ||
      !age(store, terms))
    return false;
  const tensor::Labels destinations = store.labels()[kDst];
  if (!knows(destinations)) renumber(store);
  if (destinations.size() > known_.size()) known_ = destinations;
  for (Generation& it : generations_) it.resize(known_.size(), circles_);
  return true;
}

// The hash is of the key, so that it outlasts a renumbering.
size_t BusyHosts::spot_of(tensor::Index destination, uint64_t circle) const {
  return hash(known_[destination], circle) & (circles_ - 1);
}

void BusyHosts::mark(Generation& generation, tensor::Index destination, Key caller, Marks marks) {
  generation.mark(destination, marks);
  if (!has_sites()) return;
  add_to(generation.by_circle[spot_of(destination, circle_of(caller, known_[destination]))], marks);
}

void BusyHosts::count(const tensor::Table& cells, std::span<const tensor::Labels> labels) {
  const auto& index = cells.index;
  std::array<std::pair<uint32_t, Generation*>, kRowsAtOnce> open;
  size_t size = 0;
  std::optional<tensor::Index> bin;
  Generation* generation = nullptr;
  for (uint32_t row = 0; row < cells.size(); ++row) {
    if (std::exchange(bin, index[kHour][row]) != index[kHour][row]) {
      generation = nullptr;
      for (Generation& it : generations_) {
        if (labels[kHour][*bin].low >= it.first_bin) generation = &it;
      }
    }
    if (generation == nullptr || index[kDst][row] >= known_.size()) continue;
    open[size] = {row, generation};
    size += int{!generation->is_settled(index[kDst][row])};
  }
  for (const auto [row, own] : std::span(open).first(size)) {
    __builtin_prefetch(&own->by_host[index[kDst][row]], 1);
    labels[kSrc].prefetch(index[kSrc][row]);
  }
  for (const auto [row, own] : std::span(open).first(size)) {
    const Key caller = labels[kSrc][index[kSrc][row]];
    const Key port = labels[kPort][index[kPort][row]];
    if (cells.after[row] <= 0 || flows::is_unsure(port)) continue;
    if (!known_good_.empty() && known_good_.contains(caller)) continue;
    mark(*own, index[kDst][row], caller, Marks::of(caller, port, cells.after[row]));
  }
}

void BusyHosts::add(const tensor::Cells& cells, const tensor::CellStore& store) {
  if (cells.empty()) return;
  const std::vector<tensor::Index> own =
      knows(cells.labels(kDst)) ? std::vector<tensor::Index>()
                                : store.indexes_of(kDst, cells.labels(kDst).to_vector());
  const auto count_table = [&](tensor::Table& table) {
    if (!own.empty()) tensor::translate(own.data(), table.index[kDst]);
    count(table, cells.labels());
  };
  parallel_for(cells.parts(), [&](size_t part, int /*slot*/) {
    cells.read_part(part, [&](const tensor::Run& run) {
      run.for_each_table(count_table, kRowsAtOnce / tensor::kBlockCells);
    });
  });
}

void BusyHosts::update(const tensor::CellStore& store, const tensor::Cells& changes,
                       const Terms& terms) {
  const int64_t stored = store.nonzeros();
  uncounted_ += std::max<int64_t>(stored - std::exchange(stored_, stored) - changes.nonzeros(), 0);
  if (uncounted_ <= stored / 4 && follow(store, terms)) return add(changes, store);
  start(store, terms);
  add(store.cells(), store);
}

// Its own, and those of the circle.
std::pair<Marks, Marks> BusyHosts::marks_at(tensor::Index destination, uint64_t circle) const {
  Marks own;
  Marks of_circle;
  for (Generation& it : generations_) {
    own = own | load(it.by_host[destination]);
    if (has_sites()) of_circle = of_circle | load(it.by_circle[spot_of(destination, circle)]);
  }
  if (!has_sites()) return {own, own};
  own.callers &= of_circle.callers;
  own.looks &= of_circle.looks;
  return {own, of_circle};
}

bool BusyHosts::contains(tensor::Index destination, uint64_t circle) const {
  if (is_settled(destination)) return true;
  const auto [own, of_circle] = marks_at(destination, circle);
  return own.are_busy() && of_circle.are_busy();
}

bool BusyHosts::has_many_callers(tensor::Index destination, uint64_t circle) const {
  return is_settled(destination) || has_many(marks_at(destination, circle).first.callers);
}

}  // namespace tidecp::findings

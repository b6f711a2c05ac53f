#include "findings/survey/busy_hosts.h"

#include <atomic>
#include <bit>

#include "base/parallel.h"
#include "findings/policy.h"
#include "flows/schema.h"
#include "flows/unsure.h"
#include "tensor/run.h"

namespace tidecp::findings {
namespace {

using flows::kDst;
using flows::kPort;
using flows::kSrc;

using Marks = BusyHosts::Marks;

constexpr uint16_t kTopRank = 4095;

// Marks keep the counts of the port with the highest rank. Clients are likeliest on everyday ones.
uint16_t rank_of(Key port) {
  const auto& usual = kPolicy.everyday_ports;
  const auto place = static_cast<size_t>(usual.end() - std::ranges::find(usual, port.low));
  return place > 0 ? kTopRank - place : mix(port.low) % (kTopRank - usual.size());
}

Marks marks_of(uint64_t caller, Key port, double flows) {
  const auto bit = [](uint64_t number) { return static_cast<uint8_t>(1 << number % 8); };
  if (flows > kPolicy.most_flows_per_cell) return {bit(caller), bit(caller), kTopRank, 0b1111};
  const auto count = static_cast<uint64_t>(flows);
  return {bit(caller), bit(mix(port.low) + count), rank_of(port), bit(count % 4)};
}

void mark(Marks& marks, Marks more) {
  const std::atomic_ref shared(marks);
  for (Marks before = shared.load(std::memory_order_relaxed);;) {
    Marks sum = more.rank > before.rank ? more : before;
    if (more.rank == before.rank) sum.counts |= more.counts;
    sum.callers = before.callers | more.callers;
    sum.looks = before.looks | more.looks;
    if (sum == before || shared.compare_exchange_weak(before, sum, std::memory_order_relaxed))
      return;
  }
}

bool is_busy(Marks marks) {
  const int counts = std::popcount<unsigned>(marks.counts);
  const bool is_everyday =
      marks.rank + kPolicy.everyday_ports.size() >= kTopRank && marks.rank < kTopRank;
  return std::popcount(marks.callers) >= kPolicy.callers_of_busy_host &&
         ((std::popcount(marks.looks) >= kPolicy.callers_of_busy_host && counts > 1) ||
          (is_everyday && counts > 2));
}

}  // namespace

size_t BusyHosts::spot_of(tensor::Index destination, uint64_t circle) const {
  if (shared_ == 0) return shared_ + destination;
  return mix(circle << 32 | destination) & (shared_ - 1);
}

void BusyHosts::count(const tensor::Run& run, std::span<const tensor::Labels> labels) {
  tensor::Run::Pieces buffer;
  std::optional<tensor::Index> source;
  bool is_good = false;
  Key caller;
  uint64_t of_caller = 0;
  for (size_t block = 0; block < run.blocks(); ++block) {
    run.read_ahead(block);
    const std::span pieces = run.decode(block, buffer);
    for (const tensor::Piece& it : pieces) __builtin_prefetch(&callers_[shared_ + it.cell[kDst]]);
    for (const auto& [cell, before, flows] : pieces) {
      if (std::exchange(source, cell[kSrc]) != cell[kSrc]) {
        caller = labels[kSrc][cell[kSrc]];
        is_good = known_good_.contains(caller);
        of_caller = hash(caller);
      }
      const Key port = labels[kPort][cell[kPort]];
      if (is_good || flows <= 0 || flows::is_unsure(port)) continue;
      const Marks bits = marks_of(of_caller, port, flows);
      const tensor::Index host = cell[kDst];
      const uint64_t circle = site_of(caller) == 0 ? 0 : circle_of(caller, known_[host]);
      mark(callers_[shared_ + host], bits);
      if (shared_ > 0) mark(callers_[spot_of(host, circle)], bits);
    }
  }
}

void BusyHosts::update(const tensor::CellStore& store, const tensor::Cells& changes,
                       const Terms& terms) {
  const Networks& known_good = terms.known_good.hosts();
  const std::vector<tensor::Labels> labels = store.labels();
  const tensor::Labels& destinations = labels[kDst];
  const auto stored = static_cast<uint64_t>(store.nonzeros());
  sources_.update(labels[kSrc]);
  const size_t shared =
      sources_.has_any()
          ? std::bit_floor(std::min(stored, terms.bytes_of_one_use() / sizeof(Marks)) + (1 << 17))
          : 0;
  counted_ += changes.pieces();
  const std::map<Key, int64_t> bins = store.nonzeros_by_time();
  const bool has_expired = oldest_bin_ && !bins.contains(*oldest_bin_);
  oldest_bin_ = bins.empty() ? std::nullopt : std::optional(bins.begin()->first);
  // Tiles that move in bring cells that were not counted, and others take counted ones away.
  const bool is_current = !has_expired && destinations.agrees_with(known_) &&
                          counted_ >= stored - stored / 4 && counted_ <= 3 * stored &&
                          known_good == known_good_ && shared <= shared_ &&
                          (changes.empty() || changes.labels(kDst).agrees_with(destinations));
  if (!is_current) {
    callers_.clear();
    shared_ = shared;
  }
  callers_.resize(shared_ + destinations.size());
  known_ = destinations;
  known_good_ = known_good;
  if (is_current) {
    for (const tensor::RunPointer& run : changes.runs()) count(*run, changes.labels());
    return;
  }
  counted_ = stored;
  const tensor::Cells all = store.cells();
  parallel_for(all.parts(), [&](size_t part, int /*slot*/) {
    all.read_part(part, [&](const tensor::Run& run) { count(run, labels); });
  });
}

bool BusyHosts::contains(tensor::Index destination, uint64_t circle) const {
  Marks marks = callers_[shared_ + destination];
  const Marks of_circle = callers_[spot_of(destination, circle)];
  marks.callers &= of_circle.callers;
  marks.looks &= of_circle.looks;
  return is_busy(marks) && is_busy(of_circle);
}

}  // namespace tidecp::findings

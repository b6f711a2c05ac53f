#include "findings/survey/fibre_joiner.h"

#include <numeric>

#include "base/secret_seed.h"
#include "findings/rules/pace.h"
#include "flows/schema.h"

namespace tidecp::findings {
namespace {

using flows::kDst, flows::kHour, flows::kPort, flows::kSrc;

// A larger source is divided by a hash of the destination.
constexpr size_t kBundleCells = size_t{1} << 14;

constexpr int kSlotBitsBeyondCells = 1;
constexpr uint64_t kOddNumber = 0x9e3779b97f4a7c15;

// Puts the beats in order, and leaves the last count of each bin, unless that is zero.
std::span<Beat> tidied(std::span<Beat> beats) {
  const auto precedes = [](const Beat& a, const Beat& b) { return a.bin < b.bin; };
  if (beats.size() > 64) {
    std::ranges::stable_sort(beats, precedes);
  } else {
    for (size_t i = 1; i < beats.size(); ++i) {
      for (size_t k = i; k > 0 && precedes(beats[k], beats[k - 1]); --k)
        std::swap(beats[k], beats[k - 1]);
    }
  }
  size_t size = 0;
  for (size_t i = 0; i < beats.size(); ++i) {
    const bool is_last = i + 1 == beats.size() || beats[i + 1].bin != beats[i].bin;
    if (is_last && beats[i].flows != 0) beats[size++] = beats[i];
  }
  return beats.first(size);
}

}  // namespace

void FibreJoiner::Cells::resize(size_t size) {
  keys.resize(size);
  beats.resize(size);
}

void FibreJoiner::Cells::gather(const Cells& from, std::span<const uint32_t> rows) {
  resize(rows.size());
  tensor::gather(from.keys.data(), rows, keys.data());
  tensor::gather(from.beats.data(), rows, beats.data());
}

void FibreJoiner::add(const tensor::Streak& streak) {
  const size_t held = cells_.size();
  const size_t size = streak.end - streak.first;
  if (sources_.empty() || sources_.back().first != streak.source)
    sources_.emplace_back(streak.source, held);
  cells_.resize(held + size);

  const tensor::Index* const hosts = &streak.table.index[kDst][streak.first];
  const tensor::Index* const ports = &streak.table.index[kPort][streak.first];
  const double* const counts = &streak.table.after[streak.first];
  uint64_t* const keys = &cells_.keys[held];
  Beat* const beats = &cells_.beats[held];
  for (size_t i = 0; i < size; ++i) keys[i] = uint64_t{hosts[i]} << 32 | ports[i];
  if (streak.time) {
    const uint64_t bin = labels_[kHour][*streak.time].low;
    for (size_t i = 0; i < size; ++i) beats[i] = {bin, counts[i]};
  } else {
    const tensor::Index* const bins = &streak.table.index[kHour][streak.first];
    for (size_t i = 0; i < size; ++i) beats[i] = {labels_[kHour][bins[i]].low, counts[i]};
  }
}

// Sets `first_of_` to the first cell that has each one's key. All cells write their slots, and then
// all read them, so that none waits for another and no branch is left to chance. Those that find
// another key try again with another hash.
void FibreJoiner::find_firsts(std::span<const uint64_t> keys) {
  uint32_t* const slots = slots_.data();
  uint32_t* const slot_of = slot_of_.data();
  uint32_t* const first_of = first_of_.data();
  uint32_t* const open = listed_.data();
  std::iota(open, open + keys.size(), 0);
  uint64_t factor = secret_seed();
  for (size_t left = keys.size(); left > 0;) {
    const int shift = 64 - kSlotBitsBeyondCells - std::bit_width(left);
    factor = mix(factor + kOddNumber) | 1;
    for (size_t i = left; i-- > 0;) slots[slot_of[i] = keys[open[i]] * factor >> shift] = open[i];
    for (size_t i = 0, size = std::exchange(left, 0); i < size; ++i) {
      const uint32_t cell = open[left] = open[i];
      const uint32_t first = first_of[cell] = slots[slot_of[i]];
      left += keys[first] != keys[cell];
    }
  }
}

std::span<const Fibre> FibreJoiner::join(const Cells& cells) {
  const size_t size = cells.size();
  if (beats_.size() <= size) {
    const size_t room = std::bit_ceil(size + 1);
    slots_.resize(room << kSlotBitsBeyondCells);
    for (auto* it : {&slot_of_, &first_of_, &tally_, &listed_}) it->resize(room);
    beats_.resize(room, Beat());
    fibres_.resize(room);
  }
  const uint64_t* const keys = cells.keys.data();
  find_firsts(cells.keys);

  // A fibre's first cell tallies its beats, and then has the fibre's place.
  const uint32_t* const first_of = first_of_.data();
  uint32_t* const tally = tally_.data();
  uint32_t* const listed = listed_.data();
  size_t count = 0;
  std::fill_n(tally, size, 0);
  for (uint32_t i = 0; i < size; ++i) ++tally[first_of[i]];
  for (uint32_t i = 0; i < size; ++i) {
    listed[count] = i;
    count += first_of[i] == i;
  }
  Fibre* const fibres = fibres_.data();
  bool has_unsure = false;
  const Beat* next = &beats_[1];
  for (uint32_t i = 0; i < count; ++i) {
    const auto host = static_cast<tensor::Index>(keys[listed[i]] >> 32);
    const auto port = static_cast<tensor::Index>(keys[listed[i]]);
    has_unsure |= unsure_ports_.contains(port);
    fibres[i] = {host, port, {next, 0}};
    next += std::exchange(tally[listed[i]], i);
  }

  const auto own = [all = beats_.data()](const Beat* it) { return all + (it - all); };
  const uint32_t* const by_host = by_host_;
  size_t untidy = 0;
  for (size_t i = 0; i < size; ++i) {
    const Beat beat = cells.beats[i];
    if (by_host != nullptr) __builtin_prefetch(by_host + (keys[i] >> 32), 0, 2);
    const uint32_t place = tally[first_of[i]];
    Fibre& fibre = fibres[place];
    const size_t earlier = fibre.beats.size();
    Beat* const end = own(fibre.beats.data() + earlier);
    const uint64_t least_bin = (end[-1].bin + 1) & -uint64_t{earlier > 0};
    if (beat.bin < least_bin || beat.flows == 0) [[unlikely]]
      listed[untidy++] = place;
    *end = beat;
    fibre.beats = {fibre.beats.data(), earlier + 1};
    fibre.flows += beat.flows;
  }
  std::sort(listed, listed + untidy);
  bool has_empty = false;
  for (const uint32_t i : std::span(listed, std::unique(listed, listed + untidy))) {
    fibres[i].beats = tidied({own(fibres[i].beats.data()), fibres[i].beats.size()});
    fibres[i].flows = flows_of(fibres[i].beats);
    has_empty |= fibres[i].beats.empty();
  }
  if (!has_unsure && !has_empty) return {fibres, count};
  return {fibres, std::remove_if(fibres, fibres + count, [&](const Fibre& it) {
            return it.beats.empty() || unsure_ports_.contains(it.port);
          })};
}

void FibreJoiner::give(tensor::Index source, const Cells& cells, Range range,
                       BundleVisitor visitor) {
  Bundle bundle{labels_, labels_[kSrc][source], source};
  const auto offer = [&](const Cells& some) {
    bundle.fibres = join(some);
    bundle.cells = some.size();
    if (!bundle.fibres.empty()) visitor(bundle);
  };
  if (cells.size() <= 2 * kBundleCells) {
    bundle.is_whole = overlap(range, slice_of(bundle.source)) == slice_of(bundle.source);
    return offer(cells);
  }
  const size_t count = cells.size() / kBundleCells;
  tensor::Buffer<uint32_t> bundle_of(cells.size());
  for (size_t i = 0; i < cells.size(); ++i)
    bundle_of[i] = ((cells.keys[i] >> 32) * kOddNumber >> 32) * count >> 32;
  const tensor::Groups groups(bundle_of, count);
  for (size_t i = 0; i < count; ++i) {
    chosen_.gather(cells, groups[i]);
    offer(chosen_);
  }
}

void FibreJoiner::finish(Range range, BundleVisitor visitor) {
  if (sources_.size() == 1) {
    give(sources_[0].first, cells_, range, visitor);
  } else {
    std::map<tensor::Index, std::vector<uint32_t>> by_source;
    for (size_t i = 0; i < sources_.size(); ++i) {
      const size_t end = i + 1 < sources_.size() ? sources_[i + 1].second : cells_.size();
      for (uint32_t row = sources_[i].second; row < end; ++row)
        by_source[sources_[i].first].push_back(row);
    }
    for (Cells own; const auto& [source, rows] : by_source) {
      own.gather(cells_, rows);
      give(source, own, range, visitor);
    }
  }
  cells_.resize(0);
  sources_.clear();
}

}  // namespace tidecp::findings

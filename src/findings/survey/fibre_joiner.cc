#include "findings/survey/fibre_joiner.h"

#include <numeric>

#include "flows/schema.h"

namespace tidecp::findings {
namespace {

using flows::kDst, flows::kHour, flows::kPort, flows::kSrc;

// A larger source is divided by a hash of the destination.
constexpr size_t kBundleCells = size_t{1} << 14;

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

void FibreJoiner::add(const tensor::Table& table, size_t first, size_t end) {
  const size_t held = cells_.size();
  const tensor::Index source = table.index[kSrc][first];
  if (streaks_.empty() || streaks_.back().source != source) streaks_.push_back({source, held});
  streaks_.back().end = held + end - first;
  cells_.resize(streaks_.back().end);

  const tensor::Index* const hosts = table.index[kDst].data();
  const tensor::Index* const ports = table.index[kPort].data();
  const tensor::Index* const bins = table.index[kHour].data();
  const double* const counts = table.after.data();
  tensor::Index bin = bins[first];
  uint64_t start = labels_[kHour][bin].low;
  for (Cell* cell = &cells_[held]; first < end; ++first) {
    if (bins[first] != bin) start = labels_[kHour][bin = bins[first]].low;
    *cell++ = {uint64_t{hosts[first]} << 32 | ports[first], {start, counts[first]}};
  }
}

// An empty slot names fibre 0, which is given the key that is sought. So only a collision branches.
void FibreJoiner::number_fibres(std::span<const Cell> cells) {
  const int bits = std::bit_width(cells.size()) + 2;
  slots_.assign(size_t{1} << bits, 0);
  fibre_of_cell_.resize(cells.size());
  keys_.resize(cells.size() + 1);
  ends_.assign(cells.size() + 1, 0);
  uint32_t* const slots = slots_.data();
  uint64_t* const keys = keys_.data();
  const size_t mask = slots_.size() - 1;
  uint32_t next = 1;
  for (size_t i = 0; i < cells.size(); ++i) {
    const uint64_t key = keys[0] = keys[next] = cells[i].fibre;
    if (by_host_ != nullptr) __builtin_prefetch(by_host_ + (key >> 32), 0, 2);
    size_t slot = (key ^ key >> 17) * kOddNumber >> (64 - bits);
    while (keys[slots[slot]] != key) slot = (slot + 1) & mask;
    const uint32_t is_new = slots[slot] == 0;
    const uint32_t fibre = slots[slot] |= next & -is_new;
    next += is_new;
    fibre_of_cell_[i] = fibre;
    ++ends_[fibre];
  }
  keys_.resize(next);
}

std::span<const Fibre> FibreJoiner::join(std::span<const Cell> cells) {
  number_fibres(cells);
  std::exclusive_scan(ends_.begin(), ends_.begin() + std::ssize(keys_), ends_.begin(), 0U);
  beats_.resize(cells.size());
  for (size_t i = 0; i < cells.size(); ++i) beats_[ends_[fibre_of_cell_[i]]++] = cells[i].beat;

  fibres_.resize(std::max(fibres_.size(), keys_.size()));
  size_t size = 0;
  for (size_t fibre = 1; fibre < keys_.size(); ++fibre) {
    std::span beats(&beats_[ends_[fibre - 1]], ends_[fibre] - ends_[fibre - 1]);
    double flows = beats[0].flows;
    bool is_tidy = flows != 0;
    for (size_t i = 1; i < beats.size(); ++i) {
      flows += beats[i].flows;
      is_tidy &= beats[i].bin > beats[i - 1].bin && beats[i].flows != 0;
    }
    if (!is_tidy) {
      beats = tidied(beats);
      flows = 0;
      for (const Beat& beat : beats) flows += beat.flows;
    }
    const auto port = static_cast<tensor::Index>(keys_[fibre]);
    fibres_[size] = {static_cast<tensor::Index>(keys_[fibre] >> 32), port, beats, flows};
    size += int{!beats.empty()} & int{!unsure_ports_.contains(port)};
  }
  return std::span(fibres_).first(size);
}

void FibreJoiner::give(tensor::Index source, std::span<const Cell> cells, Range range,
                       BundleVisitor visitor) {
  Bundle bundle{labels_, labels_[kSrc][source], source};
  const auto offer = [&](std::span<const Cell> some) {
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
    bundle_of[i] = ((cells[i].fibre >> 32) * kOddNumber >> 32) * count >> 32;
  const tensor::Groups groups(bundle_of, count);
  for (size_t i = 0; i < count; ++i) {
    chosen_.resize(groups[i].size());
    tensor::gather(cells.data(), groups[i], chosen_.data());
    offer(chosen_);
  }
}

void FibreJoiner::finish(Range range, BundleVisitor visitor) {
  if (streaks_.size() == 1) {
    give(streaks_[0].source, cells_, range, visitor);
  } else {
    std::map<tensor::Index, tensor::Buffer<Cell>> by_source;
    for (const auto [source, first, end] : streaks_)
      by_source[source].insert(by_source[source].end(), cells_.data() + first, cells_.data() + end);
    for (const auto& [source, cells] : by_source) give(source, cells, range, visitor);
  }
  cells_.clear();
  streaks_.clear();
}

}  // namespace tidecp::findings

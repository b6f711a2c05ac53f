#include "cp/update/sift.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <map>

#include "tensor/cells/stretch.h"
#include "tensor/columns/loops.h"

namespace tidecp::cp {
namespace {

using tensor::Block;
using tensor::Index;
using tensor::kBlockCells;
using Flags = std::array<uint8_t, kBlockCells>;

constexpr size_t kPiecesForPart = 32768;
constexpr size_t kCellsForCopy = 32;  // So many are copied in the time that one is worked on.
constexpr size_t kLabelsForMark =
    256;  // With more for each use, marking them costs more than sorting.

constexpr size_t kGroup = sizeof(uint64_t);  // Cells whose flags are tested at once.

// Calls visit(i) for each of the first `size` flags that is not zero. Few are.
template <class Visit>
void for_each_set(const Flags& flags, size_t size, Visit visit) {
  for (size_t first = 0; first < size; first += 64) {
    uint64_t set = 0;
    for (size_t i = 0; i < 64; i += kGroup) {
      constexpr uint64_t kLow = 0x7f7f7f7f7f7f7f7f;
      constexpr uint64_t kGatherHighBits = 0x0002040810204081;
      uint64_t bytes = 0;
      std::memcpy(&bytes, &flags[first + i], kGroup);
      set |= (((((bytes & kLow) + kLow) | bytes) & ~kLow) * kGatherHighBits >> 56) << i;
    }
    if (size - first < 64) set &= ~(~uint64_t{0} << (size - first));
    for (; set != 0; set &= set - 1) visit(first + std::countr_zero(set));
  }
}

// Sifts some of the changes. Cells are drawn at even steps along the sum of their sizes. A size is
// the mean of the change's square and the mean energy, so a heavy change is never missed, and
// neither are the many repeats of heavy cells.
class Part {
 public:
  Part(int modes, SiftTerms terms, double mean)
      : time_(modes - 1),
        step_(std::max(terms.step, std::numeric_limits<double>::min())),
        mean_(mean),
        per_cell_(static_cast<float>(1 / terms.cell_energy)) {}

  void add(const tensor::Stretch& stretch, const Settled* settled, uint64_t seed) {
    ahead_ = step_ * (mix(seed) >> 11) * 0x1p-53;
    Block block{};
    for (size_t b = stretch.first; b < stretch.last; ++b) {
      stretch.run->decode(b, block);
      for (int mode = 0; mode < time_; ++mode) {
        verdicts_[mode].fill(kUnjudged);
        if (settled != nullptr) settled->look_up(block, mode, verdicts_[mode].data());
      }
      add(block);
    }
  }

  std::vector<Sifted::Cell> cells;
  absl::flat_hash_map<Index, size_t> bins;
  std::array<size_t, kMaxModes> by_mode{};

 private:
  // For each cell, a bit for each mode whose verdict has that flag.
  Flags modes_with(Verdict flag) const {
    Flags modes{};
    for (int mode = 0; mode < time_; ++mode) {
      const uint8_t bit = 1 << mode;
      for (size_t i = 0; i < kBlockCells; ++i)
        modes[i] |= (verdicts_[mode][i] & flag) != 0 ? bit : 0;
    }
    return modes;
  }

  // See Settled.
  Flags unsettled_modes(const Block& block) {
    Flags unsettled = modes_with(kRestless);
    const Flags loud = modes_with(kLoud);
    const Flags strong = modes_with(kStrong);
    const uint8_t all = all_modes_;
    mark_bursts(block, strong, unsettled);
    for (int mode = 0; mode < time_; ++mode) {
      const uint8_t bit = 1 << mode;
      for (size_t i = 0; i < kBlockCells; ++i)
        unsettled[i] |= static_cast<uint8_t>(loud[i] | bit) == all ? bit & ~strong[i] : 0;
      uint8_t count = 0;
      for (size_t i = 0; i < block.size; ++i) count += (unsettled[i] & bit) != 0;
      by_mode[mode] += count;
    }
    return unsettled;
  }

  // A source's cells are adjacent. Only those whose labels are all strong count toward a burst,
  // and a heavy one counts as many typical cells as have its energy.
  void mark_bursts(const Block& block, const Flags& strong, Flags& unsettled) const {
    const auto& sources = block.index[0];
    Flags reached{};
    std::array<uint32_t, kBlockCells> weights;
    for (size_t i = 0; i < block.size; ++i) {
      const float cells = std::min<float>(kBlockCells, block.value[i] * block.value[i] * per_cell_);
      weights[i] = strong[i] == all_modes_ ? std::max(static_cast<int32_t>(cells), 1) : 0;
      weights[i] <<= verdicts_[1][i] >> kBurstShift;
    }
    uint32_t count = 0;
    for (size_t i = 0; i < block.size; ++i) {
      const uint32_t is_same = -uint32_t{sources[i] == sources[i - (i > 0)]};
      count = (count & is_same) + weights[i];
      const int level = verdicts_[0][i] >> kBurstShift;
      reached[i] = uint8_t{count >> level != 0} & uint8_t{level != kNoBurst};
    }
    size_t end = 0;
    for_each_set(reached, block.size, [&](size_t i) {
      if (i < end) return;
      for (size_t k = i; k > 0 && sources[k - 1] == sources[i]; --k) unsettled[k - 1] |= 1;
      for (end = i; end < block.size && sources[end] == sources[i]; ++end) unsettled[end] |= 1;
    });
  }

  void add(const Block& block) {
    for_each_bin(tensor::slice(block.index[time_], 0, block.size),
                 [&](Index bin, size_t pieces) { bins[bin] += pieces; });
    const Flags unsettled = unsettled_modes(block);
    const Flags audible = modes_with(kAudible);
    const Flags unjudged = modes_with(kUnjudged & ~(kRestless | kAudible));
    // A round may have given a silent label a row since, from which a new host needs its own.
    for_each_set(unsettled, block.size, [&](size_t i) {
      keep(block, i, block.value[i], unsettled[i], unjudged[i] != 0 ? all_modes_ : audible[i]);
    });
    std::array<double, kBlockCells> sizes{};
    for (size_t i = 0; i < block.size; ++i)
      sizes[i] = (double{block.value[i]} * block.value[i] + mean_) / 2;
    for_each_set(unsettled, block.size, [&](size_t i) { sizes[i] = 0; });
    for (size_t first = 0; first < block.size; first += kGroup) {
      const double total = Eigen::Array<double, kGroup, 1>::Map(&sizes[first]).sum();
      if (total <= ahead_) {
        ahead_ -= total;
        continue;
      }
      for (size_t i = first; i < first + kGroup; ++i) {
        ahead_ -= sizes[i];
        if (ahead_ >= 0) continue;
        ahead_ = step_ + std::fmod(ahead_, step_);
        keep(block, i, std::max(step_ / sizes[i], 1.0) * block.value[i], 0, audible[i]);
      }
    }
  }

  // A cell adds to a mode's sums only if all of its other labels are audible.
  void keep(const Block& block, size_t i, double value, uint32_t unsettled, uint32_t audible) {
    const uint32_t silent = all_modes_ & ~audible;
    if (silent == 0 || (std::has_single_bit(silent) && (silent & unsettled) != 0)) {
      Sifted::Cell& cell =
          cells.emplace_back(Sifted::Cell{{}, static_cast<float>(value), unsettled});
      for (int mode = 0; mode <= time_; ++mode) cell.index[mode] = block.index[mode][i];
    }
  }

  int time_;
  uint8_t all_modes_ = (1 << time_) - 1;
  double step_;
  double mean_;
  float per_cell_;
  double ahead_ = 0;  // To the next cell of the sample.
  std::array<Flags, kMaxModes> verdicts_{};
};

// Numbers the labels that the parts use in one mode from zero, with those `used` already, and
// returns them.
tensor::Labels narrow(std::span<Part> parts, int mode, const tensor::Labels& labels, Indexes used) {
  for (const Part& part : parts) {
    for (const Sifted::Cell& cell : part.cells) used.push_back(cell.index[mode]);
  }
  std::optional<tensor::Subset> marked;
  if (labels.size() < kLabelsForMark * used.size()) {
    used = marked.emplace(tensor::LabelSet::of(labels.size(), used)).labels().indexes();
  } else {
    std::ranges::sort(used);
    used.erase(std::ranges::unique(used).begin(), used.end());
  }
  for (Part& part : parts) {
    for (Sifted::Cell& cell : part.cells) {
      Index& index = cell.index[mode];
      index = marked ? marked->before(index) : std::ranges::lower_bound(used, index) - used.begin();
    }
  }
  std::vector<Key> keys(used.size());
  labels.gather(used, keys.data());
  return tensor::Labels(keys);
}

}  // namespace

Sifted sift(int modes, const tensor::Cells& changes, const Settled* settled, SiftTerms terms) {
  Sifted sifted{std::vector<tensor::Labels>(modes)};
  if (changes.empty()) return sifted;
  const size_t pieces = changes.pieces();
  const std::vector<tensor::Stretch> stretches = tensor::stretches_of(changes.runs());
  std::vector<Part> parts(tensor::divide_up(pieces, kPiecesForPart),
                          {modes, terms, std::abs(changes.energy()) / pieces});
  tensor::parallel_if_large(pieces, parts.size(), [&](size_t p, int /*slot*/) {
    const size_t end = (p + 1) * stretches.size() / parts.size();
    for (size_t s = p * stretches.size() / parts.size(); s < end; ++s)
      parts[p].add(stretches[s], settled, terms.seed + s);
  });

  std::map<Key, double> bins;
  Indexes named_bins;
  for (const Part& part : parts) {
    for (const auto [bin, count] : part.bins) {
      bins[changes.labels(modes - 1)[bin]] += count;
      named_bins.push_back(bin);
    }
  }
  tensor::parallel_if_large(pieces, modes, [&](size_t mode, int /*slot*/) {
    sifted.labels[mode] = narrow(parts, static_cast<int>(mode), changes.labels()[mode],
                                 mode + 1 == modes ? named_bins : Indexes());
  });
  sifted.batch = Batch::of(changes, bins);
  std::vector<size_t> firsts{0};
  for (const Part& part : parts) {
    firsts.push_back(firsts.back() + part.cells.size());
    for (int mode = 0; mode < modes; ++mode) sifted.batch.unsettled[mode] += part.by_mode[mode];
  }
  sifted.cells.resize(firsts.back());
  tensor::parallel_if_large(firsts.back() / kCellsForCopy, parts.size(),
                            [&](size_t p, int /*slot*/) {
                              std::ranges::copy(parts[p].cells, sifted.cells.begin() + firsts[p]);
                            });
  return sifted;
}

}  // namespace tidecp::cp

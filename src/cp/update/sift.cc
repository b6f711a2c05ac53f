#include "cp/update/sift.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "tensor/loops.h"
#include "tensor/run_builder.h"
#include "tensor/stretch.h"

namespace tidecp::cp {
namespace {

using tensor::Block;
using tensor::Marks;
using tensor::Piece;

constexpr size_t kKinds = 1 << (kMaxModes - 1);
constexpr size_t kPiecesForPart = 32768;
constexpr double kTiny = std::numeric_limits<double>::min();

// Sifts some of the changes. Cells are drawn at even steps along the sum of their sizes. A size is
// the mean of the change's square and the mean energy, so a heavy change is never missed, and
// neither are the many repeats of heavy cells.
class Part {
 public:
  Part(int modes, double step, double mean) : modes_(modes), step_(step), mean_(mean) {}

  void add(const tensor::Stretch& stretch, const Settled& settled, uint64_t seed) {
    double left = step_ * (mix(seed) >> 11) * 0x1p-53;
    Block block{};
    for (size_t b = stretch.first; b < stretch.last; ++b) {
      stretch.run->decode(b, block);
      add(block, settled, left);
    }
  }

  void build() {
    for (size_t kind = 0; kind < kKinds; ++kind) {
      if (pieces_[kind].empty()) continue;
      std::vector<Piece> pieces = std::move(pieces_[kind]);
      runs_[kind] = build_run({modes_, tensor::Values::kCount}, tensor::sort_and_join(pieces));
    }
  }

  void add_to(Sifted& sifted, tensor::Runs& runs) const {
    for (uint32_t kind = 0; kind < kKinds; ++kind) {
      if (!runs_[kind]) continue;
      runs.push_back(runs_[kind]);
      sifted.unsettled.push_back(kind);
    }
    sifted.urgent += urgent_;
    for (int mode = 0; mode < modes_; ++mode) sifted.by_mode[mode] += by_mode_[mode];
  }

 private:
  void add(const Block& block, const Settled& settled, double& left) {
    const std::array<Marks, kMaxModes> unsettled = settled.unsettled_in(block);
    Marks waiting = Marks::first(block.size);
    for (int mode = 0; mode + 1 < modes_; ++mode) {
      by_mode_[mode] += unsettled[mode].count();
      waiting &= {{~unsettled[mode].words[0], ~unsettled[mode].words[1]}};
    }
    urgent_ += block.size - waiting.count();

    Marks urgent = Marks::first(block.size);
    urgent &= {{~waiting.words[0], ~waiting.words[1]}};
    urgent.for_each([&](size_t i) {
      uint32_t kind = 0;
      for (int mode = 0; mode + 1 < modes_; ++mode) {
        kind |= (unsettled[mode].words[i / 64] >> i % 64 & 1) << mode;
      }
      // A run keeps no zeros, but even such a change must get its labels their rows.
      keep(block, i, kind, block.value[i] != 0 ? block.value[i] : kTiny);
    });
    double ahead = left;
    tensor::Index last_bin = tensor::Dictionary::kAbsent;
    waiting.for_each([&](size_t i) {
      const double square = double{block.value[i]} * block.value[i];
      const double size = (square + mean_) / 2;
      ahead -= size;
      // Each time bin must get a row, though the sample may miss it.
      const tensor::Index bin = block.index[modes_ - 1][i];
      if (bin != last_bin && bins_.insert(last_bin = bin).second && ahead >= 0)
        keep(block, i, 0, kTiny);
      if (ahead >= 0) return;
      ahead = step_ + std::fmod(ahead, step_);
      keep(block, i, 0, std::max(step_ / size, 1.0) * block.value[i]);
    });
    left = ahead;
  }

  void keep(const Block& block, size_t i, uint32_t kind, double value) {
    Piece& piece = pieces_[kind].emplace_back(Piece{{}, 0, value});
    for (int mode = 0; mode < modes_; ++mode) piece.cell[mode] = block.index[mode][i];
  }

  int modes_;
  double step_;
  double mean_;
  std::array<std::vector<Piece>, kKinds> pieces_;  // By which of their modes are not settled.
  std::array<tensor::RunPointer, kKinds> runs_;
  absl::flat_hash_set<tensor::Index> bins_;
  size_t urgent_ = 0;
  std::array<size_t, kMaxModes> by_mode_{};
};

}  // namespace

tensor::Cells Sifted::unsettled_in(int mode) const {
  tensor::Runs runs;
  for (size_t r = 0; r < unsettled.size(); ++r) {
    if ((unsettled[r] >> mode & 1) != 0) runs.push_back(cells.runs()[r]);
  }
  return {cells.values(), cells.labels(), std::move(runs)};
}

Sifted sift(const tensor::Cells& changes, const Settled& settled, double step, uint64_t seed) {
  const size_t pieces = changes.pieces();
  const std::vector<tensor::Stretch> stretches = tensor::stretches_of(changes.runs());
  const double mean = std::abs(changes.energy()) / std::max<size_t>(pieces, 1);
  std::vector<Part> parts(tensor::divide_up(pieces, kPiecesForPart),
                          {changes.modes(), std::max(step, kTiny), mean});
  tensor::parallel_if_large(pieces, parts.size(), [&](size_t p, int /*slot*/) {
    const size_t end = (p + 1) * stretches.size() / parts.size();
    for (size_t s = p * stretches.size() / parts.size(); s < end; ++s) {
      parts[p].add(stretches[s], settled, seed + s);
    }
    parts[p].build();
  });

  Sifted sifted;
  tensor::Runs runs;
  for (const Part& part : parts) part.add_to(sifted, runs);
  sifted.cells = tensor::Cells(tensor::Values::kCount, changes.labels(), runs).narrowed();
  return sifted;
}

}  // namespace tidecp::cp

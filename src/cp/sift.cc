#include "cp/sift.h"

#include <cmath>

#include "tensor/loops.h"
#include "tensor/run_builder.h"

namespace tidecp::cp {
namespace {

using tensor::Block;
using tensor::Marks;
using tensor::Piece;

tensor::Tuple cell_at(const Block& block, int modes, size_t i) {
  tensor::Tuple cell{};
  for (int mode = 0; mode < modes; ++mode) cell[mode] = block.index[mode][i];
  return cell;
}

Marks without(Marks marks, const Marks& gone) {
  marks &= {{~gone.words[0], ~gone.words[1]}};
  return marks;
}

// Draws cells at even steps along the sum of their sizes. A size is the change's square and the
// mean energy, so a heavy change is never missed, and neither are the many repeats of heavy cells.
struct Sampler {
  double step;
  double mean;
  double left;  // Until the next is drawn.
  double squares = 0;
  std::vector<Piece> drawn;

  void offer(const Block& block, int modes, const Marks& cells) {
    cells.for_each([&](size_t i) {
      const double square = double{block.value[i]} * block.value[i];
      squares += square;
      left -= square + mean;
      if (left >= 0) return;
      left = step + std::fmod(left, step);
      const double weight = std::max(step / (square + mean), 1.0);
      drawn.push_back({cell_at(block, modes, i), 0, weight * block.value[i]});
    });
  }
};

struct Part {
  Sampler sampler;
  tensor::RunPointer new_sources;
  tensor::RunPointer others;
  size_t opening = 0;
};

Part sift_run(const tensor::Run& run, tensor::Run::Kind kind, const Settled& settled,
              Sampler sampler) {
  tensor::RunBuilder new_sources(kind, 0);
  tensor::RunBuilder others(kind, 0);
  size_t opening = 0;
  Block block{};
  tensor::Run::Pieces pieces;
  for (size_t b = 0; b < run.blocks(); ++b) {
    run.decode(b, block);
    Marks known = settled.cells_in(block, kind.modes - 1);
    opening += block.size - known.count();
    for (int mode = 1; mode + 1 < kind.modes; ++mode) known &= settled.cells_in(block, mode);
    Marks waiting = settled.cells_in(block, 0);
    waiting &= known;
    sampler.offer(block, kind.modes, waiting);

    const Marks all = Marks::first(block.size);
    run.decode_counts(b, without(all, waiting), pieces);
    const auto copy = [&](const Marks& cells, tensor::RunBuilder& to) {
      cells.for_each([&](size_t i) {
        to.add({cell_at(block, kind.modes, i), pieces[i].before, pieces[i].after});
      });
    };
    copy(without(known, waiting), new_sources);
    copy(without(all, known), others);
  }
  return {std::move(sampler), new_sources.finish(), others.finish(), opening};
}

}  // namespace

Sifted sift(const tensor::Cells& changes, const Settled& settled, double step, uint64_t seed) {
  const double mean = std::abs(changes.energy()) / changes.pieces();
  const tensor::Runs& runs = changes.runs();
  std::vector<Part> parts(runs.size());
  tensor::parallel_if_large(changes.pieces(), runs.size(), [&](size_t r, int /*slot*/) {
    const double start = step * (mix(seed + r) >> 11) * 0x1p-53;
    parts[r] =
        sift_run(*runs[r], {changes.modes(), changes.values()}, settled, {step, mean, start});
  });

  Sifted sifted;
  tensor::Runs new_sources;
  tensor::Runs others;
  std::vector<Piece> drawn;
  for (const Part& part : parts) {
    new_sources.push_back(part.new_sources);
    others.push_back(part.others);
    drawn.insert(drawn.end(), part.sampler.drawn.begin(), part.sampler.drawn.end());
    sifted.squares += part.sampler.squares;
    sifted.opening += part.opening;
  }
  sifted.new_sources = {changes.values(), changes.labels(), std::move(new_sources)};
  sifted.others = {changes.values(), changes.labels(), std::move(others)};
  const tensor::Run::Kind as_given{changes.modes(), tensor::Values::kCount};
  sifted.sample = {as_given.values,
                   changes.labels(),
                   {tensor::build_run(as_given, tensor::sort_and_join(drawn))}};
  return sifted;
}

}  // namespace tidecp::cp

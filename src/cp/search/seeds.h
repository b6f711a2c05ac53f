#pragma once

// The cells from which scouts start. The draws are collective: each member races its own cells,
// and all get the first of the whole team. The other functions are local.

#include <array>

#include "cp/search/core_tensor.h"

namespace tidecp::cp {

// A cell's key in each mode.
using Seed = std::array<Key, kMaxModes>;

// The cells in which to look for what a model leaves out. It borrows what it refers to.
struct Residual {
  const Layout& layout;
  const Shards& explained;  // The model is its first columns.
  const Weights& weights;
  double least_find = 0;  // Scouts report no pattern with less energy.   // If the cells are a
                          // core. Else it is empty.
};

// About so many of the cells, in which to look for seeds.
tensor::Cells seed_sample(const tensor::Cells& all, double cells, uint64_t seed);

// Draws up to `count` unlike cells that are underestimated. They come from several draws, each for
// one shape of pattern, so that no shape can take all the seeds. The draws that go by hosts avoid
// those of the seeds already `tried`.
std::vector<Seed> draw_seeds(const Residual& residual, const tensor::Cells& sample, size_t count,
                             uint64_t seed, std::span<const Seed> tried = {});

// The same for patterns so light that a sample hardly shows them in noise. They are drawn by fiber
// and by block, among the cells on whose whole fibers most is missed. That takes two passes over
// all cells.
std::vector<Seed> draw_fine_seeds(const Residual& residual, const tensor::Cells& sample,
                                  size_t count, uint64_t seed);

// Its two steps: those of `all` cells that lie on such fibers, and the draw among them.
tensor::Cells long_fibers(const Residual& residual, const tensor::Cells& all,
                          const tensor::Cells& sample, uint64_t seed);
std::vector<Seed> draw_on_fibers(const Residual& residual, const tensor::Cells& sifted,
                                 size_t count, uint64_t seed);

// Those of `some` cells at which the `rows` have next to nothing.
tensor::Cells uncovered(const tensor::Cells& some, const Shards& rows);

// Draws the row of one of the labels of `mode` at which most is missed.
size_t draw_label(const Residual& residual, int mode, uint64_t seed);

}  // namespace tidecp::cp

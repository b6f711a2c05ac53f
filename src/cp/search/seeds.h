#pragma once

#include <array>
#include <vector>

#include "cp/solve/layout.h"

namespace tidecp::cp {

// A cell's key in each mode.
using Seed = std::array<Key, kMaxModes>;

// The part of this member's cells in which to look for seeds: about `cells` on each member, so that
// a fiber of one source, which lies on one member, is as well sampled in a team of any size.
tensor::Cells seed_sample(const Layout& layout, double cells, uint64_t seed);
tensor::Cells seed_sample(const tensor::Cells& cells, double share, uint64_t seed);  // Local.

// Draws up to `count` unlike cells that `explained` underestimates, the same on every member. They
// come from several draws, each for one shape of pattern, so that no shape can take all the seeds.
// The draws that go by hosts avoid those of the seeds already `tried`. Collective.
std::vector<Seed> draw_seeds(const Layout& layout, const tensor::Cells& sample,
                             const Shards& explained, size_t count, uint64_t seed,
                             std::span<const Seed> tried = {});

// The same for patterns so light that a sample hardly shows them in noise. They are drawn by fiber
// and by block, among the cells on whose whole fibers most is missed. That takes two passes over
// all cells.
std::vector<Seed> draw_fine_seeds(const Layout& layout, const tensor::Cells& sample,
                                  const Shards& explained, size_t count, uint64_t seed);

// Its two steps: this member's cells on those fibers, which is local, and the draw among them.
tensor::Cells long_fibers(const Layout& layout, const tensor::Cells& sample,
                          const Shards& explained, uint64_t seed);
std::vector<Seed> draw_on_fibers(const Layout& layout, const tensor::Cells& sifted,
                                 const Shards& explained, size_t count, uint64_t seed);

// Those of `some` of the layout's cells at which the shared `rows` have next to nothing. Local.
tensor::Cells uncovered(const Layout& layout, const tensor::Cells& some, const Shards& rows);

// Draws the row of one of the labels of `mode` at which `explained` misses most. For a team of one.
size_t draw_label(const Layout& layout, const Shards& explained, int mode, uint64_t seed);

}  // namespace tidecp::cp

#pragma once

#include <array>
#include <vector>

#include "cp/layout.h"

namespace tidecp::cp {

// A cell's key in each mode.
using Seed = std::array<Key, kMaxModes>;

// The part of this member's cells in which to look for seeds.
tensor::Cells seed_sample(const Layout& layout, uint64_t seed);

// Draws up to `count` unlike cells that `explained` underestimates, the same on every member. Half
// are drawn by the residual of the worst fiber through them, which finds scans and beacons whose
// single cells look like noise. A quarter go by that of their time bin, and the rest by their own.
// Collective.
std::vector<Seed> draw_seeds(const Layout& layout, const tensor::Cells& sample,
                             const Spread& explained, size_t count, uint64_t seed);

}  // namespace tidecp::cp

#pragma once

// The arithmetic of the code. Word by word, fragment i is the value at point i of one polynomial of
// degree below k. So encoding and decoding are the same job: from k values, find others. With
// W(x) the product of (x - s) over the known points s other than x, Lagrange's formula is
//
//     f(x) = W(x) * sum over known s of f(s) / (W(s) (x - s))
//
// which is a scaled Cauchy matrix in closed form. No erasure pattern needs an inverse or a cache.

#include <cstddef>
#include <cstdint>
#include <vector>

namespace tidecp::fragments {

// Borrows its regions, which all have `bytes` bytes. No point appears twice.
struct Interpolation {
  struct Known {
    uint32_t point;
    const char* region;
  };
  struct Wanted {
    uint32_t point;
    char* region;
  };

  std::vector<Known> known;
  std::vector<Wanted> wanted;
  size_t bytes = 0;
};

inline constexpr uint32_t kMaxNarrowWidth = 255;

// Over GF(2^8), for points below kMaxNarrowWidth.
void interpolate_narrow(const Interpolation& job);

// Over GF(2^16), for points below kMaxNodes. `bytes` is even.
void interpolate_wide(const Interpolation& job);

}  // namespace tidecp::fragments

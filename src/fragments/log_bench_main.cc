// Times the erasure code on one core. Decoding starts from a random choice of k fragments.

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "base/error.h"
#include "fragments/code.h"

namespace tidecp::fragments {
namespace {

double best_seconds(const auto& body) {
  Duration best = Duration::max();
  for (int run = 0; run < 7; ++run) {
    const Time start = std::chrono::steady_clock::now();
    body();
    best = std::min(best, std::chrono::steady_clock::now() - start);
  }
  return to_seconds(best);
}

void time_code(Shape shape, size_t bytes) {
  std::mt19937_64 random(1);
  Bytes segment(bytes, '\0');
  std::ranges::generate(segment, [&] { return static_cast<char>(random()); });
  std::vector<uint32_t> indices(shape.width);
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::shuffle(indices, random);

  std::vector<Bytes> coded;
  const double encoding = best_seconds([&] { coded = encode(shape, segment, indices); });
  std::vector<Fragment> chosen(shape.k);
  for (size_t i = 0; i < shape.k; ++i) chosen[i] = {indices[i], coded[i]};
  Bytes decoded;
  const double decoding = best_seconds([&] { decoded = decode(shape, chosen); });
  check(decoded == segment, "the code rebuilds the segment");

  const double megabytes = static_cast<double>(bytes) / 1e6;
  fmt::print("| ({}, {}) | {} | {:.3f} | {:.0f} | {:.3f} | {:.0f} |\n", shape.k, shape.width, bytes,
             encoding * 1e3, megabytes / encoding, decoding * 1e3, megabytes / decoding);
}

}  // namespace
}  // namespace tidecp::fragments

int main() {
  using tidecp::fragments::Shape;
  fmt::print(
      "| (k, n) | Bytes | Encode ms | MB/s | Decode ms | MB/s |\n|---|---|---|---|---|---|\n");
  for (const Shape shape : {Shape{4, 9}, Shape{29, 64}, Shape{113, 250}, Shape{450, 1000}}) {
    for (const size_t bytes : {60'000, 4'000'000}) tidecp::fragments::time_code(shape, bytes);
  }
}

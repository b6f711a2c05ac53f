// Lagrange's formula costs k multiplications for each wanted word. The additive FFT of Lin, Chung
// and Han (2014) finds all n values with about n log n. Let g(s) = f(s) / W(s) at the known points
// and 0 at all others. Then f(x) = W(x) g'(x) wherever g is 0, and a derivative is cheap to take
// between an inverse transform and a forward one.

extern "C" {
#include <gf_complete.h>
}

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

#include "base/error.h"
#include "base/parallel.h"
#include "base/types.h"
#include "fragments/interpolation.h"

namespace tidecp::fragments {
namespace {

constexpr uint32_t kOrder = 65535;  // Of the field's multiplicative group.
constexpr size_t kStripBytes = 2048;

// gf-complete needs the regions of one call to be aligned alike.
struct alignas(32) Block {
  std::array<char, 32> bytes;
};

// GF(2^16). Point i is the sum of the Cantor basis elements that the bits of i name, which makes
// the transform's factors points themselves, and those of the derivative 1. Safe to share.
class Field {
 public:
  Field() {
    check(gf_init_easy(&gf_, 16) == 1, "gf-complete has a 16-bit field");
    for (uint32_t log = 0, value = 1; log < kOrder; ++log, value = multiply(value, 2)) {
      powers_[log] = value;
      logs_[value] = log;
    }
    points_[1] = 1;
    for (uint32_t bit = 2; bit < kMaxNodes; bit *= 2) {
      uint32_t root = 2;
      while ((multiply(root, root) ^ root) != points_[bit / 2]) ++root;
      for (uint32_t low = 0; low < bit; ++low) points_[bit + low] = root ^ points_[low];
    }
    for (uint32_t i = 1; i < kMaxNodes; ++i) point_logs_[i] = logs_[points_[i]];
  }

  uint32_t point(uint32_t index) const { return points_[index]; }
  uint32_t point_log(uint32_t index) const { return point_logs_[index]; }  // 0 for point 0.
  uint32_t power(uint32_t log) const { return powers_[log % kOrder]; }

  void scale(Block* region, uint32_t factor, size_t blocks) const {
    gf_.multiply_region.w32(&gf_, region, region, factor, blocks * sizeof(Block), 0);
  }
  void add(Block* to, Block* from, uint32_t factor, size_t blocks) const {
    gf_.multiply_region.w32(&gf_, from, to, factor, blocks * sizeof(Block), 1);
  }

 private:
  uint32_t multiply(uint32_t a, uint32_t b) const { return gf_.multiply.w32(&gf_, a, b); }

  mutable gf_t gf_;  // Never changes, but its functions take no const.
  std::array<uint16_t, kOrder> powers_{};
  std::array<uint16_t, kOrder + 1> logs_{};
  std::array<uint16_t, kMaxNodes> points_{};
  std::array<uint16_t, kMaxNodes> point_logs_{};
};

const Field& field() {
  static const Field instance;
  return instance;
}

// Tells which runs of points a transform can skip.
class PointCounts {
 public:
  explicit PointCounts(const auto& points) : below_(kMaxNodes + 1) {
    for (const auto& each : points) below_[each.point + 1] = 1;
    std::partial_sum(below_.begin(), below_.end(), below_.begin());
  }

  bool any(uint32_t first, uint32_t count) const { return below_[first + count] > below_[first]; }

 private:
  std::vector<uint16_t> below_;
};

// What all strips of a job share.
struct Plan {
  explicit Plan(const Interpolation& job) : known(job.known), wanted(job.wanted) {
    const Field& gf = field();
    const auto weigh = [&](uint32_t point) {
      uint32_t log = 0;
      for (const auto& other : job.known) log += gf.point_log(point ^ other.point);
      points = std::max(points, std::bit_ceil(point + 1));
      return log % kOrder;
    };
    for (const auto& each : job.known) scale_logs[each.point] = kOrder - weigh(each.point);
    for (const auto& each : job.wanted) scale_logs[each.point] = weigh(each.point);
  }

  PointCounts known;
  PointCounts wanted;
  uint32_t points = 1;                           // A power of two above every point.
  std::array<uint16_t, kMaxNodes> scale_logs{};  // Of 1 / W at known points, and W at wanted ones.
};

// The same stretch of every fragment, side by side, so that one call does many butterflies.
class Strip {
 public:
  Strip(const Interpolation& job, const Plan& plan, size_t offset)
      : job_(job),
        plan_(plan),
        offset_(offset),
        bytes_(std::min(kStripBytes, job.bytes - offset)),
        row_blocks_((bytes_ + sizeof(Block) - 1) / sizeof(Block)),
        blocks_(plan.points * row_blocks_) {}

  void run() {
    for (const auto& [point, region] : job_.known) {
      std::memcpy(row(point), region + offset_, bytes_);
      scale(point);
    }
    // The transforms cost about as much as 20 multiplications for each point.
    if (job_.known.size() * job_.wanted.size() < size_t{20} * plan_.points) {
      sum_directly();
    } else {
      to_coefficients(0, plan_.points / 2);
      add_derivative();
      to_values(0, plan_.points / 2);
    }
    for (const auto& [point, region] : job_.wanted) {
      scale(point);
      std::memcpy(region + offset_, row(point), bytes_);
    }
  }

 private:
  Block* row(uint32_t point) { return &blocks_[point * row_blocks_]; }
  void scale(uint32_t point) {
    field_.scale(row(point), field_.power(plan_.scale_logs[point]), row_blocks_);
  }
  void add(uint32_t to, uint32_t from, uint32_t rows, uint32_t factor = 1) {
    field_.add(row(to), row(from), factor, rows * row_blocks_);
  }

  void sum_directly() {
    for (const auto& wanted : job_.wanted) {
      for (const auto& known : job_.known) {
        add(wanted.point, known.point, 1,
            field_.power(kOrder - field_.point_log(wanted.point ^ known.point)));
      }
    }
  }

  void to_coefficients(uint32_t first, uint32_t half) {
    if (half == 0 || !plan_.known.any(first, 2 * half)) return;
    to_coefficients(first, half / 2);
    to_coefficients(first + half, half / 2);
    add(first + half, first, half);
    add(first, first + half, half, field_.point(first / half));
  }

  // Leaves g + g', which equals g' at the wanted points.
  void add_derivative() {
    for (uint32_t i = 1; i < plan_.points; ++i) {
      const uint32_t lowest_bit = i & -i;
      add(i - lowest_bit, i, lowest_bit);
    }
  }

  void to_values(uint32_t first, uint32_t half) {
    if (half == 0 || !plan_.wanted.any(first, 2 * half)) return;
    add(first, first + half, half, field_.point(first / half));
    add(first + half, first, half);
    to_values(first, half / 2);
    to_values(first + half, half / 2);
  }

  const Field& field_ = field();
  const Interpolation& job_;
  const Plan& plan_;
  const size_t offset_;
  const size_t bytes_;
  const size_t row_blocks_;
  std::vector<Block> blocks_;
};

}  // namespace

void interpolate_wide(const Interpolation& job) {
  const Plan plan(job);
  parallel_for((job.bytes + kStripBytes - 1) / kStripBytes,
               [&](size_t item, int /*slot*/) { Strip(job, plan, item * kStripBytes).run(); });
}

}  // namespace tidecp::fragments

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/parallel.h"
#include "fragments/interpolation.h"

namespace tidecp::fragments {
namespace {

// ISA-L passes over its input once for every six outputs, so a strip should stay in the cache.
constexpr size_t kStripInputBytes = size_t{512} << 10;
constexpr size_t kTableBytes = 32;

uint8_t weight(const Interpolation& job, uint32_t point) {
  uint8_t product = 1;
  for (const auto& known : job.known) {
    if (known.point != point) product = gf_mul(product, point ^ known.point);
  }
  return product;
}

std::vector<uint8_t> make_tables(const Interpolation& job) {
  std::vector<uint8_t> known_weights;
  known_weights.reserve(job.known.size());
  for (const auto& known : job.known) known_weights.push_back(weight(job, known.point));

  std::vector<uint8_t> matrix;
  for (const auto& wanted : job.wanted) {
    const uint8_t scale = weight(job, wanted.point);
    for (size_t i = 0; i < job.known.size(); ++i) {
      const uint8_t divisor = gf_mul(known_weights[i], wanted.point ^ job.known[i].point);
      matrix.push_back(gf_mul(scale, gf_inv(divisor)));
    }
  }
  std::vector<uint8_t> tables(matrix.size() * kTableBytes);
  ec_init_tables(job.known.size(), job.wanted.size(), matrix.data(), tables.data());
  return tables;
}

// ISA-L takes even its inputs as mutable.
std::vector<uint8_t*> regions_at(const auto& points, size_t offset) {
  std::vector<uint8_t*> regions;
  regions.reserve(points.size());
  for (const auto& point : points) {
    regions.push_back(reinterpret_cast<uint8_t*>(const_cast<char*>(point.region)) + offset);
  }
  return regions;
}

}  // namespace

void interpolate_narrow(const Interpolation& job) {
  std::vector<uint8_t> tables = make_tables(job);
  const size_t strip = kStripInputBytes / job.known.size() / 64 * 64;
  parallel_for((job.bytes + strip - 1) / strip, [&](size_t item, int /*slot*/) {
    const size_t offset = item * strip;
    ec_encode_data(std::min(strip, job.bytes - offset), job.known.size(), job.wanted.size(),
                   tables.data(), regions_at(job.known, offset).data(),
                   regions_at(job.wanted, offset).data());
  });
}

}  // namespace tidecp::fragments

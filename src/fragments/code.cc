#include "fragments/code.h"

#include <cstring>

#include "base/bytes.h"
#include "base/wire.h"
#include "fragments/interpolation.h"

namespace tidecp::fragments {
namespace {

struct Header {
  uint64_t segment_bytes = 0;
  uint64_t segment_checksum = 0;
};

// Whole 16-bit words.
size_t region_bytes(Shape shape, uint64_t segment_bytes) {
  const size_t step = size_t{2} * shape.k;
  return (segment_bytes / step + (segment_bytes % step != 0 ? 1 : 0)) * 2;
}

void interpolate(Shape shape, const Interpolation& job) {
  if (job.wanted.empty() || job.bytes == 0) return;
  if (shape.k == 1) {
    for (const auto& each : job.wanted) std::memcpy(each.region, job.known[0].region, job.bytes);
  } else if (shape.width <= kMaxNarrowWidth) {
    interpolate_narrow(job);
  } else {
    interpolate_wide(job);
  }
}

}  // namespace

std::vector<Bytes> encode(Shape shape, BytesView segment, std::span<const uint32_t> indices) {
  check(0 < shape.k && shape.k <= shape.width && shape.width <= kMaxNodes, "a code has a shape");
  const Bytes header = wire::encode(Header{segment.size(), checksum(segment)});
  Interpolation job{.bytes = region_bytes(shape, segment.size())};

  std::vector<Bytes> all(shape.width);
  const auto begin_fragment = [&](uint32_t index, BytesView data) {
    Bytes& fragment = all.at(index);
    fragment.reserve(header.size() + job.bytes);
    fragment.append(header).append(data).resize(header.size() + job.bytes);
    return fragment.data() + header.size();
  };
  for (uint32_t index = 0; index < shape.k; ++index) {
    const BytesView data = segment.substr(std::min(index * job.bytes, segment.size()), job.bytes);
    job.known.push_back({index, begin_fragment(index, data)});
  }
  for (const uint32_t index : indices) {
    if (index >= shape.k) job.wanted.push_back({index, begin_fragment(index, {})});
  }
  interpolate(shape, job);

  std::vector<Bytes> fragments;
  fragments.reserve(indices.size());
  for (const uint32_t index : indices) fragments.push_back(std::move(all[index]));
  return fragments;
}

Bytes decode(Shape shape, std::span<const Fragment> fragments) {
  check(shape.k > 0 && fragments.size() == shape.k, "decoding takes k fragments");
  wire::Reader first(fragments[0].bytes);
  const auto header = first.get<Header>();
  Interpolation job{.bytes = first.rest().size()};
  if (job.bytes != region_bytes(shape, header.segment_bytes) ||
      header.segment_bytes > job.bytes * shape.k) {
    throw Error(Code::kCorrupt, "a fragment has the wrong size");
  }
  std::vector<const char*> systematic(shape.k);
  for (const auto& [index, bytes] : fragments) {
    if (index >= shape.width || bytes.size() != fragments[0].bytes.size()) {
      throw Error(Code::kCorrupt, "fragment {} does not belong with the others", index);
    }
    job.known.push_back({index, bytes.data() + bytes.size() - job.bytes});
    if (index < shape.k) systematic[index] = job.known.back().region;
  }

  Bytes segment(job.bytes * shape.k, '\0');
  for (uint32_t index = 0; index < shape.k; ++index) {
    char* region = segment.data() + index * job.bytes;
    if (systematic[index] != nullptr) {
      std::memcpy(region, systematic[index], job.bytes);
    } else {
      job.wanted.push_back({index, region});
    }
  }
  interpolate(shape, job);

  segment.resize(header.segment_bytes);
  if (checksum(segment) != header.segment_checksum) {
    throw Error(Code::kCorrupt, "a decoded segment fails its checksum");
  }
  return segment;
}

std::vector<Bytes> evaluate(Shape shape, Interpolation job, std::span<const uint32_t> points) {
  std::vector<Bytes> values(points.size());
  for (size_t i = 0; i < points.size(); ++i) {
    const auto known = std::ranges::find(job.known, points[i], &Interpolation::Known::point);
    if (known != job.known.end()) {
      values[i].assign(known->region, job.bytes);
    } else {
      values[i].resize(job.bytes);
      job.wanted.push_back({points[i], values[i].data()});
    }
  }
  interpolate(shape, job);
  return values;
}

}  // namespace tidecp::fragments

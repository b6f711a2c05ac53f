#include "fragments/reader.h"

#include <algorithm>
#include <utility>

#include "base/parallel.h"
#include "fragments/fetch.h"
#include "fragments/messages.h"

namespace tidecp::fragments {
namespace {

using Segment = Need<Get>;

Segment begin_segment(const SegmentRef& ref) {
  const Receipt& receipt = *ref.receipt;
  if (receipt.k == 0 || receipt.k > receipt.width || receipt.width > kMaxNodes) {
    throw Error(Code::kCorrupt, "the receipt of object {:x} names no code", receipt.id.value);
  }
  if (ref.segment >= receipt.segments) {
    throw Error(Code::kNotFound, "object {:x} has no segment {}", receipt.id.value, ref.segment);
  }
  return {receipt,
          {receipt.id, static_cast<uint32_t>(ref.segment)},
          receipt.bytes / receipt.segments / receipt.k};
}

}  // namespace

std::vector<Bytes> read_segments(net::Rpc& rpc, Laggards& laggards,
                                 std::span<const SegmentRef> refs) {
  std::vector<Segment> segments;
  segments.reserve(refs.size());
  std::ranges::transform(refs, std::back_inserter(segments), begin_segment);
  Fetch<Get>(rpc, laggards, segments).run();

  std::vector<Bytes> decoded(segments.size());
  const auto decode_one = [&](size_t item, int /*slot*/) {
    const Receipt& receipt = segments[item].receipt;
    decoded[item] = decode({receipt.k, receipt.width}, std::exchange(segments[item].fragments, {}));
  };
  // A lone segment is spread over the threads by strips instead.
  rpc.env().unlocked(
      [&] { segments.size() == 1 ? decode_one(0, 0) : parallel_for(segments.size(), decode_one); });
  return decoded;
}

}  // namespace tidecp::fragments

#include "objects/reader.h"

#include "base/protocol.h"
#include "fragments/fetch.h"
#include "objects/decoder.h"

namespace tidecp::objects {
namespace {

using Need = fragments::Need<Get>;

std::vector<Bytes> values_at(const Receipt& receipt, const Need& need,
                             std::span<const uint32_t> points) {
  fragments::Interpolation job{.bytes = need.id.bytes};
  for (const auto& [node, bytes] : need.fragments) {
    if (bytes.size() != job.bytes) throw Error(Code::kCorrupt, "node {} sent a wrong chunk", node);
    job.known.push_back({point_of(receipt, need.id.segment, node), bytes.data()});
  }
  return fragments::evaluate({receipt.k, receipt.width}, std::move(job), points);
}

std::map<uint32_t, std::vector<Piece*>> unread_by_segment(std::span<Piece> pieces) {
  std::map<uint32_t, std::vector<Piece*>> by_segment;
  for (Piece& piece : pieces) {
    if (!piece.is_read) by_segment[piece.slice.segment].push_back(&piece);
  }
  return by_segment;
}

// What must be decoded for these pieces of one segment.
Reader::Wanted covering(std::span<Piece* const> pieces) {
  uint32_t begin = UINT32_MAX;
  uint32_t end = 0;
  std::set<uint32_t> points;
  for (const Piece* piece : pieces) {
    begin = std::min(begin, piece->slice.offset / 2 * 2);
    end = std::max(end, (piece->slice.offset + piece->slice.bytes + 1) / 2 * 2);
    points.insert(piece->point);
  }
  const Slice& any = pieces.front()->slice;
  return {{any.fragment, any.segment, begin, end - begin}, {points.begin(), points.end()}};
}

// It ends with a segment, which would otherwise be decoded twice.
std::span<Piece> first_step(std::span<Piece> pieces, uint64_t least_bytes) {
  size_t end = 1;
  for (uint64_t bytes = pieces[0].slice.bytes; end < pieces.size(); ++end) {
    if (bytes >= least_bytes && pieces[end].slice.segment != pieces[end - 1].slice.segment) break;
    bytes += pieces[end].slice.bytes;
  }
  return pieces.first(end);
}

}  // namespace

std::vector<Bytes> Reader::read(const Receipt& receipt, std::span<const ByteRange> ranges) {
  const Fragment fragment = Fragment::of(receipt);
  std::vector<Bytes> results(ranges.size());
  std::vector<Piece> pieces;
  for (size_t i = 0; i < ranges.size(); ++i) {
    results[i].resize(ranges[i].size);
    for (uint64_t done = 0; done < ranges[i].size; done += pieces.back().slice.bytes) {
      const uint64_t chunk = (ranges[i].offset + done) / fragment.chunk_bytes;
      const uint32_t offset = (ranges[i].offset + done) % fragment.chunk_bytes;
      const uint32_t bytes =
          std::min<uint64_t>(fragment.chunk_bytes - offset, ranges[i].size - done);
      pieces.push_back({{fragment, static_cast<uint32_t>(chunk / receipt.k), offset, bytes},
                        static_cast<uint32_t>(chunk % receipt.k),
                        holder_of(receipt, chunk),
                        &results[i][done]});
    }
  }
  for (std::span<Piece> left = pieces; !left.empty();) {
    const std::span<Piece> step = first_step(left, site_.policy.read_bytes);
    fetch_directly(receipt, step);
    share_decoding(receipt, step);
    decode_the_rest(receipt, step);
    left = left.subspan(step.size());
  }
  return results;
}

// A segment that must be decoded gives all of its pieces from those k chunks.
void Reader::fetch_directly(const Receipt& receipt, std::span<Piece> pieces) {
  std::set<uint32_t> decoded;
  for (const Piece& piece : pieces) {
    if (!receipt.holders.contains(piece.holder) || laggards_.contains(piece.holder)) {
      decoded.insert(piece.slice.segment);
    }
  }
  std::vector<Piece*> asked;
  std::vector<Need> needs;
  uint64_t largest = 0;
  for (Piece& piece : pieces) {
    if (decoded.contains(piece.slice.segment)) continue;
    asked.push_back(&piece);
    largest = std::max<uint64_t>(largest, piece.slice.bytes);
    needs.emplace_back(Receipt{.width = 0, .holders = {piece.holder}}, piece.slice,
                       piece.slice.bytes);
  }
  // Holders are late when the network is busy, and decoding makes it k times as busy. So they get
  // as long as that would take.
  const Duration grace = rpc_.topology().is_wide(receipt.width)
                             ? fragments::time_to_fetch(receipt.k, receipt.k * largest)
                             : Duration();
  fragments::Fetch<Get>(rpc_, laggards_, needs).run_until_late(grace);
  for (size_t i = 0; i < needs.size(); ++i) {
    const std::vector<fragments::Fragment>& given = needs[i].fragments;
    asked[i]->is_read = !given.empty() && given[0].bytes.size() == asked[i]->slice.bytes;
    if (asked[i]->is_read) std::ranges::copy(given[0].bytes, asked[i]->into);
  }
}

// A reader that wants half of what it would decode gains nothing from another's decoding.
void Reader::share_decoding(const Receipt& receipt, std::span<Piece> pieces) {
  if (!rpc_.topology().is_wide(receipt.width)) return;
  std::vector<Piece*> shared;
  for (const auto& [segment, its] : unread_by_segment(pieces)) {
    uint64_t bytes = 0;
    for (const Piece* piece : its) bytes += piece->slice.bytes;
    if (2 * bytes < uint64_t{receipt.k} * covering(its).slice.bytes)
      shared.insert(shared.end(), its.begin(), its.end());
  }
  if (!shared.empty()) ask_decoders(site_, receipt, shared);
}

void Reader::decode_the_rest(const Receipt& receipt, std::span<Piece> pieces) {
  std::map<uint32_t, std::vector<Piece*>> by_segment = unread_by_segment(pieces);
  if (by_segment.empty()) return;
  std::vector<Wanted> wanted;
  std::ranges::transform(std::views::values(by_segment), std::back_inserter(wanted), covering);
  const std::vector<std::vector<Bytes>> rebuilt = rebuild(receipt, wanted);
  for (size_t i = 0; i < wanted.size(); ++i) {
    const auto& [slice, points] = wanted[i];
    for (const Piece* piece : by_segment[slice.segment]) {
      rebuilt[i][std::ranges::find(points, piece->point) - points.begin()].copy(
          piece->into, piece->slice.bytes, piece->slice.offset - slice.offset);
    }
  }
}

std::vector<std::vector<Bytes>> Reader::rebuild(const Receipt& receipt,
                                                std::span<const Wanted> wanted) {
  std::vector<Need> needs;
  needs.reserve(wanted.size());
  for (const Wanted& one : wanted) needs.emplace_back(receipt, one.slice, one.slice.bytes);
  fragments::Fetch<Get>(rpc_, laggards_, needs).run();
  std::vector<std::vector<Bytes>> rebuilt;
  rpc_.env().unlocked([&] {
    for (size_t i = 0; i < needs.size(); ++i) {
      rebuilt.push_back(values_at(receipt, needs[i], wanted[i].points));
      needs[i].fragments.clear();
    }
  });
  return rebuilt;
}

}  // namespace tidecp::objects

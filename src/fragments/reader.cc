#include "fragments/reader.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/parallel.h"
#include "fragments/code.h"
#include "fragments/interpolation.h"
#include "fragments/messages.h"

namespace tidecp::fragments {
namespace {

constexpr uint64_t kRequestBytes = uint64_t{8} << 20;
constexpr uint64_t kLeastFragmentBytes = 4096;  // What a small fragment costs its holder.

// How long all holders may be silent before others are asked, and before the read gives up. The
// time to serve the requests and to send the largest reply is added.
constexpr Duration kHedgeAfter = 150ms;
constexpr Duration kGiveUpAfter = 5s;
constexpr Duration kTimePerRequest = 2ms;
constexpr double kSlowBytesPerSecond = 20e6;

struct Segment {
  Receipt receipt;  // A copy, because the caller's may change while the read waits.
  FragmentId id;
  NodeSet unasked;
  std::vector<Fragment> fragments;
  size_t expected = 0;  // Asked for, and not yet late.
  size_t pending = 0;   // Asked for on the grid, late or not.
  size_t absent = 0;    // Holders that said they lack it.
  bool asks_others = false;

  size_t needed() const { return receipt.k - fragments.size(); }

  // A node is taken off the holders when one of its reads fails, or one of its segments is damaged.
  // It keeps the object all the same, so it is the last resort once every holder has been asked.
  bool turn_to_others() {
    if (unasked.size() > 0 || std::exchange(asks_others, true)) return false;
    for (NodeId node = 0; node < receipt.width; ++node) {
      if (!receipt.holders.contains(node)) unasked.insert(node);
    }
    return true;
  }
};

struct Request {
  NodeId holder = 0;
  std::vector<Segment*> segments;
  uint64_t bytes = 0;
  bool expected = true;
  bool on_grid = true;
};

class Fetch {
 public:
  Fetch(net::Rpc& rpc, Laggards& laggards, std::span<Segment> segments)
      : rpc_(rpc),
        laggards_(laggards),
        segments_(segments),
        incomplete_(segments.size()),
        calls_(rpc) {}

  // Returns when every segment has k fragments, or no more can be had.
  void run() {
    ask(1);
    size_t surplus = 1;
    while (incomplete_ > 0 && calls_.outstanding() > 0) {
      const bool hedging = std::ranges::any_of(requests_, &Request::expected);
      const Duration transfer =
          from_seconds(static_cast<double>(largest_reply_bytes_) / kSlowBytesPerSecond) +
          kTimePerRequest * requests_.size();
      const Duration silence = hedging ? kHedgeAfter + transfer : kGiveUpAfter + 10 * transfer;
      if (auto answer = calls_.next(rpc_.env().now() + silence)) {
        if (!take(*answer)) ask(surplus);
      } else if (hedging) {
        stop_expecting_all();
        surplus = std::min<size_t>(surplus * 3, kMaxNodes);
        ask(surplus);
      } else {
        return;
      }
    }
  }

 private:
  // This node comes first, and laggards and then nodes off the grid last. Low ids need no decoding,
  // but in a recovery they would serve every reader. So where decoding is fast, each reader asks
  // the nodes that follow it.
  std::vector<NodeId> by_preference(const Segment& segment) const {
    std::vector<NodeId> holders = segment.unasked.list();
    if (segment.receipt.width <= kMaxNarrowWidth) {
      std::ranges::rotate(holders, std::ranges::lower_bound(holders, rpc_.self()));
    }
    std::vector<NodeId> nodes;
    std::vector<NodeId> late;
    for (const NodeId node : holders) {
      std::vector<NodeId>& group = laggards_.contains(node) ? late : nodes;
      group.insert(node == rpc_.self() ? group.begin() : group.end(), node);
    }
    nodes.insert(nodes.end(), late.begin(), late.end());
    std::ranges::stable_partition(nodes,
                                  [this](NodeId node) { return !rpc_.router().is_off_grid(node); });
    return nodes;
  }

  // Asks for `surplus` times what each segment needs, if what it expects would not do.
  void ask(size_t surplus) {
    std::map<NodeId, Request> by_holder;
    for (Segment& segment : segments_) {
      if (segment.expected >= segment.needed()) continue;
      ask_for(segment, surplus, by_holder);
      if (segment.expected < segment.needed() && segment.turn_to_others()) {
        ask_for(segment, surplus, by_holder);
      }
    }
    rpc_.router().together([&] {
      for (auto& [holder, request] : by_holder) send(std::move(request));
    });
  }

  void ask_for(Segment& segment, size_t surplus, std::map<NodeId, Request>& by_holder) {
    const Receipt& receipt = segment.receipt;
    for (const NodeId holder : by_preference(segment)) {
      if (segment.expected >= segment.needed() * surplus) break;
      // Hundreds of them may be down, and each would cost a connection.
      const bool on_grid = !rpc_.router().is_off_grid(holder);
      if (!on_grid && segment.pending >= segment.needed()) break;
      segment.unasked.erase(holder);
      segment.pending += on_grid;
      ++segment.expected;
      Request& request = by_holder[holder];
      request.holder = holder;
      request.on_grid = on_grid;
      request.segments.push_back(&segment);
      request.bytes += std::max(kLeastFragmentBytes, receipt.bytes / receipt.segments / receipt.k);
      if (request.bytes >= kRequestBytes) send(std::move(by_holder.extract(holder).mapped()));
    }
  }

  void send(Request request) {
    Get get;
    for (const Segment* segment : request.segments) get.fragments.push_back(segment->id);
    calls_.add(request.holder, get);
    largest_reply_bytes_ = std::max(largest_reply_bytes_, request.bytes);
    requests_.push_back(std::move(request));
  }

  // Returns whether the holder gave all that it was asked for.
  bool take(net::Calls<Get>::Answer& answer) {
    Request& request = requests_[answer.call];
    stop_expecting(request);
    for (Segment* segment : request.segments) segment->pending -= request.on_grid;
    if (!answer.reply || answer.reply->empty() || answer.reply->size() > request.segments.size()) {
      return false;
    }
    // What did not fit in the reply is asked for again.
    for (Segment* rest : std::span(request.segments).subspan(answer.reply->size())) {
      rest->unasked.insert(request.holder);
    }
    bool whole = answer.reply->size() == request.segments.size();
    for (size_t i = 0; i < answer.reply->size(); ++i) {
      Segment& segment = *request.segments[i];
      std::optional<Bytes>& fragment = (*answer.reply)[i];
      if (!fragment) {
        segment.absent += segment.receipt.holders.contains(request.holder);
        whole = false;
      } else if (segment.needed() > 0) {
        segment.fragments.push_back({request.holder, *std::move(fragment)});
        if (segment.needed() == 0) --incomplete_;
      }
    }
    return whole;
  }

  void stop_expecting(Request& request) {
    if (!std::exchange(request.expected, false)) return;
    for (Segment* segment : request.segments) --segment->expected;
  }

  void stop_expecting_all() {
    for (Request& request : requests_) {
      if (request.expected) laggards_.add(request.holder);
      stop_expecting(request);
    }
  }

  net::Rpc& rpc_;
  Laggards& laggards_;
  const std::span<Segment> segments_;
  size_t incomplete_;
  net::Calls<Get> calls_;
  std::vector<Request> requests_;  // By call.
  uint64_t largest_reply_bytes_ = 0;
};

Segment begin_segment(const SegmentRef& ref) {
  const Receipt& receipt = *ref.receipt;
  if (receipt.k == 0 || receipt.k > receipt.width || receipt.width > kMaxNodes) {
    throw Error(Code::kCorrupt, "the receipt of object {:x} names no code", receipt.id.value);
  }
  if (ref.segment >= receipt.segments) {
    throw Error(Code::kNotFound, "object {:x} has no segment {}", receipt.id.value, ref.segment);
  }
  return {receipt, {receipt.id, static_cast<uint32_t>(ref.segment)}, receipt.holders};
}

}  // namespace

std::vector<Bytes> read_segments(net::Rpc& rpc, Laggards& laggards,
                                 std::span<const SegmentRef> refs) {
  std::vector<Segment> segments(refs.size());
  std::ranges::transform(refs, segments.begin(), begin_segment);
  Fetch(rpc, laggards, segments).run();

  for (const Segment& segment : segments) {
    if (segment.needed() == 0) continue;
    const Receipt& receipt = segment.receipt;
    const bool gone = receipt.holders.size() < receipt.k + segment.absent;
    throw Error(gone ? Code::kGone : Code::kUnavailable,
                "object {:x} needs {} fragments: of its {} holders, {} gave one and {} have none",
                receipt.id.value, receipt.k, receipt.holders.size(), segment.fragments.size(),
                segment.absent);
  }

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

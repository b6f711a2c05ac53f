#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "fragments/code.h"
#include "fragments/laggards.h"
#include "fragments/receipt.h"

namespace tidecp::fragments {

// How long so many requests may take on a slow network, if the replies that wait for each other
// have these bytes.
inline Duration time_to_fetch(size_t requests, uint64_t bytes) {
  constexpr Duration kLatency = 150ms;
  constexpr Duration kTimePerRequest = 2ms;
  constexpr double kSlowBytesPerSecond = 20e6;
  return kLatency + kTimePerRequest * requests +
         from_seconds(static_cast<double>(bytes) / kSlowBytesPerSecond);
}

// One segment of which k fragments are needed. A `Get` asks a holder for its list of `fragments`.
template <class Get>
struct Need {
  using Id = typename decltype(Get::fragments)::value_type;

  Need(const Receipt& receipt, Id id, uint64_t fragment_bytes)
      : receipt(receipt), id(id), fragment_bytes(fragment_bytes), unasked(receipt.holders) {}

  Receipt receipt;  // A copy, because the caller's may change while the read waits.
  Id id;
  uint64_t fragment_bytes;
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

// Gathers fragments from their holders, and asks others when one is late. Use it once.
template <class Get>
class Fetch {
 public:
  using Segment = Need<Get>;

  Fetch(net::Rpc& rpc, Laggards& laggards, std::span<Segment> segments)
      : rpc_(rpc),
        laggards_(laggards),
        segments_(segments),
        incomplete_(segments.size()),
        calls_(rpc) {}

  // Returns when every segment has k fragments. Throws kUnavailable if too few holders answer, and
  // kGone if too few have their fragment.
  void run() {
    gather(std::nullopt);
    for (const Segment& segment : segments_) {
      if (segment.needed() == 0) continue;
      const Receipt& receipt = segment.receipt;
      const bool gone = receipt.holders.size() < receipt.k + segment.absent;
      throw Error(gone ? Code::kGone : Code::kUnavailable,
                  "object {:x} needs {} fragments: of its {} holders, {} gave one and {} have none",
                  receipt.id.value, receipt.k, receipt.holders.size(), segment.fragments.size(),
                  segment.absent);
    }
  }

  // Returns with what has come once the holders are late by `grace`, for a caller that has another
  // way.
  void run_until_late(Duration grace = {}) { gather(grace); }

 private:
  static constexpr uint64_t kRequestBytes = uint64_t{8} << 20;
  static constexpr uint64_t kLeastFragmentBytes = 4096;  // What a small fragment costs its holder.

  // Others are asked once all holders have been silent for the time_to_fetch(). The read gives up
  // after ten times that and this.
  static constexpr Duration kGiveUpAfter = 3500ms;

  struct Request {
    NodeId holder = 0;
    std::vector<Segment*> segments;
    uint64_t bytes = 0;
    bool expected = true;
    bool on_grid = true;
  };

  void gather(std::optional<Duration> grace) {
    ask(1);
    size_t surplus = 1;
    while (incomplete_ > 0 && calls_.outstanding() > 0) {
      const bool hedging = std::ranges::any_of(requests_, &Request::expected);
      const Duration usual = time_to_fetch(requests_.size(), largest_reply_bytes_);
      const Duration silence = hedging ? usual + grace.value_or(0s) : kGiveUpAfter + 10 * usual;
      if (auto answer = calls_.next(rpc_.env().now() + silence)) {
        if (!take(*answer)) ask(surplus);
      } else if (hedging) {
        stop_expecting_all();
        if (grace) return;
        surplus = std::min<size_t>(surplus * 3, kMaxNodes);
        ask(surplus);
      } else {
        return;
      }
    }
  }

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
      request.bytes += std::max(kLeastFragmentBytes, segment.fragment_bytes);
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
  bool take(typename net::Calls<Get>::Answer& answer) {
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

}  // namespace tidecp::fragments

#include "fragments/writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "fragments/code.h"

namespace tidecp::fragments {
namespace {

constexpr uint64_t kLeastPartBytes = uint64_t{4} << 20;
constexpr uint64_t kPartBytesPerNode = uint64_t{16} << 10;
constexpr uint64_t kMaxCodedPartBytes = uint64_t{1} << 30;
constexpr uint64_t kMaxFragmentBytes = kMaxMessageBytes - (8 << 20);
constexpr size_t kMaxQueuedBytes = size_t{64} << 20;              // For one node.
constexpr size_t kMaxQueuedBytesForLaggards = size_t{256} << 20;  // If all nodes were.

// A smaller fragment is mostly headers, and only makes readers ask more nodes.
constexpr uint64_t kLeastFragmentBytes = 128;

// In a sparse cluster a stripe's fragments go by hubs. After a write that was left wanting they go
// by relays for a while, since hubs may be down, and directly only if that found no majority: it
// takes a connection to every node and back.
constexpr Duration kOtherRouteFor = 10s;

constexpr double kSlowestBytesPerSecond = 4e6;

// All nodes write their checkpoints at once, so each has a part from every other to store.
constexpr Duration majority_timeout(Patience patience, size_t nodes) {
  return patience == Patience::kQuick ? 3s + nodes * 5ms : 15s + nodes * 50ms;
}

// How much longer the rest may take once a majority has answered. It grows with the majority's own
// time, because a smaller k sends more bytes, which is no cure when all nodes are slow.
constexpr Duration straggler_timeout(Patience patience, Duration majority_took) {
  return std::max<Duration>(patience == Patience::kQuick ? 250ms : 2s, 3 * majority_took);
}

bool is_safe(const Receipt& receipt, const Targets& targets) {
  return std::ranges::all_of(targets.configurations,
                             [&](const NodeSet& members) { return is_safe(receipt, members); });
}

// Each writer starts at itself, so that no node hears from all at once, while neighbours'
// fragments still share packets.
template <class Request>
void add_in_waves(NodeId self, net::Calls<Request>& calls,
                  std::vector<std::pair<NodeId, Request>> puts, double bytes_each,
                  const std::function<double()>& await_wave) {
  std::ranges::rotate(puts, std::ranges::find(puts, self, &std::pair<NodeId, Request>::first));
  while (!puts.empty()) {
    const auto wave =
        static_cast<size_t>(std::min<double>(1 + await_wave() / bytes_each, puts.size()));
    calls.add_all({std::move_iterator(puts.end() - wave), std::move_iterator(puts.end())});
    puts.resize(puts.size() - wave);
  }
}

}  // namespace

bool is_majority(const NodeSet& nodes, const Targets& targets) {
  return std::ranges::all_of(targets.configurations, [&](const NodeSet& members) {
    return 2 * nodes.count_in(members) > members.size();
  });
}

// A stripe always keeps one node of slack, so that a single pause costs it nothing. A checkpoint is
// most of what a disk holds, and can afford to start over.
uint32_t choose_k(const NodeSet& prompt, std::span<const NodeSet> configurations,
                  Patience patience) {
  int64_t most = kMaxNodes;
  for (const NodeSet& members : configurations) {
    most = std::min(most, static_cast<int64_t>(prompt.count_in(members)) -
                              static_cast<int64_t>(largest_minority(members.size())));
  }
  const int64_t slack = (patience == Patience::kQuick ? most + 9 : most) / 10;
  return std::max<int64_t>(1, most - slack);
}

Receipt Writer::write(const Targets& targets, size_t segments, Produce produce, Patience patience) {
  check(!targets.configurations.empty(), "a write names its configuration");
  const auto part_from = [&](size_t first) {
    return produce_part(first, segments, produce, targets.nodes.size());
  };
  Part part = part_from(0);
  uint64_t most_k = kMaxNodes;
  if (part.end() == segments) most_k = std::max<uint64_t>(1, part.bytes / kLeastFragmentBytes);

  // Each try has a smaller k, and at k = 1 any majority is safe.
  for (;;) {
    Receipt receipt = plan(targets, patience);
    if (!is_majority(receipt.holders, targets)) {
      throw Error(Code::kUnavailable, "only {} of {} nodes are up and keeping pace",
                  receipt.holders.size(), targets.nodes.size());
    }
    receipt.id = {rpc_.env().random()};
    receipt.k = std::min<uint64_t>(receipt.k, most_k);
    receipt.segments = segments;
    for (;; part = part_from(part.end())) {
      patience == Patience::kQuick ? send<Patience::kQuick>(targets, part, receipt)
                                   : send<Patience::kThorough>(targets, part, receipt);
      if (!is_safe(receipt, targets)) break;
      receipt.bytes += part.bytes;
      if (part.end() == segments) return receipt;
    }
    spdlog::debug("writing again, since only {} nodes stored their fragments in time",
                  receipt.holders.size());
    most_k = receipt.k - 1;
    if (part.first != 0) part = part_from(0);
  }
}

double Writer::expansion(const Targets& targets, Patience patience) const {
  const Receipt receipt = plan(targets, patience);
  return static_cast<double>(receipt.holders.size()) / receipt.k;
}

Writer::Part Writer::produce_part(size_t first, size_t segments, Produce produce, size_t nodes) {
  Part part{first};
  const uint64_t enough = std::max(kLeastPartBytes, kPartBytesPerNode * nodes);
  while (part.end() < segments && part.bytes < enough) {
    part.segments.push_back(produce(part.end()));
    part.bytes += part.segments.back().size();
  }
  return part;
}

// Laggards still get their fragments, which lets them prove themselves, but k does not rely on
// them.
Receipt Writer::plan(const Targets& targets, Patience patience) const {
  Receipt receipt{.era = targets.era};
  NodeSet prompt;
  for (const Target& target : targets.nodes) {
    const bool lags = laggards_.contains(target.node);
    const size_t queued = rpc_.env().network().queued_bytes(target.node, lane_of(patience));
    if (!target.up || queued > kMaxQueuedBytes) continue;
    if (lags && queued > kMaxQueuedBytesForLaggards / targets.nodes.size()) continue;
    receipt.holders.insert(target.node);
    receipt.width = std::max(receipt.width, target.node + 1);
    if (!lags) prompt.insert(target.node);
  }
  receipt.k = choose_k(prompt, targets.configurations, patience);
  return receipt;
}

net::Route Writer::route_of_stripes() const {
  const Time now = rpc_.env().now();
  if (now < avoids_relays_until_) return net::Route::kDirect;
  return now < avoids_hubs_until_ ? net::Route::kByRelay : net::Route::kByHub;
}

template <Patience kPatience>
void Writer::send(const Targets& targets, const Part& part, Receipt& receipt) {
  const std::vector<NodeId> nodes = receipt.holders.list();
  const uint64_t coded_bytes = part.bytes * nodes.size() / receipt.k;
  if (coded_bytes > kMaxCodedPartBytes) {
    throw Error(Code::kBusy, "with so few nodes up, {} bytes would take {} to store safely",
                part.bytes, coded_bytes);
  }
  if (part.bytes / receipt.k > kMaxFragmentBytes) {
    throw Error(Code::kBusy, "a segment of {} bytes is too large to store", part.bytes);
  }
  std::vector<std::vector<Record>> records(receipt.width);
  rpc_.env().unlocked([&] {
    for (uint32_t segment = part.first; segment < part.end(); ++segment) {
      std::vector<Bytes> fragments =
          encode({receipt.k, receipt.width}, part.segments[segment - part.first], nodes);
      for (size_t i = 0; i < nodes.size(); ++i) {
        records[nodes[i]].push_back({{receipt.id, segment}, receipt.era, std::move(fragments[i])});
      }
    }
  });

  std::vector<std::pair<NodeId, Put<kPatience>>> puts;
  for (const Target& target : targets.nodes) {
    if (!receipt.holders.contains(target.node)) continue;
    puts.push_back({target.node, {target.boot, std::move(records[target.node])}});
  }
  net::Calls<Put<kPatience>> calls(rpc_);
  const net::Route route =
      kPatience == Patience::kQuick ? route_of_stripes() : net::kUsualRoute<Put<kPatience>>;
  if (targets.await_wave) {
    add_in_waves(rpc_.self(), calls, std::move(puts), (part.bytes + 1.0) / receipt.k,
                 targets.await_wave);
  } else {
    calls.add_all(std::move(puts), route);
  }
  const Duration transfer = from_seconds(static_cast<double>(coded_bytes) / kSlowestBytesPerSecond);
  receipt.holders = collect(calls, route, targets, receipt, transfer);
}

template <Patience kPatience>
NodeSet Writer::collect(net::Calls<Put<kPatience>>& calls, net::Route route, const Targets& targets,
                        const Receipt& sent, Duration transfer) {
  Env& env = rpc_.env();
  const Time start = env.now();
  Receipt synced{.k = sent.k};
  NodeSet synced_or_full;
  NodeSet awaited;
  for (const NodeId node : sent.holders.list()) {
    if (!laggards_.contains(node)) awaited.insert(node);
  }

  Time deadline = start + majority_timeout(kPatience, sent.holders.size()) + transfer;
  bool majority = false;
  bool done = false;
  while (const auto answer = calls.next(deadline)) {
    awaited.erase(answer->from);
    const bool stored = answer->reply.value_or(false);
    if (stored || (answer->error && answer->error->code() == Code::kFull))
      synced_or_full.insert(answer->from);
    if (stored) {
      synced.holders.insert(answer->from);
      laggards_.remove(answer->from);
    } else {
      laggards_.add(answer->from);
    }
    const Time now = env.now();
    if (!majority && is_majority(synced.holders, targets)) {
      majority = true;
      deadline =
          now + straggler_timeout(targets.is_bulk ? Patience::kThorough : kPatience, now - start);
      // A few busy machines of a sparse cluster are soon more than the slack, and writing a load's
      // stripe again would give them still more to do.
      if (rpc_.topology().is_sparse(targets.nodes.size())) deadline += transfer / 2;
    }
    done = majority && is_safe(synced, targets) &&
           (kPatience == Patience::kQuick || awaited.size() == 0);
    // A short grace adds spare holders, in case one restarts before the object is admitted.
    if (done) deadline = std::min(deadline, now + (now - start) / 4);
  }

  if (!done) avoids_hubs_until_ = env.now() + kOtherRouteFor;
  if (!majority && route != net::Route::kByHub) avoids_relays_until_ = avoids_hubs_until_;
  if (!majority) {
    const bool full = is_majority(synced_or_full, targets);
    throw Error(full ? Code::kFull : Code::kUnavailable, "only {} of {} nodes {}",
                synced.holders.size(), targets.nodes.size(),
                full ? "have room on their disks" : "stored their fragments in time");
  }
  if (!done) {
    for (const NodeId node : awaited.list()) laggards_.add(node);
  }
  return synced.holders;
}

}  // namespace tidecp::fragments

#include "versions/top_cache.h"

#include <numeric>

namespace tidecp::versions {
namespace {

// Up to this many workers, every node asks them all itself, which saves a hop.
constexpr size_t kDirectWorkers = 16;
constexpr size_t kCacheBytes = 16 << 20;
constexpr Patience kDelegated{200ms, 1s, kInteractive.limit + 1s};

// A few depths serve all requests, so that they share their answers.
uint32_t rounded_depth(uint32_t depth) {
  for (const uint32_t rounded : {16, 64, 256}) {
    if (depth <= rounded) return rounded;
  }
  return kMaxTop;
}

std::vector<Top> strongest(const std::vector<std::vector<Top>>& shares, size_t depth) {
  std::vector<Top> all;
  for (const std::vector<Top>& tops : shares) {
    all.resize(std::max(all.size(), tops.size()));
    for (size_t component = 0; component < tops.size(); ++component) {
      const Top& top = tops[component];
      all[component].resize(std::max(all[component].size(), top.size()));
      for (size_t mode = 0; mode < top.size(); ++mode) {
        auto& list = all[component][mode];
        list.insert(list.end(), top[mode].begin(), top[mode].end());
      }
    }
  }
  for (Top& top : all) {
    for (auto& list : top) {
      model::keep_strongest(list, depth);
      list.shrink_to_fit();
    }
  }
  return all;
}

// Whether a share that was cut off at `asked` labels may have more that belong in `merged`.
bool may_have_more(const std::vector<Top>& share, size_t asked, const std::vector<Top>& merged,
                   size_t depth) {
  for (size_t component = 0; component < share.size(); ++component) {
    for (size_t mode = 0; mode < share[component].size(); ++mode) {
      const auto& own = share[component][mode];
      const auto& best = merged[component][mode];
      if (own.size() < asked) continue;
      if (best.size() < depth || model::stronger(own.back(), best.back())) return true;
    }
  }
  return false;
}

}  // namespace

TopCache::TopCache(net::Rpc& rpc, Asker& asker) : asker_(asker) {
  rpc.serve<MergeTop>(
      [this](NodeId, MergeTop request) {
        const auto out_of_range = [](NodeId node) { return node >= kMaxNodes; };
        if (request.workers.empty() || !std::ranges::is_sorted(request.workers) ||
            request.workers.size() > kMaxNodes ||
            std::ranges::any_of(request.workers, out_of_range)) {
          throw Error(Code::kCorrupt, "the list of workers is malformed");
        }
        const Location location{request.share.version, request.share.attempt, nullptr,
                                std::make_shared<std::vector<NodeId>>(std::move(request.workers))};
        const Tops tops = once(location, request.query, false);
        return unlocked(asker_.env(), [&] { return wire::encode(*tops); });
      },
      /*tasks=*/16);
}

TopCache::Tops TopCache::get(const Location& location, TopQuery query) {
  return once(location, query, location.workers->size() > kDirectWorkers);
}

// A delegated flight has a name of its own, because it may come back to this node as a MergeTop.
TopCache::Tops TopCache::once(const Location& location, TopQuery query, bool delegate) {
  query.depth = rounded_depth(query.depth);
  const Name name{location.version, location.attempt, query, delegate};
  std::shared_ptr<Flight>& slot = flights_[name];
  const bool first = slot == nullptr;
  if (first) slot = std::make_shared<Flight>(Flight{asker_.env().make_signal()});
  const std::shared_ptr<Flight> flight = slot;
  if (first) {
    try {
      flight->tops = std::make_shared<const std::vector<Top>>(
          delegate ? have_merged(location, query) : merge(location, query));
      remember(name, *flight->tops);
    } catch (const Error& error) {
      flight->error = error;
      flights_.erase(name);
    }
    flight->landed->notify();
  }
  flight->landed->wait_until(kNever, [&] { return flight->tops || flight->error; });
  if (flight->error) throw Error(*flight->error);
  return flight->tops;
}

void TopCache::remember(const Name& name, const std::vector<Top>& tops) {
  size_t bytes = 1024;
  for (const Top& top : tops) {
    for (const auto& list : top) bytes += (list.size() + 1) * sizeof(model::Strong);
  }
  landed_.emplace_back(name, bytes);
  for (bytes_ += bytes; bytes_ > kCacheBytes && landed_.size() > 1; landed_.pop_front()) {
    bytes_ -= landed_.front().second;
    flights_.erase(landed_.front().first);
  }
}

// Rows are dealt by hash, so each worker has about an even part of the strongest. All are asked for
// a little more than that, and only those whose every label made the cut are asked in full.
std::vector<Top> TopCache::merge(const Location& location, TopQuery query) {
  const std::vector<NodeId>& workers = *location.workers;
  std::vector<std::vector<Top>> shares(workers.size());
  std::vector<Top> merged;
  const auto read = [&](const std::vector<size_t>& seats, uint32_t depth) {
    std::vector<ReadTop> requests;
    requests.reserve(seats.size());
    for (const size_t seat : seats) {
      requests.push_back({location.share_of(workers[seat]), {query.component, depth}});
    }
    const std::vector<Bytes> replies = asker_.ask(location, requests, kInteractive);
    asker_.env().unlocked([&] {
      for (size_t i = 0; i < seats.size(); ++i) {
        shares[seats[i]] = wire::decode<std::vector<Top>>(replies[i]);
      }
      merged = strongest(shares, query.depth);
    });
  };

  std::vector<size_t> seats(workers.size());
  std::iota(seats.begin(), seats.end(), 0);
  const auto part = std::min<uint32_t>(query.depth, 3 * query.depth / workers.size() + 4);
  read(seats, part);
  std::erase_if(seats, [&](size_t seat) {
    return part == query.depth || !may_have_more(shares[seat], part, merged, query.depth);
  });
  if (!seats.empty()) read(seats, query.depth);
  return merged;
}

std::vector<Top> TopCache::have_merged(const Location& location, TopQuery query) {
  const std::vector<NodeId>& workers = *location.workers;
  const uint64_t turn = hash({location.version, query.component.value_or(-1)});
  const MergeTop request{location.share_of(workers[turn % workers.size()]), query, workers};
  const Bytes reply = std::move(asker_.ask(location, std::vector{request}, kDelegated)[0]);
  return unlocked(asker_.env(), [&] { return wire::decode<std::vector<Top>>(reply); });
}

}  // namespace tidecp::versions

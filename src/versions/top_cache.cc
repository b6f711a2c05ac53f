#include "versions/top_cache.h"

#include <cmath>
#include <numeric>

namespace tidecp::versions {
namespace {

constexpr Patience kGroup{200ms, 1s, kInteractive.limit + 500ms};
constexpr Patience kMerger{400ms, 1s, kInteractive.limit + 1s};

// Up to this depth, the merger reads all components at once, which takes no more messages than one.
constexpr uint32_t kShallow = 16;

// A few depths serve all requests, so that they share their answers.
uint32_t rounded_depth(uint32_t depth) {
  for (const uint32_t rounded : {kShallow, 64U, 256U}) {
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
      factors::keep_strongest(list, depth);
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
      if (best.size() < depth || factors::stronger(own.back(), best.back())) return true;
    }
  }
  return false;
}

size_t bytes_of(const std::vector<Top>& tops) {
  size_t bytes = 0;
  for (const Top& top : tops) {
    for (const auto& list : top) bytes += (list.size() + 1) * sizeof(factors::Strong);
  }
  return bytes;
}

std::span<const Top> only(std::span<const Top> all, size_t component) {
  return component < all.size() ? all.subspan(component, 1) : all.first(0);
}

size_t group_count(const Location& location) { return std::sqrt(location.workers->size()); }

std::span<const NodeId> group_of(const Location& location, size_t group) {
  const std::vector<NodeId>& workers = *location.workers;
  const size_t groups = group_count(location);
  if (group >= groups) throw Error(Code::kCorrupt, "there is no group {}", group);
  return {workers.begin() + workers.size() * group / groups,
          workers.begin() + workers.size() * (group + 1) / groups};
}

}  // namespace

TopCache::TopCache(net::Rpc& rpc, Asker& asker) : asker_(asker), flights_(rpc.env(), bytes_of) {
  rpc.serve<MergeTop>(
      [this](NodeId, const MergeTop& request) {
        return serve(Location::named(request), request.query);
      },
      /*tasks=*/16);
  rpc.serve<MergeGroupTop>([this](NodeId, const MergeGroupTop& request) {
    const auto location = Location::named(request);
    const auto group = group_of(location, request.group);
    const Tops tops =
        flights_.get({location.version, location.attempt, request.query, request.group},
                     [&] { return merge_shares(location, group, request.query); });
    return unlocked(asker_.env(), [&] { return wire::encode(*tops); });
  });
}

// The merger's answer has a name of its own, because this node may be the merger.
TopCache::Tops TopCache::get(const Location& location, TopQuery query) {
  query.depth = rounded_depth(query.depth);
  const bool direct = !location.merger();
  // A node whose readers want several components fetches them all at once.
  if (first_asked_.first != location.version) first_asked_ = {location.version, query};
  if (!direct && query.component && query.depth == kShallow && query != first_asked_.second) {
    const Tops all = get(location, {std::nullopt, kShallow});
    const std::span one = only(*all, *query.component);
    return std::make_shared<const std::vector<Top>>(one.begin(), one.end());
  }
  return flights_.get({location.version, location.attempt, query, direct ? kAll : kAllByMerger},
                      [&] {
                        return direct ? merge_shares(location, *location.workers, query)
                                      : ask_merger(location, query);
                      });
}

std::vector<Top> TopCache::ask_merger(const Location& location, TopQuery query) {
  const MergeTop request{location.share_of(asker_.stand_in(location, *location.merger())),
                         query,
                         *location.workers,
                         {location.listed_backups()}};
  try {
    const Bytes reply = std::move(asker_.ask(location, std::vector{request}, kMerger)[0]);
    return unlocked(asker_.env(), [&] { return wire::decode<std::vector<Top>>(reply); });
  } catch (const Error&) {
    if (!asker_.is_in_vault(location)) throw;
  }
  return merge_shares(location, *location.workers, query);
}

Bytes TopCache::serve(const Location& location, TopQuery query) {
  TopQuery wider = query;
  if (query.depth <= kShallow) wider.component.reset();
  const Tops tops = flights_.get({location.version, location.attempt, wider, kAll},
                                 [&] { return merge_groups(location, wider); });
  const std::span<const Top> asked =
      wider == query ? std::span(*tops) : only(*tops, *query.component);
  return unlocked(asker_.env(), [&] { return wire::encode(asked); });
}

std::vector<Top> TopCache::merge_groups(const Location& location, TopQuery query) {
  return merge(group_count(location), query, [&](std::span<const size_t> groups, TopQuery part) {
    std::vector<MergeGroupTop> requests;
    for (const size_t group : groups) {
      const auto members = group_of(location, group);
      const NodeId merger = asker_.stand_in(location, members[members.size() / 2]);
      requests.push_back({location.share_of(merger),
                          part,
                          *location.workers,
                          static_cast<uint32_t>(group),
                          {location.listed_backups()}});
    }
    return asker_.ask(location, requests, kGroup);
  });
}

std::vector<Top> TopCache::merge_shares(const Location& location, std::span<const NodeId> owners,
                                        TopQuery query) {
  return merge(owners.size(), query, [&](std::span<const size_t> seats, TopQuery part) {
    std::vector<ReadTop> requests;
    for (const size_t seat : seats) requests.push_back({location.share_of(owners[seat]), part});
    return asker_.ask(location, requests, kInteractive);
  });
}

// Rows are dealt by hash, so each part has about an even share of the strongest. All are asked for
// a little more than that, and only those whose every label made the cut are asked in full.
std::vector<Top> TopCache::merge(size_t parts, TopQuery query, Read read) {
  std::vector<std::vector<Top>> answers(parts);
  std::vector<Top> merged;
  std::vector<size_t> asked(parts);
  const auto ask = [&](uint32_t depth) {
    const std::vector<Bytes> replies = read(asked, {query.component, depth});
    asker_.env().unlocked([&] {
      for (size_t i = 0; i < asked.size(); ++i) {
        answers[asked[i]] = wire::decode<std::vector<Top>>(replies[i]);
      }
      merged = strongest(answers, query.depth);
    });
  };

  std::iota(asked.begin(), asked.end(), 0);
  const auto some = std::min<uint32_t>(query.depth, 3 * query.depth / parts + 4);
  ask(some);
  std::erase_if(asked, [&](size_t part) {
    return some == query.depth || !may_have_more(answers[part], some, merged, query.depth);
  });
  if (!asked.empty()) ask(query.depth);
  return merged;
}

}  // namespace tidecp::versions

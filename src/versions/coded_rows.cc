#include "versions/coded_rows.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "fragments/code.h"

namespace tidecp::versions {
namespace {

// What a patch is taken to cost beyond its bytes, in its holders' memory and in time to rebuild.
constexpr uint64_t kPatchOverheadBytes = 4096;
constexpr uint64_t kFragmentOverheadBytes = 150;

constexpr Duration kAheadKept = 30s;
constexpr Duration kPoll = 50ms;
constexpr Duration kResend = 2s;

// One holder's fragment of an encoded Rows::Patch.
struct Parcel {
  uint64_t serial = 0;
  std::optional<uint64_t> base;   // Unset if the patch has all the rows.
  std::vector<uint64_t> retired;  // No later patch builds on these.
  fragments::Shape shape;
  fragments::Fragment fragment;
};

struct ReadChain {
  static constexpr net::MessageKind kKind = 100;
  static constexpr Lane kLane = Lane::kBulk;
  struct Reply {
    fragments::Shape shape;
    uint64_t serial = 0;                       // Of the last patch.
    std::vector<fragments::Fragment> patches;  // The newest comes first.
  };

  Holding share;
};

factors::Rows decode_chains(std::vector<ReadChain::Reply> chains) {
  const ReadChain::Reply& first = chains.front();
  for (const ReadChain::Reply& chain : chains) {
    if (chain.serial != first.serial || chain.patches.size() != first.patches.size() ||
        chain.shape.k != chains.size()) {
      throw Error(Code::kCorrupt, "the fragments of some rows do not belong together");
    }
  }
  factors::Rows rows;
  for (size_t patch = first.patches.size(); patch-- > 0;) {
    std::vector<fragments::Fragment> some;
    some.reserve(chains.size());
    for (ReadChain::Reply& chain : chains) some.push_back(std::move(chain.patches[patch]));
    rows = rows.patched(wire::decode<factors::Rows::Patch>(fragments::decode(first.shape, some)));
  }
  return rows;
}

}  // namespace

struct CodedRows::Link {
  Link(Parcel parcel, Chain base) : parcel(std::move(parcel)), base(std::move(base)) {}

  // A chain may be too long to be freed by recursion.
  ~Link() {
    while (base.use_count() == 1) base = Chain(std::move(base->base));
  }

  Parcel parcel;
  mutable Chain base;
};

uint32_t RowCode::fragments_needed(size_t workers, size_t tolerated) {
  if (tolerated < 2 || workers < 3) return 0;
  return std::max(workers - std::min(workers, tolerated), (workers - 1) / 2);
}

CodedRows::CodedRows(net::Rpc& rpc, Policy policy) : rpc_(rpc), env_(rpc.env()), policy_(policy) {
  rpc.serve<ReadChain>([this](NodeId, const ReadChain& request) {
    const auto found = chains_.find(request.share);
    if (found == chains_.end()) throw Error(Code::kGone, "no fragments of those rows are held");
    const Chain chain = found->second;
    ReadChain::Reply reply{chain->parcel.shape, chain->parcel.serial};
    env_.unlocked([&] {
      for (const Link* link = chain.get(); link != nullptr; link = link->base.get()) {
        reply.patches.push_back(link->parcel.fragment);
      }
    });
    return reply;
  });
}

void CodedRows::stage(Team& team, const RowCode& code, Version version, const factors::Rows& rows) {
  if (code.k == 0) return;
  SharedBase base;
  std::vector<uint64_t> retired;
  env_.locked([&] {
    base = nearest_base(code.attempt, rows);
    Stream& stream = streams_[code.attempt];
    std::erase(stream.ahead, base);
    for (const auto& [serial, sent] : stream.sent) {
      if (sent.expired()) retired.push_back(serial);
    }
    for (const uint64_t serial : retired) stream.sent.erase(serial);
  });
  const SharedBase staged = deal(team, code, version, rows, base.get(), std::move(retired));
  env_.locked([&] {
    Stream& stream = streams_[code.attempt];
    stream.sent[staged->serial] = stream.staged = staged;
  });
}

void CodedRows::send_ahead(Team& team, const RowCode& code, const factors::Rows& rows) {
  if (code.k == 0) return;
  const SharedBase base = locked(env_, [&] { return nearest_base(code.attempt, rows); });
  const SharedBase ahead = deal(team, code, std::nullopt, rows, base.get(), {});
  // The rounds have another team, and must not build on these rows before all have them.
  team.agree(team.gather(true).size());
  env_.locked([&] {
    Stream& stream = streams_[code.attempt];
    stream.sent[ahead->serial] = stream.ahead.emplace_back(ahead);
  });
}

CodedRows::SharedBase CodedRows::nearest_base(uint64_t attempt, const factors::Rows& rows) {
  const auto distance = [&](const SharedBase& base) {
    return rows.records_beyond(base ? base->rows : factors::Rows());
  };
  const Stream& stream = streams_[attempt];
  SharedBase nearest = stream.staged;
  for (const SharedBase& ahead : stream.ahead) {
    if (distance(ahead) < distance(nearest)) nearest = ahead;
  }
  return nearest;
}

CodedRows::SharedBase CodedRows::deal(Team& team, const RowCode& code,
                                      std::optional<Version> version, const factors::Rows& rows,
                                      const Base* base, std::vector<uint64_t> retired) {
  const double most_growth = version ? policy_.most_growth_in_round : policy_.most_growth_in_job;
  auto patch = rows.patch_from(base != nullptr ? base->rows : factors::Rows());
  if (base != nullptr &&
      (2 * patch.rows.bytes() > rows.bytes() ||
       base->patch_bytes > most_growth * base->first_bytes + policy_.least_chain_bytes)) {
    base = nullptr;
    patch = rows.patch_from({});
  }
  Bytes bytes = wire::encode(std::exchange(patch, {}));
  Base next{.serial = locked(env_, [this] { return ++last_serial_; }),
            .rows = rows,
            .first_bytes = bytes.size() + kPatchOverheadBytes + code.k * kFragmentOverheadBytes};
  Parcel parcel{.serial = next.serial,
                .retired = std::move(retired),
                .shape = {code.k, static_cast<uint32_t>(code.holders.size())}};
  if (base != nullptr) {
    parcel.base = base->serial;
    next.patch_bytes = base->patch_bytes + std::exchange(next.first_bytes, base->first_bytes);
  }

  std::vector<Bytes> outgoing(team.size());
  if (!code.holders.empty()) {
    std::vector<Bytes> coded =
        fragments::encode(parcel.shape, std::exchange(bytes, {}), first_nodes(code.holders.size()));
    for (uint32_t i = 0; i < coded.size(); ++i) {
      parcel.fragment = {i, std::exchange(coded[i], {})};
      outgoing[team.seat_of(code.holders[i])] = wire::encode(parcel);
    }
  }
  receive(team, code.attempt, version, team.exchange(std::move(outgoing)));
  next.sent_at = env_.now();
  return std::make_shared<const Base>(std::move(next));
}

void CodedRows::receive(const Team& team, uint64_t attempt, std::optional<Version> version,
                        std::vector<Bytes> incoming) {
  std::vector<std::pair<NodeId, Parcel>> parcels;
  for (size_t seat = 0; seat < incoming.size(); ++seat) {
    if (incoming[seat].empty()) continue;
    parcels.emplace_back(team.members()[seat],
                         wire::decode<Parcel>(std::exchange(incoming[seat], {})));
  }
  env_.locked([&] {
    if (attempt < current_attempt_) return;
    auto& received = streams_[attempt].received;
    for (auto& [owner, parcel] : parcels) {
      const auto base = received.find({owner, parcel.base.value_or(0)});
      if (parcel.base && base == received.end()) {
        throw Error(Code::kCorrupt, "node {} sent a patch on rows that it never sent", owner);
      }
      const auto chain = std::make_shared<const Link>(
          std::move(parcel), base == received.end() ? nullptr : base->second);
      for (const uint64_t serial : chain->parcel.retired) received.erase({owner, serial});
      received[{owner, chain->parcel.serial}] = chain;
      if (version) chains_[{*version, attempt, owner}] = chain;
    }
  });
}

std::optional<factors::Rows> CodedRows::rebuild(const Location& location, NodeId owner,
                                                Time deadline,
                                                absl::FunctionRef<bool(NodeId)> is_away) {
  const ReadChain request{location.share_of(owner)};
  std::set<NodeId> awaited(location.workers->begin(), location.workers->end());
  awaited.erase(owner);
  awaited.erase(location.backup_of(owner).value_or(owner));
  std::vector<ReadChain::Reply> chains;
  net::Calls<ReadChain> calls(rpc_);
  size_t needed =
      std::max<size_t>(1, RowCode::fragments_needed(location.workers->size(), kMaxNodes));
  for (std::optional<Time> asked_at; chains.size() < needed;) {
    if (chains.size() + awaited.size() < needed) return std::nullopt;
    const size_t hoped_for = awaited.size() - std::ranges::count_if(awaited, is_away);
    const bool is_hopeless =
        chains.size() + hoped_for < needed && asked_at && env_.now() > *asked_at + kPoll;
    if (is_hopeless || env_.now() >= deadline || (location.is_unwanted && location.is_unwanted())) {
      throw Error(Code::kUnavailable, "too few holders of node {}'s rows of version {} answered",
                  owner, location.version);
    }
    if (!asked_at || env_.now() > *asked_at + kResend) {
      // The relays may be down too.
      const auto route = asked_at ? net::Route::kDirect : net::Route::kByRelay;
      for (const NodeId node : awaited) calls.add(node, request, route);
      asked_at = env_.now();
    }
    auto answer = calls.next(env_.now() + kPoll);
    if (!answer || (answer->error && answer->error->code() == Code::kBusy)) continue;
    if (awaited.erase(answer->from) > 0 && answer->reply) {
      needed = chains.emplace_back(*std::move(answer->reply)).shape.k;
    }
  }
  spdlog::debug("rebuilding the rows of node {} from their fragments", owner);
  return unlocked(env_, [&] { return decode_chains(std::move(chains)); });
}

void CodedRows::keep_only(uint64_t current, absl::FunctionRef<bool(Version, uint64_t)> wanted) {
  current_attempt_ = current;
  streams_.erase(streams_.begin(), streams_.lower_bound(current));
  for (Stream& stream : std::views::values(streams_)) {
    std::erase_if(stream.ahead,
                  [&](const SharedBase& one) { return env_.now() > one->sent_at + kAheadKept; });
  }
  std::erase_if(chains_,
                [&](const auto& one) { return !wanted(one.first.version, one.first.attempt); });
}

}  // namespace tidecp::versions

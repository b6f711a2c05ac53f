#include "versions/coded_rows.h"

#include <absl/cleanup/cleanup.h>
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
  bool follows_attempt = false;  // The base is of an earlier one, so a new holder lacks it.
};

struct ReadChain {
  static constexpr net::MessageKind kKind = 100;
  static constexpr Lane kLane = Lane::kBulk;
  using Reply = std::vector<Parcel>;  // The newest comes first.

  Holding share;
};

// The fragments that some holders have sent of one share's chain.
class Gathered {
 public:
  explicit Gathered(size_t usual_k) : usual_k_(usual_k) {}

  void add(ReadChain::Reply chain) {
    if (chain.empty() || chain.front().serial != newest_.value_or(chain.front().serial)) {
      throw Error(Code::kCorrupt, "the fragments of some rows do not belong together");
    }
    newest_ = chain.front().serial;
    for (Parcel& parcel : chain) {
      Patch& patch = patches_.try_emplace(parcel.serial, parcel.base, parcel.shape).first->second;
      if (patch.fragments.size() < patch.shape.k)
        patch.fragments.push_back(std::move(parcel.fragment));
    }
  }

  // At least so many more holders must answer.
  size_t lacking() const {
    if (patches_.empty()) return usual_k_;
    size_t most = patches_.begin()->second.base ? 1 : 0;
    for (const Patch& patch : std::views::values(patches_)) {
      most = std::max(most, patch.shape.k - patch.fragments.size());
    }
    return most;
  }

  factors::Rows decode() {
    factors::Rows rows;
    std::optional<uint64_t> last;
    for (auto& [serial, patch] : patches_) {
      if (patch.base != std::exchange(last, serial))
        throw Error(Code::kCorrupt, "the patches of some rows make no chain");
      const auto fragments = std::exchange(patch.fragments, {});
      rows = rows.patched(
          wire::decode<factors::Rows::Patch>(fragments::decode(patch.shape, fragments)));
    }
    return rows;
  }

 private:
  struct Patch {
    std::optional<uint64_t> base;
    fragments::Shape shape;
    std::vector<fragments::Fragment> fragments;
  };

  const size_t usual_k_;
  std::optional<uint64_t> newest_;
  std::map<uint64_t, Patch> patches_;  // By serial, so the oldest comes first.
};

}  // namespace

struct CodedRows::Link {
  Link(Parcel parcel, Chain base) : parcel(std::move(parcel)), base(std::move(base)) {}

  // A chain may be too long to be freed by recursion.
  ~Link() {
    while (base.use_count() == 1) base = Chain(std::move(base->base));
  }

  ReadChain::Reply parcels() const {
    ReadChain::Reply all;
    for (const Link* link = this; link != nullptr; link = link->base.get())
      all.push_back(link->parcel);
    return all;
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
    return unlocked(env_, [&] { return chain->parcels(); });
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
    ++stagings_;
  });
  const absl::Cleanup end = [this] {
    env_.locked([this] {
      --stagings_;
      has_staged_->notify();
    });
  };
  const SharedBase staged = deal(team, code, version, rows, base.get(), std::move(retired));
  env_.locked([&] {
    Stream& stream = streams_[code.attempt];
    stream.sent[staged->serial] = stream.staged = staged;
    (staged_[{version, code.attempt, rpc_.self()}] = *staged).rows = {};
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

void CodedRows::resume(const RowCode& code, size_t workers, const Holding& own,
                       const std::optional<factors::Rows>& rows,
                       const fragments::NodeSet& survivors) {
  if (code.k == 0) return;
  Stream& stream = streams_[code.attempt];
  for (const NodeId owner : survivors.list()) {
    const auto held = chains_.find({own.version, own.attempt, owner});
    if (held != chains_.end()) stream.received[{owner, held->second->parcel.serial}] = held->second;
  }
  const auto staged = staged_.find(own);
  if (staged == staged_.end()) return;
  Base base = staged->second;
  stream.sent[base.serial] = {};  // Unless it is used, the first patch retires it.
  // The owner and its backup are two of that minority.
  const size_t spare = std::max<size_t>(largest_minority(workers), 2) - 2;
  std::vector<RowCode> codes = *base.codes;
  for (RowCode& old : codes) {
    std::erase_if(old.holders, [&](NodeId node) {
      return !survivors.contains(node) || !std::ranges::binary_search(code.holders, node);
    });
    if (!rows || old.holders.size() < old.k + spare) return;
  }
  spdlog::debug("its coded rows build on those of version {}", own.version);
  base.rows = rows.value_or(factors::Rows());
  base.codes = std::make_shared<const std::vector<RowCode>>(std::move(codes));
  stream.sent[base.serial] = stream.staged = std::make_shared<const Base>(base);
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
    parcel.follows_attempt = base->codes->back().attempt != code.attempt;
    next.codes = base->codes;
  }
  if (base == nullptr || parcel.follows_attempt) {
    std::vector<RowCode> codes = next.codes ? *next.codes : std::vector<RowCode>();
    codes.push_back(code);
    next.codes = std::make_shared<const std::vector<RowCode>>(std::move(codes));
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
  const auto has_base = [&](const std::pair<NodeId, Parcel>& it) {
    const auto stream = streams_.find(attempt);
    return !it.second.base || (stream != streams_.end() &&
                               stream->second.received.contains({it.first, *it.second.base}));
  };
  env_.locked([&] {
    // A job's patch may build on rows that its owner has staged, and that are still on their way.
    has_staged_->wait_until(kNever, [&] {
      return version || stagings_ == 0 || std::ranges::all_of(parcels, has_base);
    });
    if (attempt < current_attempt_) return;
    auto& received = streams_[attempt].received;
    for (auto& [owner, parcel] : parcels) {
      const auto base = received.find({owner, parcel.base.value_or(0)});
      if (parcel.base && !parcel.follows_attempt && base == received.end()) {
        throw Error(Code::kCorrupt, "node {} sent a patch on rows that it never sent", owner);
      }
      const auto chain = std::make_shared<const Link>(
          std::move(parcel), base == received.end() ? nullptr : base->second);
      for (const uint64_t serial : chain->parcel.retired) received.erase({owner, serial});
      received[{owner, chain->parcel.serial}] = chain;
      if (version) chains_[{*version, attempt, owner}] = chain;
    }
    // An owner that sends nothing has this node for its backup, and needs no chain from before.
    std::erase_if(received, [&](const auto& it) {
      return !std::ranges::binary_search(parcels, it.first.first, {},
                                         [](const auto& from) { return from.first; });
    });
  });
}

std::optional<factors::Rows> CodedRows::rebuild(const Location& location, NodeId owner,
                                                Time deadline,
                                                absl::FunctionRef<bool(NodeId)> is_away) {
  const ReadChain request{location.share_of(owner)};
  std::set<NodeId> awaited(location.workers->begin(), location.workers->end());
  awaited.erase(owner);
  awaited.erase(location.backup_of(owner).value_or(owner));
  const bool is_sparse = rpc_.topology().is_sparse(location.workers->size());
  net::Calls<ReadChain> calls(rpc_);
  Gathered gathered(
      std::max<size_t>(1, RowCode::fragments_needed(location.workers->size(), kMaxNodes)));
  for (std::optional<Time> asked_at; gathered.lacking() > 0;) {
    if (awaited.size() < gathered.lacking()) return std::nullopt;
    const size_t hoped_for = awaited.size() - std::ranges::count_if(awaited, is_away);
    const bool is_hopeless =
        hoped_for < gathered.lacking() && asked_at && env_.now() > *asked_at + kPoll;
    if (is_hopeless || env_.now() >= deadline || (location.is_unwanted && location.is_unwanted())) {
      throw Error(Code::kUnavailable, "too few holders of node {}'s rows of version {} answered",
                  owner, location.version);
    }
    // With no call outstanding, those that were busy or passed over are all that is left.
    if (asked_at && calls.outstanding() == 0) env_.sleep(kPoll);
    if (calls.outstanding() == 0 || env_.now() > asked_at.value_or(Time()) + kResend) {
      // The relays may be down too. But in a sparse cluster it is quicker to wait for new ones than
      // to dial every holder.
      const auto route = asked_at && !is_sparse ? net::Route::kDirect : net::Route::kByRelay;
      const bool asks_all = !is_sparse || hoped_for < gathered.lacking();
      rpc_.router().together([&] {
        for (const NodeId node : awaited) {
          if (asks_all || !is_away(node)) calls.add(node, request, route);
        }
      });
      asked_at = env_.now();
    }
    auto answer = calls.next(env_.now() + kPoll);
    if (!answer || (answer->error && answer->error->code() == Code::kBusy)) continue;
    if (awaited.erase(answer->from) > 0 && answer->reply) {
      gathered.add(*std::move(answer->reply));
    }
  }
  spdlog::debug("rebuilding the rows of node {} from their fragments", owner);
  return unlocked(env_, [&] { return gathered.decode(); });
}

std::map<NodeId, factors::Rows> CodedRows::rebuild_in_team(Team& team, const Location& location,
                                                           const std::map<NodeId, size_t>& seats) {
  std::map<NodeId, Chain> held;
  env_.locked([&] {
    for (const NodeId owner : std::views::keys(seats)) {
      const auto found = chains_.find(location.share_of(owner));
      if (found != chains_.end()) held[owner] = found->second;
    }
  });
  std::vector<Bytes> outgoing(team.size());
  for (const auto& [owner, chain] : held)
    outgoing[seats.at(owner)] += wire::encode(std::pair(owner, chain->parcels()));

  std::map<NodeId, std::vector<ReadChain::Reply>> received;
  for (Bytes& part : team.exchange(std::move(outgoing))) {
    const Bytes bytes = std::move(part);
    for (wire::Reader reader(bytes); !reader.rest().empty();) {
      auto [owner, chain] = reader.get<std::pair<NodeId, ReadChain::Reply>>();
      received[owner].push_back(std::move(chain));
    }
  }
  std::map<NodeId, factors::Rows> rebuilt;
  for (auto& [owner, chains] : received) {
    try {
      Gathered gathered(1);
      for (ReadChain::Reply& chain : chains) gathered.add(std::move(chain));
      if (gathered.lacking() > 0) continue;
      spdlog::debug("rebuilding the rows of node {} from their fragments, for all heirs", owner);
      rebuilt[owner] = gathered.decode();
    } catch (const Error& error) {
      spdlog::warn("could not rebuild the rows of node {}: {}", owner, error.what());
    }
  }
  return rebuilt;
}

void CodedRows::keep_only(uint64_t current, absl::FunctionRef<bool(Version, uint64_t)> wanted) {
  current_attempt_ = current;
  streams_.erase(streams_.begin(), streams_.lower_bound(current));
  for (Stream& stream : std::views::values(streams_)) {
    std::erase_if(stream.ahead,
                  [&](const SharedBase& one) { return env_.now() > one->sent_at + kAheadKept; });
  }
  const auto is_unwanted = [&](const auto& one) {
    return !wanted(one.first.version, one.first.attempt);
  };
  std::erase_if(chains_, is_unwanted);
  std::erase_if(staged_, is_unwanted);
}

}  // namespace tidecp::versions

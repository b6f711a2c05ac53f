#include "node/cell_reads.h"

#include <ranges>

#include "flows/unsure.h"

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

constexpr Duration kPatience = 10s;
constexpr Duration kTick = 50ms;

std::map<NodeId, std::vector<Range>> owners_of(const partition::Placement& placement,
                                               std::span<const Key> sources) {
  std::map<NodeId, std::vector<Range>> owners;
  for (const Key source : sources) {
    for (auto [tile, end] = placement.tiles_in(slice_of(source)); tile < end; ++tile) {
      owners[placement.owner(tile)].push_back(overlap(placement.range(tile), slice_of(source)));
    }
  }
  return owners;
}

// What the owners have found. The plain and the unsure cell of one port are each other's *twin*.
class CellMerger {
 public:
  CellMerger(size_t limit, bool is_page, bool is_flows)
      : limit_(limit), is_page_(is_page), is_flows_(is_flows) {}

  void add(std::span<const AskCells::Reply> replies) {
    for (const AskCells::Reply& reply : replies) {
      for (const auto& [keys, count] : reply.cells) by_kind_[is_unsure(keys)][keys] = count;
    }
  }

  // Cuts each kind to the limit. Returns the twins of the rest that may be stored but were too
  // small to be found, ascending. A page in the order of keys lacks none, since twins have one
  // place in it.
  std::vector<std::vector<Key>> choose() {
    const std::array is_cut{by_kind_[0].size() >= limit_, by_kind_[1].size() >= limit_};
    std::set<std::vector<Key>> lacking;
    for (const bool kind : {false, true}) {
      std::vector<std::pair<std::vector<Key>, double>> cells(by_kind_[kind].begin(),
                                                             by_kind_[kind].end());
      if (!is_page_)
        std::ranges::stable_sort(cells, std::greater(),
                                 [](auto& it) { return std::abs(it.second); });
      for (const auto& [keys, count] : cells | std::views::take(limit_)) {
        chosen_.insert(with_port(keys, flows::plain_port));
        if (!is_flows_ || is_page_ || !is_cut[!kind]) continue;
        std::vector<Key> twin = with_port(keys, kind ? flows::plain_port : flows::unsure_port);
        if (!by_kind_[!kind].contains(twin)) lacking.insert(std::move(twin));
      }
    }
    return {lacking.begin(), lacking.end()};
  }

  std::vector<serve::Cell> finish() {
    std::vector<serve::Cell> cells;
    cells.reserve(chosen_.size());
    for (const std::vector<Key>& keys : chosen_) {
      cells.push_back({keys, by_kind_[0][keys], by_kind_[1][with_port(keys, flows::unsure_port)]});
    }
    const auto size = [](const serve::Cell& it) {
      return std::pair(std::abs(it.count), it.unsure);
    };
    if (!is_page_) std::ranges::stable_sort(cells, std::greater(), size);
    if (is_page_ && cells.size() > limit_) cells.resize(limit_);
    return cells;
  }

 private:
  bool is_unsure(std::span<const Key> keys) const {
    return is_flows_ && flows::is_unsure(keys[flows::kPort]);
  }

  std::vector<Key> with_port(std::vector<Key> keys, Key (*change)(Key)) const {
    if (is_flows_) keys[flows::kPort] = change(keys[flows::kPort]);
    return keys;
  }

  const size_t limit_;
  const bool is_page_;
  const bool is_flows_;
  // The plain cells, then the unsure ones. They are maps, as a tile that is moving may answer
  // twice.
  std::array<std::map<std::vector<Key>, double>, 2> by_kind_;
  std::set<std::vector<Key>> chosen_;  // Under plain ports.
};

}  // namespace

// Returns nothing if some of the cells have moved meanwhile.
template <class Request>
CellReads::Replies<Request> CellReads::ask_owners(std::span<const Key> sources, Request request,
                                                  Time deadline) const {
  Env& env = site_.rpc.env();
  const ledger::State& state = site_.ledger.state();
  auto awaited = owners_of(*state.latest()->placement, sources);
  net::Calls<Request> calls(site_.rpc);
  for (const auto& [owner, ranges] : awaited) {
    if constexpr (std::is_same_v<Request, AskCells>) request.ranges = ranges;
    calls.add(owner, request);
  }
  const auto have_moved = [&] {
    return std::ranges::any_of(awaited, [&](const auto& owner) {
      return !owns(*state.latest()->placement, owner.first, owner.second);
    });
  };

  std::vector<typename Request::Reply> replies;
  while (!awaited.empty()) {
    auto reply = calls.next(std::min(deadline, env.now() + kTick));
    if (reply && reply->reply) {
      replies.push_back(std::move(*reply->reply));
      awaited.erase(reply->from);
      continue;
    }
    if (reply) site_.ledger.confirm();  // The owner may know of a move that this node does not.
    if (env.now() < deadline && have_moved()) return std::nullopt;
    if (reply) throw Error(*reply->error);
    if (env.now() >= deadline) {
      site_.rpc.doubt(awaited.begin()->first);
      throw Error(Code::kUnavailable, "a node that holds these cells did not answer");
    }
  }
  return replies;
}

// Each owner keeps all versions from its own latest on, so all of them will have the highest of
// those, however fast versions come.
void CellReads::hold(AskCells& ask, Time deadline) const {
  const HoldCells request{site_.rpc.env().random() | 1, ask.version};
  const auto versions = ask_owners(ask.among.at(0), request, deadline);
  if (!versions) return;
  ask.hold = {request.hold};
  ask.version = std::ranges::max(*versions);
}

// An owner that names no version had the least that was asked for, if no later one is out yet.
std::optional<Version> CellReads::common_version(std::span<const AskCells::Reply> replies,
                                                 Version least) const {
  std::set<Version> versions;
  for (const AskCells::Reply& reply : replies) versions.insert(reply.version.value);
  if (versions.contains(0)) {
    site_.ledger.confirm();
    return site_.ledger.state().latest_version() == least ? std::optional(least) : std::nullopt;
  }
  if (versions.size() > 1) return std::nullopt;
  return versions.empty() ? least : *versions.begin();
}

// Nothing if the cells have moved, or the owners were not at one version.
std::optional<Version> CellReads::read(const AskCells& ask, Time deadline,
                                       std::vector<AskCells::Reply>& replies) const {
  Replies<AskCells> answered = ask_owners(ask.among.at(0), ask, deadline);
  if (!answered) return std::nullopt;
  replies = *std::move(answered);
  return common_version(replies, ask.version);
}

// The owners are nearly always at one version, so only a second try takes holds. A request ends its
// hold, so the one for twins, which may lie with other owners, has its own.
CellReads::Found CellReads::find(const std::vector<std::vector<Key>>& among, size_t limit,
                                 const std::optional<std::vector<Key>>& after) const {
  Env& env = site_.rpc.env();
  const ledger::State& state = site_.ledger.state();
  const Time deadline = env.now() + kPatience;
  std::vector<AskCells::Reply> replies;
  for (bool is_retry = false, had_twins = false; env.now() < deadline; is_retry = true) {
    AskCells ask{.among = among, .limit = limit, .after = after, .version = state.latest_version()};
    AskCells twins = ask;
    if (had_twins) hold(twins, deadline);
    ask.version = twins.version;
    if (is_retry) hold(ask, deadline);
    const std::optional<Version> version = read(ask, deadline, replies);
    if (!version) continue;
    CellMerger merger(limit, after.has_value(), state.founding.settings->schema.is_flows());
    merger.add(replies);
    twins.only = {merger.choose()};
    if (!twins.only.value.empty()) {
      had_twins = true;
      twins.version = *version;
      if (read(twins, deadline, replies) != version) continue;
      merger.add(replies);
    }
    site_.ledger.wait_until(deadline, [&] { return state.latest_version() >= *version; });
    if (state.versions.retained.contains(*version)) return {*version, merger.finish()};
  }
  throw Error(Code::kUnavailable, "these cells could not be read at one version in time");
}

}  // namespace tidecp::node

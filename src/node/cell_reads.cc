#include "node/cell_reads.h"

namespace tidecp::node {
namespace {

constexpr Duration kPatience = 10s;
constexpr Duration kPeerPatience = 3s;
constexpr Duration kTick = 50ms;

bool owns(const partition::Placement& placement, NodeId node, std::span<const Range> ranges) {
  for (const Range range : ranges) {
    for (auto [tile, end] = placement.tiles_in(range); tile < end; ++tile) {
      if (placement.owner(tile) != node) return false;
    }
  }
  return true;
}

}  // namespace

struct CellReads::Ask {
  static constexpr net::MessageKind kKind = 71;
  static constexpr Lane kLane = Lane::kBulk;
  using Reply = std::vector<tensor::CellStore::Found>;
  std::vector<std::vector<Key>> among;
  size_t limit = 0;
  std::optional<std::vector<Key>> after;
  std::vector<Range> ranges;  // Those that the asker counts on this node for.
  Version version = 0;        // The cells must be of this version or a later one.
};

CellReads::CellReads(const engine::Site& site, const engine::Worker& worker)
    : site_(site), worker_(worker) {
  site.rpc.serve<Ask>([this](NodeId, const Ask& ask) { return answer(ask); });
}

// A worker may drop its share of a version just before its ledger hears of the next.
std::vector<tensor::CellStore::Found> CellReads::answer(const Ask& ask) const {
  Env& env = site_.rpc.env();
  const NodeId self = site_.rpc.self();
  const ledger::State& state = site_.ledger.state();
  const auto is_current = [&] { return state.latest() && state.latest_version() >= ask.version; };
  if (!site_.ledger.wait_until(env.now() + kPeerPatience, is_current)) {
    throw Error(Code::kUnavailable, "node {} has not heard of version {} yet", self, ask.version);
  }
  const auto have_moved = [&] { return !owns(*state.latest()->placement, self, ask.ranges); };
  const auto has_all = [&] {
    const auto share = worker_.published_share();
    const auto is_absent = [&](Range range) { return share->arrears->meets(range); };
    return share && (!share->arrears || std::ranges::none_of(ask.ranges, is_absent));
  };
  if (!site_.ledger.wait_until(env.now() + kPeerPatience,
                               [&] { return have_moved() || has_all(); })) {
    throw Error(Code::kUnavailable, "node {} is still rebuilding these cells", self);
  }
  const auto share = worker_.published_share();
  if (!share || !owns(*share->placement, self, ask.ranges)) {
    throw Error(Code::kUnavailable, "these cells have just moved to another node");
  }
  return unlocked(env, [&] { return share->store.find(ask.among, ask.limit, ask.after); });
}

// Returns nothing if some of the cells have moved meanwhile.
std::optional<CellReads::Counts> CellReads::ask_owners(Ask ask, Time deadline) const {
  Env& env = site_.rpc.env();
  const ledger::State& state = site_.ledger.state();
  const partition::Placement& placement = *state.latest()->placement;
  std::map<NodeId, std::vector<Range>> awaited;
  for (const Key key : ask.among.at(0)) {
    const Position first = row_position(0, key);
    for (auto [tile, end] = placement.tiles_in({first, first | ~kSliceMask}); tile < end; ++tile) {
      awaited[placement.owner(tile)].push_back(overlap(placement.range(tile), slice_of(key)));
    }
  }
  ask.version = state.latest_version();
  net::Calls<Ask> calls(site_.rpc);
  for (const auto& [owner, ranges] : awaited) {
    ask.ranges = ranges;
    calls.add(owner, ask);
  }
  const auto have_moved = [&] {
    return std::ranges::any_of(awaited, [&](const auto& owner) {
      return !owns(*state.latest()->placement, owner.first, owner.second);
    });
  };

  Counts counts;  // A tile that is moving may answer twice.
  while (!awaited.empty()) {
    const auto reply = calls.next(std::min(deadline, env.now() + kTick));
    if (reply && reply->reply) {
      for (const auto& found : *reply->reply) counts[found.keys] = found.count;
      awaited.erase(reply->from);
      continue;
    }
    if (reply) site_.ledger.confirm();  // The owner may know of a move that this node does not.
    if (env.now() < deadline && have_moved()) return std::nullopt;
    if (reply) throw Error(*reply->error);
    if (env.now() >= deadline) {
      throw Error(Code::kUnavailable, "a node that holds these cells did not answer");
    }
  }
  return counts;
}

std::vector<serve::Cell> CellReads::find(const std::vector<std::vector<Key>>& among, size_t limit,
                                         const std::optional<std::vector<Key>>& after) const {
  const Time deadline = site_.rpc.env().now() + kPatience;
  std::optional<Counts> counts;
  while (!counts) counts = ask_owners({among, limit, after}, deadline);
  std::vector<serve::Cell> cells;
  cells.reserve(counts->size());
  for (const auto& [keys, count] : *counts) cells.push_back({keys, count});
  const auto size = [](const serve::Cell& cell) { return std::abs(cell.count); };
  if (!after) std::ranges::stable_sort(cells, std::greater(), size);
  if (cells.size() > limit) cells.resize(limit);
  return cells;
}

}  // namespace tidecp::node

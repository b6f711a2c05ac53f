#include "node/cell_reads.h"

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

std::vector<serve::Cell> merge(std::span<const AskCells::Reply> replies, const AskCells& ask) {
  std::map<std::vector<Key>, double> counts;  // A tile that is moving may answer twice.
  for (const AskCells::Reply& reply : replies) {
    for (const auto& found : reply.cells) counts[found.keys] = found.count;
  }
  std::vector<serve::Cell> cells;
  cells.reserve(counts.size());
  for (const auto& [keys, count] : counts) cells.push_back({keys, count});
  const auto size = [](const serve::Cell& cell) { return std::abs(cell.count); };
  if (!ask.after) std::ranges::stable_sort(cells, std::greater(), size);
  if (cells.size() > ask.limit) cells.resize(ask.limit);
  return cells;
}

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

// The owners are nearly always at one version, so only a second try takes a hold.
CellReads::Found CellReads::find(const std::vector<std::vector<Key>>& among, size_t limit,
                                 const std::optional<std::vector<Key>>& after) const {
  Env& env = site_.rpc.env();
  const ledger::State& state = site_.ledger.state();
  const Time deadline = env.now() + kPatience;
  for (bool have_differed = false; env.now() < deadline;) {
    AskCells ask{.among = among, .limit = limit, .after = after, .version = state.latest_version()};
    if (have_differed && state.roster.protocol() >= kLevel6) hold(ask, deadline);
    const auto replies = ask_owners(among.at(0), ask, deadline);
    if (!replies) continue;
    const std::optional<Version> version = common_version(*replies, ask.version);
    have_differed = !version;
    if (!version) continue;
    site_.ledger.wait_until(deadline, [&] { return state.latest_version() >= *version; });
    if (state.versions.retained.contains(*version)) return {*version, merge(*replies, ask)};
  }
  throw Error(Code::kUnavailable, "these cells could not be read at one version in time");
}

}  // namespace tidecp::node

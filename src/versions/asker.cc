#include "versions/asker.h"

namespace tidecp::versions {
namespace {

constexpr Duration kDoubt = 5s;
constexpr int kMostRebuildersAsked = 8;

// Has a node bring a share back from its coded copy, for one that lacks the memory to.
struct Rebuild {
  static constexpr net::MessageKind kKind = 99;
  static constexpr Lane kLane = Lane::kRead;
  using Reply = std::optional<bool>;  // Whether it holds the share now. Unset if it may not try.
  Holding share;
  std::vector<NodeId> workers;
  wire::Added<std::vector<NodeId>> backups;
};

}  // namespace

Asker::Asker(net::Rpc& rpc, Holder& holder) : rpc_(rpc), holder_(holder) {
  rpc.serve<Rebuild>([this](NodeId, const Rebuild& request) -> Rebuild::Reply {
    if (!holder_.may_rebuild()) return std::nullopt;
    const Location location = Location::named(request);
    const Time now = env().now();
    return holder_.rebuild(location, request.share.owner, now + kBulk.limit,
                           [&](NodeId node) { return is_away(location, node, now); });
  });
}

std::optional<NodeId> Asker::rebuild_elsewhere(const Location& location, const Holding& share,
                                               Time since, Time limit) {
  const bool is_shared = shares_rebuilding(location);
  if (!is_shared && !holder_.needs_rebuilder()) return std::nullopt;
  const Rebuild request{share, *location.workers, {location.listed_backups()}};
  std::vector<NodeId> others = *location.workers;
  std::erase_if(others, [&](NodeId node) {
    return node == rpc_.self() || node == share.owner || node == location.backup_of(share.owner) ||
           is_away(location, node, since);
  });
  // Each share goes to another worker. One that is silent may be down too, so the next is asked.
  // Nodes that are lost together are often neighbours, and would all have the same successor.
  const std::vector<NodeId>& workers = *location.workers;
  const NodeId first = is_shared ? workers[mix(share.owner) % workers.size()] : share.owner;
  const Duration turn = is_shared ? kBulk.resend : kInteractive.resend;
  std::ranges::rotate(others, std::ranges::lower_bound(others, first));
  others.resize(std::min<size_t>(others.size(), kMostRebuildersAsked));
  net::Calls<Rebuild> calls(rpc_);
  size_t declined = 0;
  for (auto next = others.begin(); env().now() < limit;) {
    if (next != others.end()) calls.add(*next++, request);
    if (calls.outstanding() == 0) break;
    const auto answer = calls.next(std::min(limit, env().now() + turn));
    if (!answer || !answer->reply) continue;
    if (const Rebuild::Reply holds = *answer->reply)
      return *holds ? std::optional(answer->from) : std::nullopt;
    ++declined;
  }
  // Without a verdict the rows may still be there, so the reader must not be told that they are
  // gone.
  if (declined < others.size())
    throw Error(Code::kUnavailable, "node {}'s rows could not be rebuilt just now", share.owner);
  const auto away = [&](NodeId node) { return is_away(location, node, since); };
  return holder_.rebuild(location, share.owner, limit, away) ? std::optional(rpc_.self())
                                                             : std::nullopt;
}

// The rows are gone only if both say so.
bool Asker::Holders::note_refusal(NodeId node, const Error& error) {
  if (std::erase(nodes, node) == 0) return false;
  if (!refusal || refusal->code() == Code::kGone) refusal = error;
  return true;
}

Asker::Holders Asker::holders_of(const Location& location, NodeId owner) const {
  const std::optional<NodeId> backup = location.backup_of(owner);
  if (!backup) return {{owner}};
  if (in_doubt(owner) && !in_doubt(*backup)) return {{*backup, owner}};
  return {{owner, *backup}};
}

bool Asker::is_away(const Location& location, NodeId node, Time since) const {
  const auto& is_down =
      is_in_vault(location) || !location.is_away ? holder_.vault().is_away : location.is_away;
  return is_unreachable(node) || (is_down && is_down(node) && rpc_.last_heard(node) < since);
}

bool Asker::are_away(const Location& location, const Holders& holders, Time since) const {
  return std::ranges::all_of(holders.nodes,
                             [&](NodeId node) { return is_away(location, node, since); });
}

NodeId Asker::stand_in(const Location& location, NodeId usual) const {
  const std::vector<NodeId>& workers = *location.workers;
  const size_t first = std::ranges::lower_bound(workers, usual) - workers.begin();
  for (size_t turn = first; turn < first + workers.size(); ++turn) {
    const NodeId node = workers[turn % workers.size()];
    if (!are_away(location, holders_of(location, node), env().now() - kRecent)) return node;
  }
  return usual;
}

// Any message from a node clears it, its late answer included.
bool Asker::in_doubt(NodeId node) const {
  const auto found = overtaken_.find(node);
  return found != overtaken_.end() && rpc_.last_heard(node) < found->second &&
         env().now() < found->second + kDoubt;
}

}  // namespace tidecp::versions
